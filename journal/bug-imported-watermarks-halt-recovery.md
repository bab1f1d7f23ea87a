# Imported watermarks halted a recovery from backups, without a message

**Found by** the operator test (a model). All four nodes were restored, two imported their watermarks, and `accept-checkpoint` succeeded everywhere. Nothing finalized.

**Cause.** The imported source round was above every surviving lock, so R5 refused each vote.

**Fix.** `accept-checkpoint` refuses such a directory, and names both remedies. Lowering the watermark was rejected: it is the evidence that a later chain existed.

**Cost.** None.

**Test.** `data_loss::no_checkpoint_is_accepted_from_which_the_watermarks_forbid_every_vote` in `slotfin-storage`.
