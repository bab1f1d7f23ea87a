# One upload scheduler with a measured rate

## Problem

At 30 Mbit/s the customer's network reached lag 14 and let 15,221 acknowledged payments expire,
although its load needs 15. A node assumed 100, 200, 512 or 1,000 Mbit/s in four places and measured
nothing. The simulator and the injected cap hid this, because they gave control and proofs a priority
that sockets lack: of 516 seeds with slow uplinks, 31 failed with that priority and 151 without.

At 50 Mbit/s, 38% of proof bytes were duplicates, because an announcement overtook its proof and
peers pulled it. Sync answers waited 2 to 4 s behind new batches.

A prototype in the simulator showed that no single measure suffices. Of the 31 seeds, with equal
shares, 29 failed; with a scheduler alone 30; with requests first, the rate in plans, no duplicates,
catch-up first or a byte budget added singly 29, 27, 23, 22 or 16; and with all of them 9 (11 of the
516). It saw only ideal acknowledgements, and compared all overdue bytes with one round trip, so one
slow receiver would have lowered its rate.

## Options for the estimate

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| The kernel's counters (`TCP_INFO`) | Needs `unsafe` and Linux, and sees neither the injected cap nor the simulator |
| One window of unacknowledged bytes | Each retransmission and each silent peer closes it, on a fast link too |
| Pace at twice the best delivery rate, and back off on the smallest delay | With fair queueing a light flow is never late, so priorities never hold |
| A lower bound raises it, and a vote of the peers lowers it | Chosen |

Receivers acknowledge markers with their own clock. Bytes that were granted after one time and had
left by another give a lower bound that loss and slow receivers can only loosen. Pacing at that bound
builds no queue, and a short burst now and then tests for more. Lowering needs a growing delay to over
a third of the peers.

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| 5% loss pulled 1,000 Mbit/s down to 11 (simulated) | Two retransmissions look like growth, and late peers accumulated over 3 s | Three steps of growth on one connection, and waits that overlap: no report at 1% or 5% |
| 5 Mbit/s measured as 8 | Equal flows reach their markers together, and the count began with the first | The sample also divides by the whole wait |
| A recovered link stayed at 5 Mbit/s | A slow node is given nothing to send | Padding probes an idle link |
| 120 of 511 slow seeds failed | A closed session left its half-sent frame in the order of turns, which blocked all answers | Fixed, with a property test; with the plans by bytes, 13 failed |
| A fall from 30 to 10 Mbit/s took 9 to 21 s on shaped links, and lag reached 4 | Packets of 60 KB and a full way back group the acknowledgements; the highest sample won | Samples by departure time, and their median: 2 to 4 s, lag 2 |
| 500 ms of jitter or 30% loss left fast nodes at 1 to 3 Mbit/s, and stalled 6 of 20,000 seeds | Each false detection lengthens the bursts, which makes the next likelier | A sample needs 96 KiB, no overtaking, and twice the delay of the previous detection. Five of the six pass; a node under such a fault still measures too little |

## Shaped links

Seven nodes on their own 2-core virtual machines, 1,500 tx/s, a round trip of 30 ms, capped outside
the processes, MTU 60,000. One run for each row. The figures are the pacing rates of all nodes.

| Condition | Commit | Mbit/s |
|---|---|---|
| 30 Mbit/s | c17046d | 28 to 30, with dips to 23 for up to 4 s |
| Two peers paused for 15 s | c17046d | 27 to 30 |
| From 10 to 30 Mbit/s, with 2% loss | c17046d | 27 or 28 within 4 s |
| Then no cap, 120 ms and 2% loss | c17046d | Over 300 after 22 to 28 s, once the old round trip is forgotten |
| From 30 to 10 Mbit/s | 12bee6b and the download changes below | 5 to 10 within 4 s, then 7 to 10 |
| 30 Mbit/s | 9400a1a | 29 to 31 |
| From 30 to 10 Mbit/s | 9400a1a | 3 to 5 after 4 to 8 s, then 8 to 10 from 14 s on |
| From 10 to 30 Mbit/s, with 2% loss | 9400a1a | 28 or 29 within 4 s |

The run on 9400a1a failed after the fall: lag 5 for 6.5 s, and 2,649 of 180,000 payments overdue. None
expired. The stricter samples against jitter lie between the two runs and may delay the detection.
One run of each does not show that.

## Catch-up behind the scheduler

Most remaining failures had one host with two thirds of stake that finalizes a burst of 40 MB alone.
The promise allows a longer exemption where the missed bytes cannot cross the links in time. It is
not used: a state difference takes 32 bytes for each payment, 3.5 s for that burst at 20 Mbit/s.
The failures were waste:

| Waste | Change | Failing, of the seeds followed |
|---|---|---|
| The simulator padded one part of a difference to 9 MB | Slices of the real size | 15 to 12 of 15 |
| A restarted holder served no state, and a sync never reconsidered | Both fixed | 12 to 9 |
| A holder's backlog ignored its votes, so requesters timed out and were then served directly | Count half a slot | 9 to 7 |
| Full blocks during a stall, which the returning voter had to download | An eighth of the limit | 8 to 7 of 17 |
| A request lost with its session waited 13 s; a peer that lacked one part was never asked again | Reset on connection; ask again each second | Fixes seed 18025, and 8879 newly fails |
| Interleaved answers all ended late, so none could be relayed | Whole answers in turn | 12 to 9 of 24 |
| Batch repair took half of the holder's link | No batch requests during a sync | 12 to 12 alone, and to 6 with the row above |

These seeds sit at the limits, so each change moves some in both directions. Later, a proposer with a
limited uplink and lag 3 was also restricted to widely held batches.

## Random seeds

About one seed in seven draws slow or mixed uplinks. No seed violated safety.

| Seeds | Build | Liveness failures |
|---|---|---|
| 0..20004 | Before the stricter samples | 49 |
| 100000..120004, not used for tuning | 9400a1a | 33 |

| Kind of the 33 | Count | Seeds |
|---|---|---|
| A `bandwidth` fault | 20 | 106227 and 117479 (lag 12), 107415 (lag 9), 109107 (clock lag 16), 101669 (inclusion) and others |
| Every uplink at 20 to 50 Mbit/s | 8 | 105090, 108409, 110358, 110957, 114036, 114106, 115312, 116716 |
| Fast links with a loss fault, measured as 1 or 2 Mbit/s | 2 | 105554, 115155 |
| Fast links, cause unknown | 3 | 111128, 115455, 116075 |

## Cost on fast links

The commits before (3fa7ee4) and after (7e2ff83) the scheduler, by the p99 of finality in ms:

| Scenario | Before | After |
|---|---|---|
| `customer.toml`, simulated | 5,231 | 5,233 |
| `capacity.toml`, simulated | 6,946 | 6,936 |
| `capacity.toml` for 40 s on processes, three runs | 29,237, 6,060 and 8,829 | 7,770, 7,092 and 8,535 |

The host of the last row was too noisy to show a difference of 30 ms. The median CPU time was equal.
On a loaded machine, one connection carried 3,610 Mbit/s, and 972 under a cap of 1,000.

## Limits

- Peers are counted, not weighed by stake. Many small faulty nodes can lower the estimate until the
  next probe.
- A receiver that lies about its clock can raise it, up to the behavior without a scheduler.
- The first burst after a start or a fall enters the sockets unpaced.
- Heavy loss or jitter can still lower the estimate of a fast link to 1 or 2 Mbit/s.
- Padding takes 2 to 11% of an idle link below 500 Mbit/s.
- Nothing measures a downlink.

Three limits of the scheduler's own new tests were relaxed after they failed: a fall must be detected in 8 s instead of 4,
a recovery in 20 s instead of 12, and the lowest rate under heavy jitter is the node count in Mbit/s instead of 10. The first
values remain the goal.

They were restored with the [fix for loss and jitter](bug-fast-link-measured-as-slow.md). [Another fix](bug-peers-steer-upload-estimate.md) bounds the first two limits above.

## The rules of the rate in full

A packet that is queued or in flight to a peer is not queued again. A requested batch, proof or
certificate is dropped if it waits for a second.

A socket takes at most 16 KiB beyond what TCP has sent (`TCP_NOTSENT_LOWAT`), and a blocked connection gets no
further bytes. So the backlog of a slow link or a slow peer stays in the queue, where it keeps its order and can expire.

The rate starts at 1,000 Mbit/s. About a second after its peers connect, a node loads its link for up to 2 s with 4 to 16 MiB
of padding, at the lowest priority. The rate then follows the sockets and the acknowledged markers:

| The rate | When |
|---|---|
| Rises | Acknowledgements prove that more has crossed the link. A waiting queue tests for that with a short burst every 1 to 3 s. An idle link below 500 Mbit/s is tested with padding, which takes 2% of it, or up to 11% at long round trips. |
| Falls to 80% of the rate of the sockets | The sockets to many peers have refused writes for 60 ms plus two round trips, and *queue probes* were delayed by 25 ms throughout. Those are packets of 32 bytes on idle connections, which slow start, loss on other connections and slow readers do not delay. |
| Falls to the rate of the markers | Markers to many peers waited at least 100 ms in a queue that grew. The first 2 MiB of a connection do not count while queue probes arrive at once. |

*Many peers* are over a third of all, or two thirds of the recipients of bulk data, by count and by stake. So peers with little stake can
lower the rate only while such data goes to six or more of them, and to hardly any others. A transfer to one of several peers
measures nothing, because its receiver may be the limit.

Loss and jitter stall a connection, whose bytes then arrive at once. After such a stall, a peer's delay counts
only from twice its duration, so a slow link with loss is measured later, or only under a longer queue.

A link that never delays packets that long is not measured, and `uplink.measured_mbit_s` in the
[status](../docs/api.md#node-status) stays null. Marker ids cannot be guessed. A peer that lies about its receive times can raise the rate to twice that of the link,
which weakens the priorities until other peers' markers are late. To leave part of a link to other
programs, set the ceiling [`link_mbit_s`](../docs/aggregation.md#settings). Control packets can exceed it.

The lag limit needs a vote round that ends within its slot. At 4,096 validators on 16 nodes, a node uploads 1.9 MB of proofs in a
round, and proving takes about 1 s. The other 3 s of a 4 s slot thus need **5 Mbit/s** of payload, at which the simulator keeps a lag of 3 without faults or load.
With headers and its own margins, the planner fits a round into its slot **from 7 Mbit/s**. On a slower link, use longer slots or fewer validators.
[`slotfin plan`](../docs/aggregation.md#the-planner) prints the minimum of any network as `min_link_mbit_s`.

## The present order of the queue

1. Control packets and requests, which never wait.
2. Votes and proofs, one copy at a time.
3. Answers (blocks, states, certificates, proofs and a proposal's batches), and then new batches, backfill and the repair
   of other batches. While both wait, answers get 15 bytes of 16. Delayed batches make the node [refuse payments](../docs/mempool.md#flow-control).
