# Planning by bytes

## Problem

Plans assumed 1,000 Mbit/s. With real caps and no fault, the customer's network at 6266c6c had a p99 of
11.8 s at 50 Mbit/s, and at 30 a lag of 14 with 15,221 expired payments, although its load needs 15 Mbit/s
on average. Timeouts fired on proofs that were only queued, and the pulls and fallbacks filled the link.

A proof is 230 KiB. Below, `t` is its time on one uplink: 38 ms at 50 Mbit/s, 63 at 30, 188 at 10.
Figures are from the simulator, one run each, unless they say otherwise.

## Which rate a plan follows

| Option | Verdict |
|---|---|
| Each node's own claim | A liar claims 65 Gbit/s and gets every merge. Each measurement's noise changes the plan. |
| The rate that a quorum reaches, as in the first experiment | With 6 of 16 nodes at 5 Mbit/s, ten fast ones would be planned at 5 too. |
| The median by stake as everyone's cap, and a class of slow nodes | Chosen. |

A slow node inside the tree lets five liars delay the predicted quorum, and so force shedding. Slow nodes
therefore leave the tree while the others are a quorum. The first experiment treated them as dead, which
leaves their votes raw: 14 s of upload when one other node fails. They now prove a leaf and keep it in reserve.
The rules for fallbacks use the rates that peers report to the node itself, so a roster cannot disable them.

## The broadcast

`k` proofs for all nodes need `k t` from every uplink. For 5 proofs and 16 nodes, by calculation:

| Option | Time | Verdict |
|---|--:|---|
| Direct copies | 15 t | Eleven uplinks idle. |
| Random trees of fanout 4 | 8 to 10 t | Some node relays two proofs. Kept for unplanned partials. |
| Each proof has a share of the nodes as its only relays | 7 t | Chosen. Origins need no coordination, and a dead relay damages one proof. |
| An explicit schedule in each packet | 6 t | Deeper trees and a larger header for one `t`. |
| Stripes with erasure coding | 5 to 6 t | Coding the stand-in's padding would measure nothing real. |

The scheduler first sorted each packet's recipients into ring order, so a relay got its copy last. At
7 Mbit/s that moved the last certificate from 3.2 to 4.4 s.

## The steps

The budget is 30% of the typical link. An eighth, as in the first experiment, would merge the confirm round at
50 Mbit/s, which costs 0.6 s. That experiment also dropped the confirm round at 30 Mbit/s, for a p99 of 10.1 s.

**A single root proof is smaller but never sooner.** The design expected it to be the plan for the slowest
links. Its path crosses about 11 `t` in turn against 8 `t` for four proofs, and it needs one more job. By the time
that four proofs exceed the budget of a 4 s slot, a root misses the slot. The step exists, and a plan takes it
where it ends in time, as with 12 s slots at 3 Mbit/s. Otherwise finality has priority over the budget.

## One vote round in flight

Without a confirm round, finality needs the certificate of slot `s` before the votes of `s + 1`. At 7 Mbit/s
one round ended 0.3 s late. The next voted from the older source, finalized nothing, shared the links with
its predecessor and was later still: lag 26. Nodes now wait for a round whose block a quorum pre-voted, and
its fallbacks may use that time. A whole slot can be skipped only if it is even. Otherwise liars could keep
two halves of the honest nodes voting in alternate slots.

## What else had assumed a fast link

| Fault | Fix | Before | After |
|---|---|--:|--:|
| Late raw votes were dropped, as if the dead third's would follow; plans had one host upload all its votes in no time | Count live votes, and each host's upload | lag 5 with a third cut off at 10 Mbit/s | 3 |
| A 512-payment batch took 1 s for its copies, and proposers included it after the first | Batches sized to the link | lag 8 at 10 Mbit/s | 2 |
| Batches behind a burst of proofs were requested after 400 ms | The delay includes the burst | lag 7 at 10 Mbit/s | 2 |
| Voters fetched missing batches from a slow proposer | Slow nodes have no turn | p99 7.1 s with five slow nodes | 6.7 s |
| All peers requested a slow node's queued batch, and the answers delayed its next | One peer asks in each period | 6.7 s | 5.7 s |
| Eight batch relays, and retransmissions during proof bursts | 32 relays, a longer timeout | p99 10.9 s at 64 nodes | 7.3 s |
| Certificates were served at a quarter of the link, finality proof first; old proofs went before new votes | Full rate, the lock alone, the later slot first | lag 9 in seed 5868 | 5 |

## Real processes

Sixteen 2-core machines with one node each, a cap outside the processes and a 30 ms round trip. Each row is
one run of `customer-N-mbit.toml`. The simulator's figures are of 0fccf8e, with the same cores and round trip.

| Mbit/s | Code | p99 of admitted | Lag | tx/s | Overdue | Simulator |
|--:|---|--:|--:|--:|--:|---|
| 50 | the first planner, 25 ms batches | 9.49 s | | | | |
| 50 | shortly before 09bbef8 | 6.71 s | 1 | 4,125 | 0 | 6.19 s |
| 30 | the first planner, 25 ms batches | 11.74 s | | | | |
| 30 | 09bbef8 | 11.91 s | 2 | 4,125 | 0 | |
| 30 | e5624c1, with retries in their own requests | 8.83 s | 2 | 4,125 | 0 | 7.08 s |
| 10 | f7924dd | 54.8 s | 5 | 2,460 | 1 | |
| 10 | a smaller window, and all requests later | 64.7 s | 11 | 2,780 | 22,871 | |
| 10 | dc08f87, the same; one machine was lost near the end | | 11 | 3,169 | 15,349 | |
| 10 | 0fccf8e | 61.6 s | 5 | 3,599 | 0 | 50.9 s, lag 2 |

The targets of 6.5 s at 50 Mbit/s and of lag 3 at 10 are missed. In the last run the lag exceeded 3 only after
the load had ended; the cause is not known. The simulator is 8%, 20% and 17% too fast. In the burst the
machines were 80 to 90% busy at 30 Mbit/s, partly with their network tunnel, and jobs ran 30 to 50% over the model.

- **Packets cost CPU time.** In 48 s runs at 50 Mbit/s, batch periods of 25, 100 and 200 ms gave 7.39, 6.63 and 6.69 s.
- **A 504 spreads through mixed requests.** A congested node does not copy a payment that is pending at a peer,
  and answers 504 for the whole request. The load generator mixed retries with new payments, which were then
  retried too: 3.5 million attempts. It now separates them. The node is unchanged, so any client that mixes
  them can still cause this. The fix is an undecided result for each payment, which changes the API.
- **Repair fetched what was only queued.** At 10 Mbit/s a node made 17,594 requests while it received 11,958 batches.
  With a smallest window of three batches and later repair, it made 553 for 16,936.
- **Later repeats of a proposal's requests were a mistake**, and are reverted. At 7 Mbit/s in the simulator, three
  seeds had lags of 8, 9 and 14 with them, and 8, 8 and 9 without. Pausing admission while a vote round is
  late gave 5, 5 and 7.

## Left

- Below about 7 Mbit/s a round at 4,096 validators outlasts the slot. At 5, finality continues with a lag of up to 8.
  Under overload with a 30 ms round trip, the lag can exceed 3 from 8 Mbit/s down.
- A node learns its rate only from a burst. If all links fall from 1,000 to 10 Mbit/s at once, or a quorum needs
  a slow node that is still unmeasured, the lag reaches 4 to 7 once.
- A host of most validators on a limited link must upload most of its votes raw, and its fallbacks are megabytes.
  The next round now waits for them: random seed 14705 went from lag 15 to 5, and 12023 from a clock lag of 4 to 12
  on one node. Withholders are judged only in rounds with a certificate, so during a stall they keep their duties.
- Random seeds that still failed on liveness when last run: 323 (lag 17), 3876, 4460, 5613, 5868, 6566, 6672, 8150,
  11430, 12023, 12984, 14705, 17313 and 19252.
- The pause of admission and the later repair under congestion have no test of their own.

## Relays, batches and slow nodes

Below 192 Mbit/s, each broadcast proof gets a share of the nodes as its only relays, so that all
uplinks send equally many copies. If raw votes would not cross the links within an interval, only one
vote round is in flight: the next slot's votes wait while a late certificate can still arrive.

Payments wait behind the proofs there, so batches are sealed every 100 ms, large networks use four times
the batch relays, and the timeouts of repair grow.

A node with at most half of the typical rate, and at most 80 Mbit/s, is *slow*. It merges and relays
nothing, has no turn as a proposer, and is the last to be asked for a block or a certificate. Its leaves stay in reserve while the others are a quorum, and otherwise leave it as one copy.
