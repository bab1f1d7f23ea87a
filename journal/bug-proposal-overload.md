# Large proposals prolonged a stall

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** A flood beside a bare quorum failed 6 of 8 seeds, one with lag 56.

**Cause.** A large block imported late, and each backup added another. The block limit adapted only on finalization.

**Fix.** Three slots without finality after a large proposal give an eighth of the limit. **Open:** 4 of 8 still fail, with lag up to 6.

**Cost.** Smaller blocks until finality resumes.

**Test.** `a_stall_shrinks_blocks_only_if_it_follows_a_large_proposal`. Open: `scenarios/known-issues/proposal-overload.toml`.
