# Retired keys could make a syncing node exit with 4

**Found by** the review of the recovery fixes (a model), in 1 of 20 seeds of a cluster test. It was not shown on processes.

**Cause.** A proof that a peer attached to a block became a target like any other. Retired keys can sign any round of their epoch for a true block, and rounds out of order look like conflicting finality. Backfill stored such proofs for receipts.

**Fix.** Hashes have already authenticated the block, so its proof is optional and never evidence of a conflict. A proof is dropped unless it is of the block's epoch, not before the block's slot, and below the terminal round. A sync also drops it unless its round lies between those of the block's ancestors and of a descendant.

**Failed attempts.** The first fix dropped only rounds above the terminal one, and only in a sync, which left lower rounds and the backfill. The second filtered where the parts of a body are assembled, and the tests showed that a body of one part bypasses that job.

**Cost.** A forged high round makes a sync ignore that epoch's further proofs, so it holds more blocks in memory.

**Tests.** `retired_keys::*` in `slotfin-chain`.
