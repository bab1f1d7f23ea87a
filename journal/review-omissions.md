# Review of the rule on omissions and of the relays

By a tester (a model).

**Found.** [A burst with a near expiry](bug-expiring-burst-trips-omission-rule.md) made voters reject honest blocks. It is fixed for clients and [for faulty origins](bug-faulty-origin-displaces-required-backlog.md), and open for proposers of 0.2.0.

| Tried | Result |
|---|---|
| 40 real nodes, half of them of 0.2.0, with upgrades, rollbacks, transactions, faulty relays and 19 full blocks | Passed, with no verdict. The machine was short of CPU time: 7 of 25 slots used merged proofs, and two restarted nodes of 0.2.0 excluded an honest node from duties for a withheld proof. That is not traced. |
| The censors on 40 real nodes | [No payment missed an honest proposer](censor-check.md). |
| 20 simulations of 7 to 40 nodes with an overload: blocks of 100 to 2,000, transactions, uneven stake, a change, a limit on ids, killed proposers | No verdict. |
| `overload`, `byzantine-flood`, `uplink-overload`, `uplink-burst`, `growth` in the simulator | No verdict. |
| `flood-resubmission` | 3 verdicts, on one block of a flooding node. |
| `customer-30-mbit`, against dd5efdf8 | The same figures; it has no relay trees. |
| `nodes-64-50-mbit`, against dd5efdf8, one seed | p99 7.5 s against 7.9. The busiest node sent 10,078 KiB of payments in a slot against 10,171. Voters rejected a block that lacked about 70% of the new payments, soon after the cut had ended. |
| 600 seeds of random bursts on 4 to 10 pools | No verdict, but it also missed the bug above, so it shows little. |

Panics from a faulty member's input were sought only by reading. Mixed releases did not run above 128 members.

**Replaced tests.** `a_block_may_omit_a_batch_that_most_reporters_but_no_quorum_hold` became weaker: its block now has 28 origins, and its first case, with three, gets a verdict. That case is back as `known_issue_a_quiet_network_rejects_a_block_for_a_batch_that_no_quorum_holds`. The other edits, in `sampled_reports.rs`, `changes.rs`, `replication.rs` and the ledger's `transactions/selection.rs`, are as strict as before.
