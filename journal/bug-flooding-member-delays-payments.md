# A flooding member delayed honest payments

**Found by** `scenarios/byzantine-flood.toml` on real nodes of two cores: p99 8.6 s, 2 payments refused, and the slowest after 58 s.

**Cause.** Each node's counters, in the simulated scenario with two cores, separate three effects.

| Effect | Cause |
|---|---|
| Nearly all refusals and 504s, and so the acknowledgement p99 | They come from the flooding nodes, to their own clients. A run of four real nodes showed the same. |
| A finality p99 of 7.8 s instead of 5.6 | Blocks are full, and take longer to execute. Any busy entry node can cause that, and the lag stays within its limit. |
| 10 of 5,244 payments at honest nodes got 504 | Their batches waited for the threads that verify the flood, which lose their priority when busy. |

**Fix.** Batches beyond their source's share have a queue and threads of their own. None of those payments then gets 504. The real scenario needs 32 cores and was not run again.

**Cost.** Up to four more threads.

**Test.** `a_batch_within_its_share_does_not_wait_for_the_verification_of_a_flood`.
