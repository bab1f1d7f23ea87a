# One flipped bit in a backup's commit record discarded its chain

**Found by** the operator test (a model). All disks were lost, and the only backup had a corrupt `tip.0`. The node stayed at height 0 beside intact blocks, and deleted both snapshots.

**Cause.** A backup held one copy of the commit record, and a start without one began at genesis.

**Fix.** A backup holds both copies. A start without any rebuilds the record: its tip is the highest block file with its own proof, and absent files become missing ranges. The `data_loss` flag is set as before.

**Cost.** The rebuild opens every block file once. The last block is lost with both copies, because only they hold its proof; peers supply it.

**Tests.** `data_loss::a_lost_commit_record_is_rebuilt_from_the_highest_block_with_a_proof` and `backup::a_backup_keeps_its_tip_if_one_copy_of_the_commit_record_is_corrupt` in `slotfin-storage`.
