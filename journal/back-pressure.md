# Back-pressure from the sockets

## Problem

Half of the failing random seeds had one cause ([how they were sorted](pacemaker.md#sorting-the-failures)). A node
released bytes at its initial estimate of 1,000 Mbit/s into sockets of 4 MiB, where they can be neither reordered nor dropped, and it
planned with the same estimate. One trace had 87 MB in sockets on a link of 50 Mbit/s, which is 14 s. With a scheduler that
knew the true rate, 2 of those 24 scenarios failed instead of 14.

## The design

| Part | Purpose |
|---|---|
| `TCP_NOTSENT_LOWAT` of 16 KiB, and no permit while 16 KiB are unwritten | The backlog stays in the scheduler. On loopback with a slow reader, unsent bytes fell from 2.7 MB to 16 KiB. |
| The bytes that blocked sockets accept bound the rate from above | A measurement within a few round trips |
| Queue probes: 32 bytes on idle connections while sockets are blocked | They tell a full link from slow start, loss and slow readers |
| An initial probe of 4 to 16 MiB | The first plan uses a measured rate |

Blocked peers count by the same rule as late markers, by number and by stake. The scan runs on the writers' threads, and a
scan that is 20 ms late discards the sample, so writers without CPU time prove nothing. A transfer to one of several peers still
measures nothing: its receiver may be the limit, and one connection takes only its equal share from the votes.

This replaces the gate on overdue markers, with its six constants. The detector of growing delays stays. In the prototype,
12 of 48 runs failed without it against 10, and it alone measures a link with fair queueing or a queue under 25 ms.

## The simulator was not enough

The prototype (in 55bcaf9) had no queue probes, and looked finished in the simulator, which has no congestion window:

| Failing runs | 353a9c9 | Prototype |
|---|--:|--:|
| The 48 failing scenarios under two other seeds, of 96 | 51 | 30 |
| of which mostly proofs, of 48 | 28 | 7 |
| Four known-issue files, 12 seeds each | 39 | 3 |
| Fresh seeds with an uplink of at most 50 Mbit/s, of 500 (not significant) | 7 | 2 |

`crates/network/benches/shaped_link.sh` runs the real transport through a router with `tbf`, a delay and random loss. One node
sends eight peers a proof every 4 s, from 8 s to 40 s. `wirefilter` carried only 45 Mbit/s at a delay of 100 ms and dropped
packets, so these runs replaced it with a ring buffer between the two taps. The machine was overloaded, and that link had
CPU time for roughly 100 Mbit/s. Each cell is one run: the lowest reported Mbit/s, and the median delay of a proof.

| Version | 1,000 Mbit/s, round trip 200 ms | The same with 5% loss |
|---|---|---|
| Markers alone, with the small socket limit | none, 269 ms; 20, 435 ms | none, 574 ms |
| Blocked sockets lower the rate | 6, 567 ms | |
| The same, unless doubling windows explain the bytes | 20, 372 ms | **5, 2,383 ms** |
| Six queue probes of 10 ms, at the sample's start | 18, 412 ms | 8, 1,561 ms |
| Queue probes of 25 ms throughout the sample | 10, 337 ms | 8, 1,591 ms |
| They also veto the markers of a new connection | none, 281 ms; none, 255 ms | none, 601 ms; none, 727 ms |
| **Chosen:** also a working initial probe | none, 199 ms; none, 167 ms | none, 622 ms; 24, 702 ms |

What we learned, with the wrong guesses:

- **TCP blocks sockets on a fast link,** in slow start and under loss. The prototype would have throttled a wide-area node to a few Mbit/s.
  Arithmetic on slow start does not cover loss, and in the simulator it delayed detection: 6 of 6 runs failed at 5 Mbit/s.
- **The fourth and fifth rows were misread.** We tightened the probes, and a trace then showed that the remaining false reports came from the old
  detector: in slow start, the delay of markers grows exactly as in a queue. That fault is in 353a9c9 too. Hence the veto. It
  ends after 2 MiB, or a link with fair queueing would never be measured.
- **The initial probe did nothing in those rows.** We had put it on the payment connections, whose frames may have no padding, so the
  receiver closed them for 2 s. We first blamed BBR. The simulator has no framing, and only the loopback benchmark showed the stall. A
  transport test now covers it. On the consensus connections, the probe also opens the windows: the slowest proof fell from about 950 to 260 ms.

Slow links, by the first report and the median delay:

| Mbit/s, round trip, loss, queue | Markers alone | Chosen |
|---|---|---|
| 10, 2 ms, none, 50 ms | 8 at 9.6 s; 1,307 ms | 57 at 1.4 s, 11 at 2.4 s; 1,384 ms |
| 30, 80 ms, none, 50 ms | 25 at 8.9 s; 564 ms | 22 at 2.9 s; 543 ms |
| 25, 40 ms, none, 500 ms | 24 at 8.8 s; 673 ms | 24 at 2.5 s; 707 ms |
| 20, 200 ms, 5%, 50 ms | 10 at 9.7 s; 1,481 ms | 30 at 4.3 s; 1,520 ms |

The link is now measured before the first proof. Two results remain open. One of two runs with 5% loss reported 24 Mbit/s after 26 s, and
at 40 ms with 1% loss every version reported a limit (38 with markers alone, 102 now). The second may be the emulated link's own. Both need a quiet machine.

## The writer's lock

A writer now locks the scheduler for each chunk instead of each 64 KiB. CPU time for a packet on loopback, both ends, on the overloaded machine:

| Three alternating runs, µs | Before | After |
|---|---|---|
| A proof | 336, 319, 358 | 289, 360, 258 |
| 256 bytes, in batches | 3.5, 3.5, 3.5 | 4.8, 3.8, 5.5 |
| 256 bytes, singly | 230, 51, 33 | 54, 47, 67 |

Proofs ran at 1.6 to 2.9 Gbit/s before, and 2.6 to 3.2 after. The lock is lost in the noise, except perhaps for 1 µs on batched small packets,
whose figure also includes the initial probe.

## Results in the simulator

The protocol changed while this was built, so the columns differ in more than this change. Cells are failing seeds.

| Known-issue file | 353a9c9 | With back-pressure | With the leases, no back-pressure | Both | Final: also subscriptions to pieces, and the two changes below |
|---|--:|--:|--:|--:|--:|
| `slow-local-proving` | 6 of 6 | 0 of 4 | | | 1 of 20 |
| `slow-needed-nodes` | 4 of 6 | 0 of 4 | 7 of 8 | 1 of 4 | **16 of 24** |
| `uplinks-of-5-mbit` | 5 of 6 | 1 of 4 | 4 of 4; three never became ready | 3 of 4 | **8 of 8**; all became ready |

No file passes 20 seeds, so all remain known issues. Most of the gain at 5 Mbit/s is lost in the last column; [the cause](#the-estimate-stayed-too-high) is below.
No fresh random seeds were run on the final version.

24 nodes with 4,096 validators, Zipf stake (0.6) and placement (0.8), three sites 40 ms apart, 25 Mbit/s and 2,000 tx/s keep lag 1 on ten
seeds, with a p99 of 7.0 to 7.1 s.

The start-up of `--random --changes --seed 9920430` at 353a9c9 (45 nodes at 25 Mbit/s) never completed. With back-pressure it does, and the run then exceeds the lag limit
beside its flood and its handovers. A sweep now counts a start-up that times out as a violation of liveness, not of safety.

The bound first undershot after a fall of the rate (5 of 10 Mbit/s on 64 nodes), because sockets that are not blocked drain bytes that
they had accepted earlier. It now counts those. It applies only if it is an eighth below the estimate. That fraction was chosen on the
tests of the simulated link: with a thirty-second, a vote waited 334 ms on a full link, and with a quarter, 50 Mbit/s stayed measured as 66.
The runs on shaped links predate these two changes, which only make the bound higher and rarer.

## The estimate stayed too high

The suspects were the leases, the subscriptions and that eighth. A trace of each frame's departure settled it. On 5 Mbit/s, the copies of a proof left
450 to 490 ms apart instead of 400, and a leaf that was ready waited 900 ms behind obsolete copies that the sockets already held. The estimate was 10% too high
even without the eighth, because the bound includes the sockets' buffers and a sample ends before that term is small. Nothing corrected it later: copies leave one at a
time, so only one or two sockets block, which is no evidence. Each round then took 4.2 to 4.4 s, and the delay accumulated until a slot was lost.

Both changes of the last paragraph had been right about the bound, and wrong to use it as the estimate. The errors are not symmetric: the lower bound raises a low estimate
within a second, and nothing lowers a slightly high one. So the estimate now falls to 80% of any bound, if that is lower. In the trace it goes to 598 bytes per ms, and then rises to 624 of the true 625.

| `uplinks-of-5-mbit`, seed 1 | Estimate, of 625 | Median certificate after its slot's start |
|---|--:|---|
| Before | | 4.9 s in slot 4 at one node, then growing; lag 7 |
| Without subscriptions | | fails, as do seeds 2 and 3 |
| No threshold, the bound itself, and the two side changes below | 686 | grows by 160 ms a slot |
| The same, less the buffers of blocked sockets | 677 | grows faster |
| 88% of the bound, with the side changes | 658 | 4.3 s, steady |
| **80%**, with the side changes | 624 | 3.87 s, steady for 25 slots |
| 70%, with the side changes | 624, from 523 | 3.87 s |
| The old rule with only the side changes | | lag 9 within 25 slots |

The file now passes 20 of 20 seeds, and so does `raw-certificates`, which failed 1 of 10. Two side changes were built before the cause was known, and removed because the result holds
without them (40f66d3 has them, and b93f4a3 removes them):

| Change | Gain at 80% |
|---|---|
| Probes take at most 1% of both uplinks (they took 5%, with the leases' larger answers) | 55 ms a round, for a failure detection that is 500 ms slower |
| A node that waits for a late certificate proves its next leaf from the expected lock | 0 to 80 ms a round |

In its first 60 s, `slow-needed-nodes` failed 5 of 8 seeds before, 4 without subscriptions, and 1 with a threshold of a thirty-second. With the new rule, 3 of 8 whole runs fail. It has another cause:
when a kill leaves a bare quorum that needs slow nodes, their fallbacks of raw votes and their answers to pulls, of up to 690 KB, occupy the one
connection to their relay for seconds. The new rule was not run on links that the kernel shapes.

## The slowest possible link

At 4,096 validators on 16 nodes, the cheapest plan that ends in time broadcasts six proofs. The planner charges the mean node 3.7 Mbit/s over a slot of
4 s, or 1.9 MB. Proving takes about 1 s before they can leave.

| Payload rate | 1.9 MB | With proving |
|--:|--:|--:|
| 4 Mbit/s | 3.8 s | 4.8 s |
| 5 Mbit/s | 3.0 s | 4.0 s |
| 6 Mbit/s | 2.5 s | 3.5 s |

A lag of 3 needs a round of [at most a slot](pacemaker.md#why-no-pacemaker-can-keep-the-limit), so 5 Mbit/s of payload is the floor of this plan, with no
room for a fault. Headers add 5%, and control packets up to 1 Mbit/s. The planner predicts justification at 5.3 s on a link of 5 Mbit/s,
4.5 s at 6 and 3.9 s at 7, so `slotfin plan` prints 7. Its plan of three proofs needs only 1.05 MB, but sends them through few nodes, and takes 6.6 s at 4 Mbit/s.
This bounds the plans that the planner knows. It is no proof about every possible protocol.

## Not built: datagrams with forward error correction

Under loss, one segment holds up its whole connection. A variant of the simulator's link gave each `k` segments `2 + k/4` repair segments:

| 200 ms of delay, 5% loss | TCP | Coding for control | Coding for all |
|---|--:|--:|--:|
| Acknowledgement p99, 4 nodes, 100 tx/s | 8,604 ms | 4,604 ms | 430 ms |
| The same, 7 nodes, 3,000 tx/s | 14,426 ms | 22,919 ms | 434 ms |
| Slowest payment of that run | 29.9 s | 39.9 s | 6.6 s |
| `delay-and-loss` with distant sites, failing of 8 | 7 | | 0 |

These are upper bounds on the gain, mostly of one seed: losses were independent, and neither repair bytes nor congestion control were charged. After the
findings above, such a transport must be measured on shaped links first.
