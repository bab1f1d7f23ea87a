# Open: a slow uplink with loss counts as fast

**Found by.** The author of the [rule for stalls](bug-fast-link-measured-as-slow.md) (a model), as its cost.

**Cause.** After a stall, a delay counts only from twice its duration. A burst of proofs builds no such queue.

**Attempt, part of [one that is not merged](bug-large-host-late-after-outage.md).** Connections that share a full link deliver at equal and steady rates, and retransmissions only shift them. So a delay also counts if two connections each show the same rate over two pauses.

In the simulator: 240 slow links with 2 to 5% loss, and 180 fast links with two minutes of heavy loss or jitter.

| Rule | Slow links unmeasured after 8 s | Fast links once measured as slow |
|---|--:|--:|
| Before | 136 | 0 |
| Only the [window](bug-large-host-late-after-outage.md) | 154 | 1 |
| Rates of consecutive markers, within an eighth | 93 | 4 |
| Counting the bytes that a stall released | 34 | 4 |
| One pause suffices on the second connection | 15 | 21 |
| **Two pauses on both, within a sixteenth** | 45 | 1 |

One connection alone failed the test with 500 ms of jitter. Smaller grants gained nothing.

**Cost.** The one false measurement, under 500 ms of jitter.

**Open.** With four nodes, four bursts give 48 markers, and a third of the seeds still need longer than two slots.

**Test.** `known_issue_a_slow_link_with_loss_is_measured_within_two_slots`. Its one seed passes with the attempt.
