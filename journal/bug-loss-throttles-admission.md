# Tolerated delay and loss throttled admission

**Found by** a developer (a model), who measured the retries of [undecided submissions](bug-loss-leaves-submissions-undecided.md). With 7 simulated nodes, 3,000 tx/s, 200 ms of delay and 5% loss, nodes refused over half of the attempts that needed the send window. The finality p99 was 22 s.

**Cause.** Nearly every confirmation was late, so the send window stayed at its minimum of 512 payments. At about 1.3 s for a confirmation, that is less than a node's load.

**Failed attempt.** In commit be2d5dc, the minimum was three to six times as large from a probe round trip of 200 ms to the nearest quorum, unless uplinks were limited.

| Rule | Finality p99, s |
|---|--:|
| Before | 22 to 23 |
| The minimum follows the shortest confirmation, which is stale for 32 s after a delay begins | 11 to 20 |
| The same, and retries at other nodes are copied | 11 to 24 |
| The minimum follows the probes | 9.5 to 10.4 |

Each row has two to four runs, at different payment scales. Three more seeds gave 12 to 32 s before, and 9.6 to 10.4 s with the last rule.

A review (a model) then let all uplinks fall to 10 Mbit/s under 9,000 tx/s and 200 ms of delay. A link that falls is [measured late](bug-fast-link-measured-as-slow.md), and until then the larger window fills its queue. The highest clock lag of three seeds, whose limit is 3:

| | Without the attempt | With it |
|---|---|---|
| 7 nodes, 5% loss | 3, 3, 3 | 6, 4, 11 |
| 16 nodes, no loss | 3, 3, 3 | 7, 3, 7 |
| 16 nodes, 5% loss | 6, 6, 5 | 12, 12, 12 |

Acknowledged payments were overdue in four of the first six runs with it, and in none without. Uplinks that were slow from the start, and overload on fast ones, passed either way. The attempt is undone, because a refusal is better than a stall. A larger window needs evidence that the link is fast, not the absence of evidence that it is slow.

**Fix.** With [coded datagrams](coded-datagrams.md), confirmations are on time.

**Test.** `the_tolerated_delay_and_loss_do_not_throttle_the_customer_s_load`.
