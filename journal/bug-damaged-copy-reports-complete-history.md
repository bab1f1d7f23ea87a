# A node on a damaged copy reported its history as complete

**Found by** the operator review (a model), which followed the runbook with a backup that lacked a block. `slotfin status` exited with 0, so it restored the other unpruned node, and no node had that block any more.

**Cause.** The node took the commit record's word for which blocks it holds. Only a read finds a damaged file, and the scrub reads one block a second.

**Fix.** Setting the `data_loss` flag creates the file `unverified-blocks`. While it exists, a start reads every block, and counts the unread ones as missing: in the status, in the metric, and in its answer to a leaving node. The file is removed once the ranges that were found are durable. The flag itself cannot serve, because recovery and `accept-checkpoint` clear it earlier.

**Cost.** After a restore or a move, `slotfin status` exits with 1 until the node has read its retained history once. It signs and answers meanwhile.

**Tests.** `restores::a_node_on_a_damaged_copy_holds_its_history_once_it_shows_no_sync`, and `repair::the_blocks_of_a_flagged_directory_count_as_missing_until_a_start_has_read_them` in `slotfin-storage`.
