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

The table omits that 13 other runs had 24 acknowledged payments that ended as `expired`, most of them at honest entry nodes. No check fails, because it exempts faulty entry nodes, and payments that expire before they have had 5 slots with a quorum. They were not traced further.

Neither original run can be repeated. So both sections show a sufficient harmless cause, and cannot exclude another.
