# Open: delay and loss leave submissions undecided

**Found by** a tester of admission (a model): with 200 ms of delay and 5% loss inside the quorum, 42 to 51% got 504. All were finalized. Commit 51dd9d3, which needed only the near third of stake, gave none.

**Cause.** A 202 needs a round trip to every node of a bare quorum. It takes 400 of the 850 ms, and one lost segment delays its stream, with all later frames, by 400 or 600 ms.

**Options.** None was built into the node. A script sampled the injected loss model for one distant node; it gives 50% for the measured case.

| Share of 504s | One origin, 200 tx/s | Every origin, 1,000 tx/s |
|---|--:|--:|
| As it is | 50% | 75% |
| Batches also through a near peer, confirmations also on the payments connection | 8% | 91% |
| Both also on the chain connection | 11% | 66% |
| Both on three connections | 4% | 59% |

Copies help only on nearly idle connections. The last two rows also load the connections whose idleness [keeps finality](bug-delay-and-loss-stall-finality.md) under the same loss.

Acknowledging at the deadline with a third of stake, within the origin's reserved share, would remove the 504s between regions. It would bring back [acknowledgements that lose all their holders](bug-payment-loses-all-holders.md), which is worse than a 504.

Left to try: forward error correction, on a transport without head-of-line blocking.

**Test.** `known_issue_the_tolerated_delay_and_loss_leave_requests_undecided`.
