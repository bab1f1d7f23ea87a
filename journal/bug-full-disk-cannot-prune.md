# A node on a full disk could not start in order to prune

**Found by** the operator review (a model). The runbook offers pruning for a full disk, but the node exited at every start.

**Cause.** Each start replaced `node-record` through a temporary file, and the first pruning followed the first finalized block. Both need free space.

**Fix.** An unchanged record is not written, and a start prunes up to 16,384 blocks after the replay. Pruning before the snapshot is loaded was rejected: if that is corrupt, a sole member needs those blocks.

**Limits.** The first start after an upgrade writes new records, and a copy-on-write file system allocates for every write, so both need free space.

**Cost.** Up to 128 fsyncs at a start that has blocks to prune.

**Test.** `full_disk::a_node_on_a_full_disk_starts_once_it_may_prune` in `slotfin-chain`. It fails without either half of the fix.

**A later find.** The operator review (a model) filled the disk inside the payment index of a staged block. Each start then tried to complete that index, and failed. Such a file was never durable, so it now counts as torn. The tip's header record had the same fault. `repair::the_chain_opens_wherever_the_disk_became_full` in `slotfin-storage` fills the disk at every seventh byte of a finalization, and `a_start_on_a_full_disk_removes_a_staged_block_with_an_incomplete_index` covers a partial write.

It then found a third write before the pruning: the node record, after a key rotation. Avoiding each write had failed twice, so a node now keeps 1 MiB in `reserved-space`, which a start releases until it has pruned (`each_start_on_a_full_disk_can_change_the_node_record`). A file system that compresses reserves less.
