# A first backup was "verified" although no state could be rebuilt from it

**Found by** a tester (a model), on real processes. A backup between a state sync and the node's first snapshot exited with 0, as did
its `restore` and `verify-data`. `accept-checkpoint` then refused the copy, which had none of 70,000 payments.

**Cause.** Only an update checked for a snapshot above the highest absent block, and only if the earlier backup had one.

**Fix.** `History::find_replay_gap` decides for every backup. A first one is refused before it writes anything, so the same command can be
repeated. `restore` and `verify-data` warn instead: earlier releases wrote such backups, and their blocks still serve a node that has peers.

**Cost.** No backup is possible until the node has its snapshot or the missing blocks.

**Test.** `a_first_backup_is_refused_until_the_state_can_be_rebuilt_from_it`, and `a_backup_names_the_blocks_that_its_node_lacks` for the commands.
