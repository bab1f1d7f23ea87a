# A sole member that lost its newest `tip` could not continue without reversing an intact block

**Found by** a tester (a model), who gave each file of a real node a bad sector, and then followed the manual. With the newest `tip` file gone, the node was flagged at the height before. `accept-checkpoint` refused: "its watermarks have source round 14, which is above its lock". Only [a reversal](../docs/storage.md#a-damaged-last-copy) remained, although the last block and its lock were intact. A corrupt newest `tip` had the same effect.

**Cause.** A start looked for the block of the lock only in `staged/`. The lost commit had moved it to `blocks/`, so the start discarded the lock.

**Fix.** A start moves the files in `blocks/` that link the tip to the lock back to `staged/`. It sets the flag as before, and keeps the lock. After `accept-checkpoint` at the lower height, the node finalizes those blocks again.

Moving every file above the tip was rejected: an operator who copies a peer's `blocks/` to a node that is behind would flag it, and have all those blocks loaded.

**Cost.** A start with a lock above its finality reads the summaries of the locked blocks once more.

**Test.** `data_loss::a_lost_commit_record_keeps_the_lock_and_its_finalized_ancestors`, seen failing. On a real sole member, the payment of that block is `finalized` again.
`damaged_files_are_never_served_and_are_repaired` allowed only the locked block to be unfinalized. It now demands the blocks that follow the recovered tip, which is the same unless a commit record is lost.
