# Loss or jitter made a fast uplink count as slow, and a fall was measured late

**Found by:** sweeps in the simulator, and [shaped links](upload-scheduler.md) (a model).

**Symptom:** 1,000 Mbit/s were measured as 3 to 100, also at the tolerated 200 ms and 5% loss. Among 64 nodes, a fall from 30 to 10 Mbit/s went unnoticed for up to 12 s.

**Cause:** Three retransmissions of rising length look like a growing queue, and the lower bound cannot correct that while the loss lasts.
Large networks had one marker a second on a connection, and small batches made every peer count as the recipient of a broadcast.

**Fix:** A stalled connection releases its bytes at once, which no queue does. Such a stall resets the count of growth, and for 16 s a delay on that path must be twice the stall and twice its last pause. Of 36 noisy fast links, 15 counted as slow before; with the reset alone 8; with the stall's duration 1; with the pause none.
A connection with 4 KiB gets a marker after 256 ms, and only large frames count as broadcasts: 64 nodes see a fall within 3 s. The three relaxed limits of the scheduler's tests are restored.

**Cost:** A slow link with loss or jitter is measured later, or not at all while its queue is shorter than twice its stalls: four nodes at 20 Mbit/s and 2% loss took 15 s instead of 1.5. Of 59 earlier failing scenarios with slow uplinks, 41 passed before and 40 after.

**Test:** `heavy_loss_and_jitter_do_not_make_a_fast_link_limited`, `a_loaded_fast_link_with_the_tolerated_delay_and_loss_is_not_limited` and `a_fall_to_a_third_is_measured_within_a_slot_and_without_undershoot` in the simulator.

**Open:** A link that falls while idle still takes its first burst unpaced. A window of 2 MB in flight passed 46 of those 59 scenarios
instead of 32 (on a later commit), but would cap fast distant links. Growing with the delivered bytes, it passed 41 instead of 35, so it was not kept.
The undershoot on shaped links does not occur in the simulator, and that run was not repeated.
On real TCP, behind a `tc` cap of 6 Mbit/s with a queue of 25 packets, the estimate wandered from 6 to over 400 before this and the [bound on claimed rates](bug-peers-steer-upload-estimate.md), and now stays at 6 (one run each).
Expected to fail, for the cost: `known_issue_a_slow_link_with_loss_is_measured_within_two_slots`.
