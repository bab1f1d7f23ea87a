# `restore` accepted a backup on which the node then refused to run

**Found by** the operator review (a model). A node that had joined restored node 0's backup from before the join.

**Cause.** The backup's validator sets do not know the node's keys. `restore` assumed that they were rotated keys of the backup's owner.

**Fix.** The two cases have the same inputs, so no offline check can refuse one and accept the other. Refusing both would break the restore of any backup from before a rotation. Instead, such a copy records no owner, and the node adopts it once it knows its index. That is safe: a restored copy has the `data_loss` flag, so neither its lock nor its watermarks are relied on.

**Cost.** That mix-up is reported only with a `checkpoint_file` that has the node's keys. It is [a limit](limits-of-restores.md).

**Test.** `foreign_files::a_backup_that_is_restored_with_unknown_keys_serves_whichever_node_they_belong_to`.
