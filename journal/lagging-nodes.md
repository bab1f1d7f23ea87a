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

## Results

These are of this change alone, without admission that follows the slowest member. The real runs had 12 cores of a machine that was busy otherwise.

| Run | Slow node's lag before the crash | Lag after it | Overdue | Finalized a second before it |
|---|--:|--:|--:|--:|
| dd5efdf8, with debug logs and `perf` | 4 | 6 | 615,785 | 120,000 |
| This change, first run; its generator was 193 ms late at p99, so it does not count | at most 2 | 2 | 0 | 110,000 |
| This change, second run | 2 | 1 | 0 | 120,000 |

The rules were not measured singly, except the last. It raised the share of peers' batches in the core after the crash from 28% to 49%, and lowered that of clients from 38% to 17% (one run each). Those two runs and two more used builds without local LTO, whose signatures take several times as long. They kept a lag of 2 too, at 50,000 to 125,000 tx/s. That loss of throughput first looked like a cost of the change.

## The bound that remains

**The lag is bounded, and the deadline of payments is not.** The slow node must still verify every acknowledged payment that no certified block holds. Those are up to a slot of the load, and over that if the crash ends a round. So the last of them is final after about `backlog / its rate` plus two slots, and the oldest has 16 s left.

The simulator shows this with the crash at four times in the slot, and two seeds each. Its node of one core then drains about 25,000 payments a second.

| Crash after the slot's start | Clock lag | Overdue, of about 480,000 in a slot |
|---|--:|--:|
| 0.1 s | 2 and 3 | 379,000 and 275,000 |
| 1 s | 2 | none |
| 2 s | 2 | 2,000 and none |
| 3.5 s | 2 | 318,000 and 248,000 |

No order of work removes that: only admission limits the backlog. Smaller first blocks were not built, because proposers already limit what the needed voters lack, and the node's rate decides. Due batches are exempt from that limit, so such a block can lose a slot, but it also makes the node request them at its full rate.

The slow node's own clients get 429 or 504, and see finality about a slot late. So the p99 before the crash is still 12 s, against 21 s.

**A slow disk** causes no backlog of batches, so only the first and the third rule apply. It was not measured. Nor was the restart under the national load.

**A slow downlink gains nothing.** One of four members had 6.7 Mbit/s during 16 slots of 6,000 tx/s, and another then crashed.

| Version | Its lag at the crash | Largest lag of the network |
|---|--:|--:|
| dd5efdf8 | 16, 16, 16 | 6, 7, 8 |
| This change | 16, 16, 15 | 8, 10, 9 |
| Only tried: also no batches for a peer whose lock is over 3 slots behind | 15 | 7 |

The second row is worse, but [a later comparison](review-overload.md#a-slow-downlink) found no difference. Its syncs took as long as the first row's, and it then lost more slots to split votes, in which no rule above applies. In all rows the node needed state differences of 7 to 10 MB, which are 8 to 12 s of its link. Without new batches, a difference of 1.8 MB still took 21 s, so something else fills the link too: probably proofs, abandoned bodies and the senders' socket buffers.

**Tests.** `only_a_certificate_replaces_the_signature_checks_of_a_fetched_body` and `a_node_with_a_backlog_downloads_a_certified_block_instead_of_verifying_its_batches` in `slotfin-chain`, `checks_are_limited_while_the_chain_catches_up` in `slotfin-mempool`, and `a_backlog_lowers_the_priority_of_clients_and_keeps_that_of_batches` in `slotfin-node`. The window of requests has no test.
