# Relay trees that lose batches

**Problem.** Once [the loop of reports](bug-proposals-suppress-reports.md) was broken, inner nodes that forward nothing still cost time in three places. With a quarter of them, each node lacks a quarter of the last second's batches.

1. The proposer lacks them, so their payments wait for the next slot.
2. Every voter lacks some batch of the block, and fetches it before its vote.
3. A survey of 23 draws needs about 35 if 77% confirm, so most acknowledgements wait for its repetition.

**Built.**

| Change | Cost |
|---|---|
| A broadcast goes directly to the next slot's first four proposers. | Four copies and a signature for each packet |
| A survey that was too small adds 12 draws to the next ones, up to 48. Each survey removes a quarter of a draw. | Up to three times the queries while broadcasts are lossy |
| A node that has repaired a sixteenth of a report period's batches broadcasts directly to all for 8 slots, up to 256 members and half of its uplink. | A relay uploads about eight times as much meanwhile, and two thirds of it between regions. Receivers get no more packets. |

**Each change alone.** Simulated with every payment on nodes of two cores, a quarter of stake faulty, one seed each. Times are medians in ms unless marked.

| Nodes, tx/s, fault | Code | Finality p50 / p99 | Acknowledgement p50 / p99 | Proposal | Validated | Final |
|---|---|--:|--:|--:|--:|--:|
| 140, 3,000, `withhold` | The loop broken | 6,207 / 8,737 | 403 / 1,274 | 90 | 246 | 4,288 |
| | + the rule on omissions | 6,207 / 8,737 | 403 / 1,274 | 90 | 246 | 4,288 |
| | + proposers | 6,063 / 8,475 | 390 / 1,243 | 77 | 236 | 4,277 |
| 140, 3,000, `faulty_relay` | The loop broken | 5,334 / 8,012 | 364 / 1,243 | 65 | 195 | 3,121 |
| | + the rule, proposers and larger surveys | 5,279 / 7,940 | 178 / 999 | 66 | 216 | 3,115 |
| | + direct after repairs | 4,754 / 7,056 | 188 / 1,010 | 60 | 85 | 2,669 |
| 44 as 140, 600, `withhold` | The rule, proposers and larger surveys | 5,126 / 7,379 | 161 / 454 | 44 | 113 | 3,256 |
| | + direct after repairs | 5,092 / 7,324 | 157 / 251 | 43 | 52 | 3,231 |

No voter passed over a block in the `withhold` run, so the rule changed nothing there. The rows with the last change also have unrelated commits. It lowered `PaymentControl` from 5.5 to 3.2 MB for each node and run, and the mean load from 0.62 to 0.53 cores. The acknowledgement's p99 beside faulty relays is not traced; origins that choose two of them in a row would explain it.

**On 140 real nodes,** with the first two changes and the new [rule on omissions](false-omissions.md#the-present-rule), one run each: the p99 was 7.69 s beside faulty relays, 8.93 s beside withholders, and 10.23 s through slow uplinks, loss, disconnects, pauses and a cut. No payment was overdue, and in the first two runs none missed its block. The run of the old code beside faulty relays had 8.53 s this time, because the loop did not start.

**What stands in the way.** The p99 is at least a slot plus the time of finality. Blocks were final after 4.4 to 5.3 s beside withholders, and after 5.0 to 6.4 s with loss or pauses, against 2.7 s without faults. Most of that is aggregation.

**Not built.**

| Option | Why not |
|---|---|
| Origins send to the proposers | A proposer would get up to 3,000 packets a second, against 160 from the relays. An origin already replaces a relay that drops its batch. |
| A second tree | It doubles every node's traffic, and still leaves each voter without 6% of the latest batches. |
| Spare the inner nodes that forward nothing | A node sees only who forwards in its own region, so the others' would need a new message. It is what remains to try above 256 members. |
| Always send directly | Healthy networks would pay ten times the traffic between regions. |

**Tests.** `the_next_proposers_depend_on_no_inner_node_of_a_tree` and `relays_avoid_the_second_hop_for_some_slots_after_repairs`.

**The growing samples (78d66caf) were removed in 38c8c277.** They add queries just when nodes are late, and [280 real nodes](limits-on-many-machines.md#280-nodes-through-a-cut) recovered from a cut sooner without them, in one run.
