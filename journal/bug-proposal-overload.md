# Large proposals prolonged a stall

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** A flood beside a bare quorum failed 6 of 8 seeds, one with lag 56.

**Cause.** A large block imported late, and each backup added another. The block limit adapted only on finalization.

**Fix.** Three slots without finality after a large proposal give an eighth of the limit. With a [converging pre-vote](bug-deadline-splits-vote.md), failures fell from 9 of 12 to 2 of 12, with lag 4. **Open.** Empty backup blocks removed the lag here, but made payments overdue (4 of 12, and 8 of 12 in `conflicting-batches`). Backups with only widely held batches, building on the lock, and fetching only the first body gained nothing, nor did [holding the backups during an import](bug-remaining-lag-failures.md).

**Cost.** Smaller blocks until finality resumes.

**Test.** `a_stall_shrinks_blocks_only_if_it_follows_a_large_proposal`. Open: `scenarios/known-issues/proposal-overload.toml`.
