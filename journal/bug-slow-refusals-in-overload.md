# Refusals in an overload took up to 2.5 s

**Found by** the [national run](national-load-second-run.md), and repeated on one machine with four nodes of two cores and 110,000 payments a second.

**Cause.** The guess was that requests wait for the API's threads, before their deadline starts. The profiles contradict it: in the overload, those four threads used 0.36 cores together. The reported time covers a client's three attempts, so it is a multiple of two timeouts:

- 3 × 300 ms. The queue for the send window was never empty, so each refusal came at its timeout. The median was 950 to 970 ms.
- 3 × 850 ms, which is 2.55 s. The payment was admitted, but its batch was confirmed too late. Its 300 ms in the queue were part of those 850.

**Fix.** Once the queue has shed requests for 300 ms without becoming empty, its timeout is 50 ms. It still keeps 2,048 payments for up to 300 ms, because the send window opens in steps. So a short stall or a small load is treated as before. A refused payment is still looked up first, so the pool refuses no id that it holds.

Four nodes of two AMD EPYC cores without IFMA, with 100,000 a second offered. Both programs ran at the same time on separate cores, three times. The new one also had the [cheaper search for invalid signatures](invalid-signature-search.md), and larger batches and groups under a heavy load.

| | Before | After |
|---|---|---|
| Refusal p50, ms | 1,079, 1,072, 1,065 | 415, 417, 380 |
| **Refusal p99, ms** | 1,538, 1,497, 1,467 | **968, 962, 880** |
| Acknowledgement p50, ms | 751, 747, 737 | 355, 348, 322 |
| Undecided attempts | 17,713, 12,598, 14,346 | 3,486, 3,555, 3,373 |
| Finalized without an acknowledgement | 3,490, 1,448, 1,498 | 0, 187, 0 |
| Finalized a second | 44,000, 44,400, 45,200 | 47,100, 49,000, 46,800 |

Prototypes without the reserve of 2,048 ran once each with IFMA, on cores whose speed varied by a factor of two. The CPU time of a payment shows that speed.

| Timeout in overload, ms | µs a payment | Refusal p50 / p99, ms | Acknowledgement p50 / p99, ms | Undecided attempts |
|--:|--:|--:|--:|--:|
| 300 | 15.1 | 948 / 1,392 | 161 / 1,182 | 15,375 |
| 300 | 21.8 | 966 / 1,904 | 596 / 1,727 | 204,646 |
| 300 | 23.3 | 967 / 1,416 | 493 / 1,379 | 18,260 |
| 50 | 13.6 | 286 / 1,028 | 138 / 822 | 13,632 |
| 100, with the two rejected rules | 18.9 | 508 / 1,141 | 226 / 951 | 12,689 |
| 60 | 23.4 | 680 / 1,871 | 389 / 1,360 | 98,111 |

**There the p99 of three attempts stayed above 1 s.** One undecided attempt takes 850 ms, and those come from late confirmations. A stalled send window still admits `max_block_payments` / 512 payments at each origin.

A refusal also no longer subscribes to the tip for each payment, and the look-ups of refused ids are prefetched. Those took about 0.6 and 1.4% of a node's time in the overload; the gain was not measured.

**Rejected.** Counting the queue's timeout from the request's arrival, and refusing a verified request that is older than 425 ms. Neither lowered the undecided attempts further: 10,300 to 11,500 with both, and 8,700 to 13,300 without, in three runs each without IFMA and with a late generator.

**Cost.** None in throughput in virtual time: 20,438 against 20,370 payments a second behind a slow member, over ten offered rates.

**Test.** `a_lasting_overload_is_refused_within_50_ms_and_a_new_one_after_300`.
