# Catching up with a burst on slow links

**Problem.** 13 of the 20 seeds that failed in [two sweeps](simulated-forks.md#10000-seeds-at-58ab8a9) of 18,000 had a burst or a flood, mostly on 20 or 50 Mbit/s, and most
of those a node outside the quorum that caught up too slowly. None of the traced causes needs a change to a rule of consensus.

**Method.** `--trace=slotfin_simulator::network=trace,slotfin_chain=trace` prints each frame's departure and each request for a part. Sums by sender, receiver and kind showed
what filled each uplink. Each failing scenario then ran under six seeds. All figures are from the simulator.

## What the traces showed

| Seed | Finding |
|---|---|
| 4022383 | A node abandoned each body when the next target arrived, or kept one of 26 MB that a state of 5 MB would have skipped. It knew only one later target. |
| `slow-catch-up` | The headers and the summary for the next state took 2.9 s: they waited for the window of the obsolete body, and were requested first from idle peers that lacked them. |
| `slow-catch-up` | The holder counted its backlog at half its rate, and kept redirecting to a peer with half its uplink. That peer's backfill then filled the holder's link, while two nodes still waited. |
| 4021563 | Four slow nodes relayed through one node that was a quorum. Its confirmation opened their windows, so they admitted more than it could upload, and its queue held batches for slots. |
| 4000460 | Repair had 15 of 16 bytes and starved the broadcasts, which caused more repair. In the worst slots a quarter of the received payments were duplicates. |
| 4021638 | Five nodes fetched 79,000 payments as blocks from one holder, because a state needed 65,536 skipped ones on any link. |

## The rules, and what each gains

Each row turns one rule off, and gives the failing runs of 18: `slow-catch-up`, `overtaken-sync` and `relay-is-a-quorum` under six seeds. With all rules 1 fails; the eight seeds before them had 23 of 24.

| Rule | Without it |
|---|--:|
| A sync moves to a later state only if that and one body are smaller than what it still lacks, and its headers follow every target | 7 |
| A slow origin's window waits for two other holders, and so for a copy from its relay | 6 |
| A holder counts its backlog at 89% of its rate, not 50% | 5 |
| Headers and summaries do not wait for large parts, and are requested from holders first | 3 |
| A holder with spare capacity offers it to the redirected peers in turn | 3 |
| A state is used from the payments that the link carries in 250 ms | 1 |
| Backfill has the priority of batches | 1 |
| So has the repair of batches that no proposal names | 1 |
| Timeouts of batch requests include a burst of proofs | 1 |
| A body of over two slots waits for the next finality | 1 |

**The last five rows show no gain of their own here.** They came from other traces, and were not turned off singly on those. The first of them is measured in the chain's tests: 15 nodes
that sync 3.8 MB from one holder finalize after 2.6 s instead of 3.6, but have their whole history after 5.9 s instead of 3.6. The table predates the two limits on offers below.
[Later runs](#the-five-rules-without-a-gain-measured-again) found a gain for each.

## Results

| Failing runs | 23796ab | With these rules |
|---|--:|--:|
| 17 scenarios with bursts or floods that had failed, six seeds each, of 102 | 39 | 9 |
| Their seconds above the limit | 145 | 22 |
| The 11 failing seeds of 4000000 to 4025000 | 11 | 5 |
| The 219 scenarios with a burst among the fresh seeds 5000000..5010000, every second one with `--changes` (not significant) | 3 | 1 |
| 450 other scenarios with slow links from those seeds, with the chain's rules only | not run | 0 |

The first three rows are biased: the scenarios were chosen for failing, and any retiming makes some pass. `burst-at-handover`, `slow-local-proving` and `delay-and-loss` passed 20 of 20 seeds
shortly before the final version, and are regression tests now; the last two already passed eight before. `slow-catch-up` and `proposal-overload` each failed 1 of 20, by under a second, and the
final version fails `slow-catch-up` in 2 of 6. `conflicting-batches` fails 2 of 8, `false-pre-votes-and-skew` 3 of 8 and `slow-needed-nodes` 1 of 8. None has an arithmetic proof.

24 uneven nodes on 25 Mbit/s keep lag 1 on ten seeds, with a p99 of 7.1 to 7.5 s. Nodes of one core under 200,000 tx/s keep a lag of at most 2 on three seeds, with no overdue payment.
`--changes --seed 9920430` starts, and then reaches lag 5 after a kill of a third and two changes; that is not traced.

## What failed

| Attempt | Result |
|---|---|
| Offers without conditions | The holder of those 15 nodes sent 22 MB instead of 4. Backfill used the offers without counting toward the backlog; without that it was 8 MB. They now end only redirects of a sync that are 1 s old: 7 MB. |
| Small requests without any window | Runs of 2,048 headers on 1 Mbit/s no longer linked a long gap in time. Small requests now share a window among themselves. |
| All answers to nodes without stake at the priority of batches | Two of six runs of `conflicting-batches` broke a check other than liveness, which was not traced. |
| Growing timeouts for pulls of certificates | In 4021214 one node was sent a certificate of 5.8 MB five times. But that seed did not improve, and a withholder then delays pulls: lag 3 in 6 of 12 seeds instead of 4. |
| A roster without a quorum plans with all nodes on limited links, not with raw votes | 4021214: 2 of 6 instead of 4. That is not significant, and the planner promises no jobs for dead nodes. It belongs in the proposer's roster. |

The code of these five is not kept; each was a few lines.

## Open, by cause

| Seeds | Cause | Next |
|---|---|---|
| 4021214, 4001880 | A round ends on raw votes at 25 Mbit/s, after a roster from a partition or with two hosts. Its certificate has 5.8 MB, and each needed node that lacks one piece pulls all of it, because its tally forgets the round after a slot. | Keep an uncertified round's pieces, and send only the missing ones. Let hosts prove their own votes when the plan is raw. |
| 4022753 | The only holder has restarted and has no measured rate for four slots. So it redirects nothing, and serves nine nodes itself. | Give the chain the typical rate until then. One trial passed this seed, but 3001161 had 3 of 6 instead of 1. |
| 4022001 | With slots of 2 s on 25 Mbit/s and liars, three certificates in a row arrive a slot late, so no vote has the previous slot as its source. | The wait for a late round does not apply where raw votes fit an interval. Not tried. |
| 4021638 | The chain now resumes two slots earlier, but the only holder of about 60,000 acknowledged payments needs 15 s to upload them four times. | Repair through redirects, as for bodies |
| 5007402, `conflicting-batches` | Three to five nodes need two blocks of 40,000 to 100,000 payments from one or two holders at 20 Mbit/s. | A node holds most batches of some of these blocks, and still downloads their whole bodies. |
| 3002896 | Most uplinks fall from 1,000 to 5 Mbit/s during a partition, and stay unmeasured for slots. | Not traced further |

**Tests.** `a_sync_that_large_blocks_overtake_ends_in_time`, `slow_nodes_admit_no_more_than_their_relay_uploads`, `a_slow_sync_does_not_advance_by_one_block_for_each_state`,
`nodes_serve_each_other_a_state_and_then_the_skipped_blocks`, `a_background_answer_follows_other_answers_and_earlier_batches`.

## The only holder after an outage

`--changes --seed 5011874`, now `known-issues/only-holder-after-outage`, halted for 76 s: eight nodes need 35 MB from one restarted node on 20 Mbit/s. That node sent about 160 MB. There were two causes.

1. **It never measured its uplink, and so redirected nothing.** It sent a certificate of 1.2 MB to its first peer at once, so the first markers to the other seven waited in the link's queue of 50 ms.
   Their smallest delay included that queue, the queue probes seemed prompt, and they refuted each sample of [back-pressure](back-pressure.md). The link then stayed full, so no later marker corrected that.
   Now, if over a third of the sessions began during bulk data, and sockets stay blocked for 750 ms on an unmeasured link, answers and batches pause once for 600 ms. The rate is known 3 s after the start.
2. **It had no state that a peer could verify.** A restart left only the state of the tip, and a state is verified by the header of its child. It now keeps the state of the tip's parent from its replay.
   A node whose snapshot is at its tip still has none.

Seeds 1 to 8 of that file pass even at 0ebc288. So the eight runs below keep the seed, and vary the round trip from 60 to 88 ms.

| | Slots to the next finality (limit 4) |
|---|--:|
| 0ebc288 | 19.1 to 21.4 |
| Without the pause | 8.4 to 14.1 |
| Without the parent's state | 6.1 to 8.1 |
| Both | 4.3 to 6.5 |

**It still fails.** One certificate, the state and the last body are 14 MB, or 5.5 s of the 16, so nothing proves that it must. The holder sends 11 certificates (13 MB, four of them repeats), because
no peer reports a proof before it has the block. Its model of the backlog ignores those bytes, so for about 5 s it serves parts that it could redirect.

## Redirects by load

With a state for two of three blocks, 15 nodes had their history after 5.8 to 6.2 s, and the test's limit had been raised from 6 s to 7. The binary tree had the same inner nodes for all parts: one sent 33 parts, and
another 4. A node that was still downloading could not redirect. Now any node with the part redirects, to the earlier requester that can upload it first, and the limit is 6 s again.

| Chain test, seeds 1 to 6 | Finality, s | Whole history, s |
|---|--:|--:|
| Binary tree | 2.5 to 2.7 | 5.8 to 6.2 |
| Choice by load alone (3 seeds) | 2.5 to 2.6 | 6.0 to 6.2 |
| Redirects by downloading nodes alone | 2.4 to 2.7 | 5.4 to 6.5 |
| Both | 2.4 to 2.6 | 5.1 to 5.8 |
| Binary tree, blocks instead of the state (3 seeds) | 3.8 to 3.9 | 3.8 to 3.9 |

The history is still later than by blocks alone, and finality is 1.3 s earlier. `slow-catch-up` fails 3 of 60 seeds instead of 10, and `overtaken-sync` 4 instead of 3. 300 fresh seeds, half with `--changes`, pass before and after.

| Not kept; each was a few lines | Result |
|---|---|
| Queue probes on a consensus connection if no chain connection is idle | The first guess for the unmeasured link. The probes left, and were refuted. |
| The typical rate for an unmeasured link | Rejected by reasoning: a fast holder among slow nodes is unmeasured too, and would redirect to them. |
| Small answers pass the large parts of a sync (a summary of 2.5 KB had waited 4.7 s) | `slow-catch-up` fails 9 of 60 instead of 3. Not explained. |
| A holder also redirects once it has been two thirds busy | No change in failures; the eight runs above need 4.1 to 6.2 slots. |
| A window grows only at half of the target latency | `slow-catch-up` fails 6 of 160 either way, and `overtaken-sync` 5 instead of 12, which is not significant. The most promising. |

## The five rules without a gain, measured again

All five left out together fail 30 of 88 runs of eleven scenarios instead of 29. But 5007402 lags a slot more in each of 8 seeds, and the eight runs above need 6.6 slots on average instead of 5.3. Each shows some gain alone, so none was deleted.
Only the first gain is beyond doubt; the others were picked from several measures.

| Rule | With it | Without it |
|---|--:|--:|
| A state from the payments of 250 ms: finality in the chain test | 2.6 s | 3.8 s |
| Backfill at the priority of batches: seeds of `slow-catch-up` with lag 2, of 40 | 0 | 7 |
| The same for repair: mean slots to recover in the eight runs above | 5.3 | 6.0 |
| Timeouts include a burst of proofs: KiB of payments a node sends in a slot of `conflicting-batches`, 40 seeds | 2,080 | 2,233 |
| A large body waits for the next finality: failing seeds of `slow-catch-up`, of 60 | 3 | 7 |

The low priority of repair also has a cost: after all nodes of `--changes` 3004778 restart, recovery usually takes 3 slots with it and 1.6 without.

## Traced, and still failing

| Seed or file | Cause | A restart? |
|---|---|---|
| 5000211 (15 of 20 seeds) | One node is a quorum. It finalizes two blocks of a burst, about 35 MB, as a one-way partition ends. The others spend a slot on the first body, and then need a state of 8 MB over 20 Mbit/s. | No |
| `--changes` 5010448 | Twelve liars are excluded from duties for eight slots, and the rounds of the remaining nodes end on raw votes. Each node pulls a certificate of 6.4 MB in each slot, at 50 Mbit/s, as in 4021214. | No: the kill ends 39 s earlier |
| `--changes` 9920430 | **The simulator's sampling.** A later flood sets the payment scale to about 3,500, and the load is rounded up to one sampled payment a second. So 45 nodes on 25 Mbit/s get 3,500 tx/s instead of 1, in batches of 552 KB, while a third of stake restarts. Without the flood, which starts after the failure, 8 of 8 seeds pass. The generator is unchanged. | Only beside that load |
| `slow-catch-up` (6 of 160) | Three states in a row, 12 MB, pass through peers of 10 Mbit/s. Obsolete parts of a body delay a summary by seconds. | No |
| `false-pre-votes-and-skew` (3 of 8) | The two slots after the partition are not justified, so recovery takes 4.3 slots. Not traced further. | No |

`conflicting-batches` fails 7 of 40 seeds, `proposal-overload` 1 of 12 and `slow-needed-nodes` 1 of 8. No file moved to the regressions. None has a proof that it must fail, and most seeds of each pass.
