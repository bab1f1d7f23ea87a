# Tolerated delay and loss throttled admission

**Found by** a developer (a model), who measured the retries of [undecided submissions](bug-loss-leaves-submissions-undecided.md). With 7 simulated nodes, 3,000 tx/s, 200 ms of delay and 5% loss, nodes refused over half of the attempts that needed the send window. The finality p99 was 22 s.

**Cause.** Nearly every confirmation was late, so the send window stayed at its minimum of 512 payments. At about 1.3 s for a confirmation, that is less than a node's load.

**Fix.** From a round trip of 200 ms to the nearest quorum, the minimum is three to six times as large, unless uplinks are limited. The round trip is that of probes, which a flood of payments does not lengthen.

| Rule | Finality p99, s |
|---|--:|
| Before | 22 to 23 |
| The minimum follows the shortest confirmation, which is stale for 32 s after a delay begins | 11 to 20 |
| The same, and retries at other nodes are copied | 11 to 24 |
| **The minimum follows the probes** | 9.5 to 10.4 |

Each row has two to four runs, at different payment scales.

**Cost.** Under overload, a distant node keeps up to 3,072 payments in transit.

**Test.** `the_tolerated_delay_and_loss_do_not_throttle_the_customer_s_load`.
