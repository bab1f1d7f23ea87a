# Open: tests that were loosened after failing runs

**Found by** the review of the tests' history (a model). Reviews by other models, which wrote none of the changes, judged each state by reading, except where the table says otherwise. The last of them found three still looser without a reason: the merchants' connections, four bounds of the aggregation, and the random generator.

| Test | State |
|---|---|
| Refusals before a full block; retries in separate requests; the pool's state limits | [Restored or replaced](bug-loosened-admission-tests.md) |
| The clock tolerance of separate hosts | [Replaced by measurement](bug-checker-ignores-clock-offsets.md) |
| Three limits of the uplink estimator | Restored |
| Merchants on shared HTTP/2 connections | [The mode is restored](bug-loosened-wallet-load.md). CI runs it at 100 tx/s, and 40 s at 3,000 passed by hand. The original bursts to 9,000 have not run |
| 429 for a valid payment in the schema test | Accepted only with the message of the expiry margin, up to 4 slots before the expiry. That is the margin under load, and looser than an idle node's |
| Missing blocks of removed nodes | [Restored](bug-loosened-checks-of-leaving-nodes.md) |
| The aggregation's bounds | Two are restored, and four are expected failures |
| Clock steps of a majority, and wipes, in random seeds | The generator is not restored. Twelve fixed variants cover each, and a long step is an expected failure |
| 400 for a valid statement request | [Restored](bug-statement-schema-test.md) |
| `mean_cores` | [Replaced by the original quantity](bug-loosened-prover-comparison.md) |
| The checkers' standing exemptions | Lost holders and overload are stricter. The black-box run takes floods with `--misbehavior`. The 4 slots after an outage stay; see below |
| The older [chain](bug-loosened-chain-pool-assertions.md) and [baseline](bug-loosened-baseline-test.md) assertions | The chain tests assert the current rule. The baselines' overdue payments and the allowance for `expired` stay; see below. No review checked the stalled consumer's test |

The aggregation's bounds of 1,250 and 1,300 ms are restored. Those of 2,000 ms (now 2,240), 18 verifications, 16 pieces and a late confirm round without cost are expected failures in `crates/aggregation/tests/it/known_issues.rs`. The random generator is unchanged, but `random_variants.rs` runs its scenarios with wipes, and with steps of all clocks; a step of an hour forward is an expected failure. The lag check cannot see that halt, because the finalized slot lies in the future. Each expected lag failure of the simulator now needs a seed that passes without its trigger.

Three exemptions follow from the customer's requirements:

| Exemption | Requirement |
|---|---|
| No lag limit for 4 slots after any outage | "After a partition heals, finality resumes within 4 slots", whatever its length. An outage in the checkers is a time without a connected two thirds, so it is a partition or exceeds the fault model. The `recovery` check covers those slots. A node that was away beside a quorum is exempt only for as long as it was away. |
| Overdue payments in the baselines | The baselines must reproduce "finality freezes while the head keeps advancing". No payment is finalized in a freeze, so a test that forbade them would forbid the failure that it demands. Both control runs accept no violation. |
| `expired` during the expiry slot | A submission may be dropped "with an explicit status". Once that slot's block is finalized without the payment, no block can hold it, so the status is true. The checker demands both facts. |
