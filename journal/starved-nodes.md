# Nodes that are short of CPU

`one-way.toml` failed 2 of 3 runs at 8622cee with 16 nodes on 8 cores: half a core for each node, where a healthy one uses 0.8. The guess was that block sync competed with verification. Debug logs of four more runs (three failed, lag up to 9) showed something else.

## Certificate pulls fed on themselves

A node that was one round behind pulled a certificate. If it had not verified the answer within 500 ms, it pulled from the next peer, and verified that answer too, although it was the same round. One node verified round 84 six times after it had finalized it, and was still verifying round 95 when the network was at 106. The pieces of the current round waited behind these tasks, so the node stayed behind. Verifiers took 5 of the 8 cores for 30 s after the load had ended. This is the third of the [load failures](load-failure-baselines.md) in another component, and any node with slow verifiers could enter it.

43aa218 fixes four causes:

- All pulled certificates share four tasks. The cheapest goes first, and a superseded one is discarded.
- No request is sent while an answer is being verified, for up to 2 s. Waiting without a limit would let a liar stall the node with one huge certificate.
- A peer sends nothing to a node that has caught up by itself. That counted as a missing answer, and peers with missing answers are all asked at once: six within 130 ms. It no longer counts.
- A finality proof from the next slot's vote round is also that slot's certificate, and was sent and verified twice.

## Lost slots

With 11 of 16 nodes, one different vote loses a slot. The logs had four needless ones.

| Cause | Change | Commit |
|---|---|---|
| A backup voted for its own block at 800 ms, while it was validating a better one that had arrived at 580 ms. | A better proposal gets 800 ms from its arrival. A fixed 1,600 ms would also reward a proposer that withholds its body. | 43aa218 |
| Five stale votes of rejoining nodes and six verified ones made an unfinished round look split. | Votes from below the finalized round do not count for that. | 43aa218 |
| Rejoining nodes proposed and voted on their old fork for up to 12 s, and all peers verified that. | Duties wait while a block that is *proved* final is missing. | 3bcd83d |
| Some nodes voted before a late lock was saved, and others after it. Mixed sources finalize nothing. | Duties wait 800 ms for the save instead of 200, and a rejoining peer does not cancel the wait for a late certificate. | 55d46e7 |

The starting design forbids a "too far behind to vote" guard, because one that tests *age* shrinks the vote pool in a feedback loop. 3bcd83d tests a verified finality proof. A vote without that block could never be part of a quorum, so no quorum loses anything.

## Results

Each run had its own 8-core virtual machine, whose speed varies, and debug logs. The rows are cumulative unless they say otherwise.

| Code | Passed | Worst clock lag |
|---|--:|--:|
| 73bd2fe | 1 of 4 | 9 |
| 43aa218 | 4 of 7 | 6 |
| 3bcd83d | 4 of 4 | 3 |
| only tried: provers 4 nicer and verifiers 2; then 10 and 3 | 3 of 4; 4 of 4 | 4; 3 |
| 55d46e7, and HTTP at [normal priority](acknowledgement-latency.md) | 15 of 19 | 13 |
| only tried: raw votes after a late lock | 7 of 12 | 15 |
| only tried: `sched_yield` as a no-op | 4 of 7 | 6 |

- **Priorities** changed neither the p50 nor the p99 beyond the spread between machines.
- **Raw votes after a late lock** (deb71dc, removed in 16ccdd8). On these machines a round of raw votes took about 1 s, and a tree 3 s. So the proposer planned no proofs after a slot without a lock by 3,200 ms. That gained about 0.5 s at p50, but it broke liveness in 5 of 20,000 simulator seeds, against 0. Both seeds that were examined had a host with most of the validators on a 200 Mbit/s link. A late lock does not say whether CPU or bandwidth is short.
- **`sched_yield`.** The 16 pool timers used 0.05 cores, but 11 to 14 of them were runnable on average, because channels yield before they sleep. Removing the yields removed that wait, and gained nothing.

**Half a core for each node is still not enough.** The remaining failures are plain shortage: over a run, the four failing machines of the last experiment were 4 to 6% idle, and the ten passing ones 5 to 10%. A rejoining node's chain thread got 1.1 to 1.3 s of CPU in 12 s, and waited up to 8 s for it. Unlike before, the nodes in the examined logs caught up under load, about 20 s after the heal. With one core for each node, on two machines, the scenario has lag 1. The manual states that minimum.
