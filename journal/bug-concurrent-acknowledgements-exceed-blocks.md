# Nodes together acknowledged more than the blocks could take

**Found by** the check of request histories (a model) and the pool review (a model): 12 nodes acknowledged 16.6 blocks at once, and 435 payments expired.

**Cause.** Each node admitted 1.5 blocks by its own view, observers saw no backlog, and peers confirmed whatever fitted their memory.

**Fix.** [Grants](../docs/mempool.md#grants). Quorums overlap, so a stale origin cannot acknowledge.

| Rejected variant | Failing seeds of 300 |
|---|--:|
| Grants from only a third of stake | 28 |
| A window at each origin, without denials | 95 |
| Denied batches keep their age | 5 |
| No priority for batches that missed two blocks | 9 |

By argument: dropping denied batches deadlocks concurrent origins, and withdrawing them lets a faulty origin frame proposers.

A review (a model) found three defects in the first version:

| Defect | Remedy |
|---|---|
| One member's 140,000 batches of one payment took every batch index of a block. | Due batches get a quarter of the indexes, in the order of their origins' shares. |
| Each small batch scanned the store for denials, so 28,000 took 155 s. | Denials are counted once in each assessment. |
| With a third down, one node's slow disk denied all origins. | A node grants at least the size of recent blocks. |

Five slots is measured (500 seeds), not proved: overlapping quorums permit 2.6 blocks, and with liars 3.5, plus the shares.

**Cost.** A new wire version. An acknowledgement waits for the slowest node of a quorum. Simulated, the customer's load has no refusal and an acknowledgement p99 of 42 ms. With a third down and 5% loss at one remaining node, that p99 rose from 2 to 13 s in the first version. On real processes with 200 ms of delay, 5% loss and one of four nodes down, a tester (a model) got 504 for 42 to 51% of submissions, and none before. Acknowledging at the deadline with a third of stake was rejected, because it brings back acknowledgements inside a partition. Overloaded observers answer 504 before 429. A node admits a quarter of a block in each round trip, [unless the others are idle](bug-idle-node-refuses-large-request.md).

**Test.** `grants.rs` and `floods.rs` in the pool.
