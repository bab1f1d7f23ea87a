# Delay and loss left submissions undecided

**Found by** a tester of admission (a model): with 200 ms of delay and 5% loss inside the quorum, 42 to 51% got 504. All were finalized. Commit 51dd9d3, which needed only the near third of stake, gave none.

**Cause.** A 202 needs a round trip to every node of a bare quorum. It takes 400 of the 850 ms, and one lost segment delays its stream, with all later frames, by 400 or 600 ms.

**Options.** A script sampled the injected loss model for one distant node; it gives 50% for the measured case.

| Share of 504s | One origin, 200 tx/s | Every origin, 1,000 tx/s |
|---|--:|--:|
| As it is | 50% | 75% |
| Batches also through a near peer, confirmations also on the payments connection | 8% | 91% |
| Both also on the chain connection | 11% | 66% |
| Both on three connections | 4% | 59% |

Copies help only on nearly idle connections. The last two rows also load the connections whose idleness [keeps finality](bug-delay-and-loss-stall-finality.md) under the same loss.

The copies were then built, and simulated with loss at every node. The time to an acknowledgement, with the load generator's retries, as p50 and p99 in seconds:

| | 4 nodes, 100 tx/s | 7 nodes, 3,000 tx/s |
|---|--:|--:|
| No copies | 1.0, 8.6 | 3.9, 15 to 23 |
| Confirmations on three connections | 0.6, 4.6 to 8.6 | 2.5, 13 |
| And batches on two | 0.5, 4.6 | 1.4, 10 |

At the customer's load most first requests still fail, for twice the payment traffic, so they were not kept.

**Why no rule of the pool removes them.** A lost segment costs at least one more round trip. That makes 800 ms, and 1,000 ms for a stream's last segment, before the batch period and an fsync. Either direction can lose one, and it delays every frame behind it. So on these connections one of three must yield: the answer within 850 ms, the quorum behind a 202, or the absence of 504s. Only the last is no promise. A retry at the same node needs no further round trip. The same loss also [throttles admission](bug-loss-throttles-admission.md).

Acknowledging at the deadline with a third of stake, within the origin's reserved share, would remove the 504s between regions. It would bring back [acknowledgements that lose all their holders](bug-payment-loses-all-holders.md), which is worse than a 504.

**Fix.** [Coded datagrams](coded-datagrams.md).

**Test.** `lasting_delay_and_loss_leave_under_1_percent_of_the_requests_undecided`. Open: `known_issue_the_onset_of_delay_and_loss_leaves_requests_undecided`.
