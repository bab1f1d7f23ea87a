# A restarted joining node did not count itself as a holder

**Found by** a sweep of random seeds (806225 with `--changes`). Three acknowledged payments were finalized a slot too late. Its scenario failed 8 of 24 seeds, and none before [polls counted members](bug-removed-nodes-count-as-members.md).

**Cause.** A joining node restores its log before any set has its index, so its own entry among the holders was dropped. As the only member, it then found that no stake held those batches, and withheld them as stalled.

**Failed attempt.** Requiring a reporter for each poll. The reporter was a node without stake.

**Fix.** At each change of the sets, a node counts itself as a holder of every batch in its log. None of the 24 seeds fails.

**Cost.** None.

**Test.** `scenarios/regressions/joiner-restores-its-log.toml`.
