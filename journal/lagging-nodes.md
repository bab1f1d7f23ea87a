# How soon a lagging node can vote

## Problem

[A member that verifies less than the network admits](bug-admission-outruns-slowest-member.md) fell behind without a bound, and the next crash stalled finality. This entry bounds that time without slowing the network.

The case is four members at 120,000 tx/s, one of them with one core, and a crash of a fast one. At dd5efdf8 the slow node was 3 blocks behind at the crash, and voted 18 s after it.

## Where its core went

`perf`, for 16 s before the crash and 12 s after it. The core was never idle.

| Threads | Before | After |
|---|--:|--:|
| Bodies, execution, store and chain: what brings it to the head | 30% | 32% |
| Peers' batches, the pool and its log | 28% | 27% |
| HTTP and its clients' payments, mostly refused | 20% | 26% |
| Proofs | 13% | 11% |
| Network | 6% | 4% |

So a block without its signatures costs about 3 µs a payment, and one core could follow twice this load. Its log showed why it did not:

1. **It waited.** A sync suspends the requests for batches, but still left a finalized block to its pending proposal for `body_fallback_ms`: 5.3 s for 480,000 payments. By then the next block was final, so the sync never ended. The same loop showed on 16 machines at 100,000 tx/s: a node with four cores left validated each block 6 to 7 s into its slot, for 26 slots.
2. **It verified dead batches.** Its queue was seconds old, and the blocks with those payments were downloaded anyway.
3. **It verified justified blocks**, and the bodies of backups that had lost.
4. **No thread lost its priority.** The budget is half a core, which no thread gets on a saturated one.

## Rules

A node has a *backlog* for 2 slots after its queues held a quarter of a default block.

| Rule | Removes |
|---|---|
| A certified block waits for batches for at most 1 s without progress, and not at all with a backlog. | 1 |
| With a backlog, the download of a certified block drops the packets from before its slot. Until the block is written, it counts as two busy cores in the [signature budget](payments-yield-to-consensus.md). | 2 |
| The signatures of a justified block and its ancestors are not checked. With a backlog, no other body is downloaded meanwhile. | 3 |
| With a backlog, about 16,000 payments of a proposal are requested at a time. | Answers that overflow the queue |
| With a backlog, clients' threads have a budget of a sixteenth of a core, and that of proposals' batches has none. | 4 |

**Why the third rule is safe.** Take the first certificate for a block or a descendant. Its honest signers had no certificate to rely on, so they verified the signatures. A false one needs two thirds of stake, which could also finalize the block, and sync has never checked those. The node still executes the block and checks its roots. Votes of a third of stake would come a second earlier, but would let a third forge payments, so they do not count.

No message changes, and a dropped packet was never confirmed.
