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

REAL

## Left

- Below about 7 Mbit/s a round at 4,096 validators outlasts the slot. At 5, finality continues with a lag of up to 8.
- A node learns its rate only from a burst. If all links fall from 1,000 to 10 Mbit/s at once, or a quorum needs
  a slow node that is still unmeasured, the lag reaches 4 to 7 once.
- A host of most validators on a limited link must upload most of its votes raw, and its fallbacks are megabytes.
