# A refused start changed another node's directory

**Found by** the storage and operator reviews (models). A backup lost its manifest, and an older directory got the new format.

**Cause.** Opening a directory wrote the marker and the record before the caller could check the owner. `accept-checkpoint` and `watermarks import` did the same.

**Fix.** Opening is split: `open_deferred` locks and inspects, and `initialize_files` writes after the checks.

**Cost.** None.

**Test.** `foreign_files::a_refused_start_or_command_leaves_the_backup_of_another_node_unchanged`.
