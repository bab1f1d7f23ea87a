# The packets of one node in 1,000

## Problem

[1,000 real nodes did not start](real-fleets.md#1000-nodes): a machine's tunnel queued for 450 ms at 27,000 received packets a second, and collapsed at 47,000.
The simulator had passed, because it counts messages. It has no TCP acknowledgements, keepalives or handshakes, and no queue that they share.

## Count

Messages are from the simulator's accounting (200 nodes with a weight of 5). The transport's own packets are **computed from its rules, not measured** at this size.
Each write to an idle connection also causes a TCP acknowledgement. A node receives as many packets as it sends, and the MTU is taken to hold a whole write.

| Sent in a slot | Messages before | Packets before | Packets after |
|---|--:|--:|--:|
| Probes and answers | 1,560 | 3,100 | 3,100 |
| Digests, statuses, proposals, announcements | 470 | 950 | 950 |
| Proofs: 5.9 MB, with their markers | 26 | 750 | 750 |
| Acknowledgements and keepalives, control connections | | 2,700 | 300 |
| Keepalives, data connections | | 1,050 | 500 |
| **Idle** | | **8,500** | **5,600** |
| Relayed batches, with acknowledgements and markers: 3,000 / 9,000 tx/s | 800 | 4,000 / 4,400 | 1,400 / 1,800 |
| Surveys of holders | 370 / 770 | 1,100 / 2,300 | 600 / 1,050 |
| **At 3,000 / 9,000 tx/s** | | **13,600 / 15,200** | **7,600 / 8,500** |

So the messages of consensus were a quarter of the idle packets, and signals about connections over 40%. The healthy rate, 2,100 a second, does not explain
the observed 6,750 for each node. We blamed reactions to lateness, and then the MTU: 256 idle nodes on separate machines had sent 3,700 segments a second each,
where 160 on one machine send 565. **The count is too low for separate machines, and we do not know why**: with all changes and an MTU of 60,000, a node of 1,000
[sent 12,000](real-fleets.md#1000-nodes-second-run) at 3,000 tx/s. That network did start.

## Changes

| Cause | Rule |
|---|---|
| Each probe's answer was acknowledged, and a keepalive followed before the next probe. | Above 128 nodes, data requests no acknowledgement for up to 4.8 s after its connection has received anything, and keepalives wait that much longer. A dead peer is still detected within the 15 s of R9. The sender marks such data, because nodes can disagree about the node count. |
| Nearly each relayed packet had a marker: it has 4 KiB, and takes another connection than the last. | Above 128 sessions, only 16 KiB or the slow interval earn a marker. |
| 200 relayed packets, and 2,200 to 4,600 batches, a second | Both periods double from 500 to 1,000 nodes. They still shrink before a slot's end. The simulated CPU time of payments fell from 951 to 782 ms at 3,000 tx/s, and the median acknowledgement stayed at 332 ms. |
| A start or a heal dialed every peer at once: 4,000 handshakes, and 1,250 attempts a second to peers that were down. | 40 sessions a second, after a burst of 64. Data connections are not paced, so no peer has duties without them. |

**Congestion fed itself in five ways.**

1. A signature that lacked reports probed all missing peers every 240 ms, and a recovering node challenged them every 340 ms: up to 4,000 probes a second.
   A repetition now waits 4 ms for each peer, and a watched peer with an unanswered probe gets none.
2. The challenges of L3 repeated every second, to all. The same limit applies.
3. One late answer started a sweep of all peers, also of those that had been probed with it.
4. A late TCP acknowledgement causes a retransmission, which started [coded datagrams](coded-datagrams.md): four for each small message, and three reports.
   Retransmissions that the peer reports as duplicates no longer count.
5. The [digests'](digests.md) direct requests came after a fixed 540 ms. From 1,200 nodes that time now grows.

The fault file was also parsed every 20 ms, which took 30 ms of each slot at 160 nodes, and now takes 7. Received shards are now bounded for the whole node.

## Real processes

160 nodes and validators in five regions on one machine of 32 cores, 16 s idle and then 200 tx/s, which saturates it. Two alternating pairs of runs.
In a third, the host took up to half of the CPU time, and neither finished; only the newer build became ready. The changes were not timed apart.

| | 23796ab | 3c41911 |
|---|--:|--:|
| TCP segments of a node in a second, idle | 600 to 880 | 550 to 570 |
| Datagrams of a node in a second, at most | 117, 154 | 0, 0 |
| The network thread's ms in a slot, idle | 160 to 290 | 115 to 135 |
| Acknowledgement p99, s | 14.1, 20.7 | 1.1, 0.8 |
| Finality p99, s, and lag | 13.5 and 3, 20.0 and 4 | 9.8 and 2, 9.4 and 2 |

At this size the quiet period is only 320 ms, and the batch periods are unchanged. So the gain is probably that of the rules on congestion. Loopback loses
nothing, and yet the older build coded its paths.

## 4,096 nodes

205 simulated nodes with a weight of 20 and four cores, 3,000 tx/s for 44 s, one run. It **fails**: four nodes reach a lag of 4 to 6, and p99 is 8.5 s. But every slot is finalized, on the median node
at 2.8 to 3.7 s, where it [had been 3.7 to 4.4](digests.md#4096-nodes-do-not-work-yet), and at 2.2 s without payments. Direct requests fell from 1,000 to 2,000 in a slot to 100 to 550.

The limit is still the transport of control packets, with 2.6 to 4.0 s of CPU time in a slot, and 2.4 s without payments. Probes and answers are 6,000 of its packets, and announcements 2,000, or up to 9,400
when late votes are broadcast. 512 nodes with a weight of 8 did not get enough CPU time to start.

## Not built

- **Fewer connections.** After the changes the three data connections cost 500 packets in a slot, and their handshakes. Sharing one would put votes behind batches,
  and opening them on demand costs a proof three round trips. The copies on several connections are off above 128 nodes.
- **A low priority for the pool's thread, or for [payment connections](payments-yield-to-consensus.md).** Both hold locks for which the chain or the votes would wait,
  and the prototype had gained nothing. We removed work instead.
- **Fewer probes.** They are now over half of the idle packets. R9 needs a quorum's answers in every 12 s, so only signed answers in digests would remove them.
