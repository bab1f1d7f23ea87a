# Two observations that suggested lost payments

Both were seen once and not traced. Neither was a loss or a wrong answer.

## A check other than liveness, beside conflicting batches

With a [discarded rule](catch-up-on-slow-links.md#what-failed), all answers to nodes without stake at the priority of batches, two of six runs of
`scenarios/known-issues/conflicting-batches.toml` broke "a check other than liveness". The rule's code was not kept. It was written again from that description, as one line on 3f4b5f83.

| Code | Seeds | `liveness` | `inclusion` | `run` | `agreement`, `durability`, `payments`, `signatures` |
|---|--:|--:|--:|--:|--:|
| 3f4b5f83 with the rule | 60 | 5 | 3 | 2 | 0 |
| 15355e64 | 200 | 39 | 7 | 0 | 0 |

So other checks do fail, and both are time limits. `inclusion` is an acknowledged payment that is finalized later than 5 slots. `run` is "change[1] did not take effect": the rule
starves the sync of a joining node, which has no stake yet. That the two original runs were of these kinds is an inference, since their seeds are unknown.
Late payments on such links remain a known issue.

## Three acknowledged payments in no block

[That run](history-upgrade-tests.md) had expiries of 1 and 3 slots and two kills of all nodes, and kept no ids. It was repeated on 15355e64 with ids: four processes, slots of 2 s,
40 payments a second with expiries of 1, 3 and 15 slots, and eight kills of all nodes.

| Expiry, in slots | Acknowledged | `finalized` | `expired` |
|--:|--:|--:|--:|
| 1 | 58 | 52 | 6 |
| 3 | 242 | 242 | 0 |
| 15 | 237 | 237 | 0 |

All four nodes gave equal statuses. Each of the six was acknowledged 0.1 to 1.8 s before a kill, and its only remaining slot passed during the outage.
That is the [limit of any signed expiry](acknowledgement-limits.md), with an explicit status.

## Review

A tester (a model) doubted that `inclusion` shows only lateness, because that check also fails for a payment in no block. On seeds 1 to 200 of 15355e64, 7 runs failed it, with 22 payments, and each of those was finalized. So that conclusion holds.

The table omits that 13 other runs had 24 acknowledged payments that ended as `expired`, most of them at honest entry nodes. No check fails, because it exempts faulty entry nodes, and payments that expire before they have had 5 slots with a quorum. They are [traced below](#the-expired-payments).

Neither original run can be repeated. So both sections show a sufficient harmless cause, and cannot exclude another.

## The expired payments

A temporary log line in the checker gave the times of each, and the nodes' traces gave the finalized blocks. The second column is seeds 1 to 100 of 43f49eb1, with the [lock's duplicate](bug-damaged-lock-copies-roll-back.md).

| Finalized blocks from the slot after the acknowledgement to the expiry slot | 15355e64: 13 of 200 seeds | Later: 7 of 100 seeds |
|---|--:|--:|
| None | 6 | 11 |
| One | 12 | 2 |
| Two | 1 | 0 |
| Any number, but only a faulty node had acknowledged it | 5 | 1 |

**They still occur, and they are the [limit of a signed expiry](acknowledgement-limits.md).** The overloaded network had not acknowledged any of the 38 for its first 31 to 57 s, of at most 60 s. The client kept its signature, so 1.6 to 26 s remained. The scenario kills three nodes from 54 s, which takes the quorum in most of the traced seeds, and the chain is slow to resume on 20 Mbit/s beside their conflicting batches. No honest acknowledgement was followed by the 5 blocks of the promise. Each payment has the status `expired`.

- **The single block** was that of slot 18 in 13 of the 14 cases, the first after the restarts. In the four seeds whose proposals were compared, it held 8 to 11 payments, and those of the next slot 25 to 89. Its proposer had just restarted in two of them. Why a proposer that had kept running built so small a block was not traced. A fuller one might save those payments.
- **A longer margin is no fix.** One of 3 slots would have refused 19 of the 32 honest ones, but also every payment with a short expiry. The other 13 had more time.

The expected failures of that limit, in `crates/mempool/tests/it`, cover the kind.
