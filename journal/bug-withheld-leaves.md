# A large host kept delegating its votes to withholders

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** At 50 Mbit/s, 20 of 20 seeds reached lag 5 to 10.

**Cause.** Only top provers are judged, so the host broadcast megabytes of raw votes in each slot.

**Fix.** [Proposals before the lock](bug-late-lock-leaves-no-proposal.md) left 3 of 12. After a failed delegation in a round with a quorum, the host now proves its own votes for 8 slots: 0 of 24.

**Cost, open.** The rule also fires after an unmeasured link has delayed a round, and ten small leaves take over 4 s on one prover. The scenario random-110358 fails 8 of 8 seeds, and none at 6e5e48f; an earlier form of this rule alone gave 3 of 5. Proving locally only if the leaves end by 3,200 ms left 8 of 8, but took `raw-certificates` to 0 of 8; it is worth finishing. Also requiring a plan for limited links left 8 of 8.

**Test.** `scenarios/regressions/withheld-leaves.toml`. Open: `known_issue_a_large_host_proves_its_votes_in_time_after_an_outage`.
