# Digests

**[W]** is the weighted fleet: 200 simulated nodes that stand for 1,000 (`--node-weight 5`), with 4,096 validators in five regions 120 ms apart. Each figure is one run. Times are those of the median node, in ms after the slot's start.

## Problem

With [leases](leases-with-floors.md), 1,000 simulated nodes of two cores had a p99 of 6.86 s, and 8.46 s with a cut of 30% of stake at 9,000 tx/s. The targets are 6.7 and 8.0 s, and 6.1 and 7.0 s on four cores. A run samples about 200 payments, so its p99 cannot resolve 100 ms. We therefore compared each slot's time of finality: p99 is about 4.2 s more than the typical slot's, and about 3.5 s more than that of one late slot in a burst.

`--trace=slotfin_simulator::accounting=info` was built first. [W], two cores, what a node sends and spends in a slot:

| | Healthy, 9,000 tx/s | Slot of the cut | Next slot |
|---|--:|--:|--:|
| Pre-votes and statuses: packets / KiB | 2,110 / 149 | 2,039 / 144 | 2,399 / 166 |
| Probes and answers | 204 / 15, or 2,000 in two slots of three | 3,627 / 258 | 1,507 / 87 |
| Announcements and subscriptions | 157 / 8 | 610 / 55 | 377 / 59 |
| Proofs | 33 / 7,189 | 55 / 12,171 | 28 / 6,115 |
| CPU ms: control packets and replica | 696 | 1,627 | 973 |
| CPU ms: verification and transport of proofs | 723 | 776 | 791 |
| CPU ms: payments | 1,748 | 1,741 | 1,780 |
| Block validated, voted | 138, 355 | 153, 372 | 256, 921 |
| Justified, confirm votes | 1,688, 1,896 | 2,637, 3,074 | 2,441, 2,693 |
| Final | 2,719 | 4,412 | 3,513 |
| Final on four cores | 2,052 | 3,692 | 2,190 |

That showed two separate things. In a healthy slot, the two exchanges among all nodes take about 210 ms each, against a hop of 61. But the slot of a cut is not limited by CPU time: four cores lose as much as two. Both of its rounds wait for dead provers and relays, because a node needs a timeout, then a sweep of probes, then a second timeout to know all the dead: about 1.8 s.

## Options

| | Packets for a node in an exchange | A dead or faulty node in the middle |
|---|--:|---|
| Direct messages | 1,000 | has no effect |
| Two collectors in each region, and relay trees (a prototype, by a model) | about 30, and 200 at a collector | With 30% dead, a tree of three relay levels reaches a third of its nodes. Both collectors can suppress a region. |
| **Rows of collectors** | about 100 | withholds one row from one node in 50. Every other node of that row holds the same statements. |

The rows were built. A statement reaches its signer's whole row directly, so no third node can suppress it, and only receivers need to repair. They need no relay tree and no roster, and have no busiest node. The price is three times the packets, about 20 ms of CPU time.

- **Rows agree only among themselves.** Each collector takes the recipients for which it has the highest hash among the row's live nodes. A division by rank would leave about a third of the recipients unserved after any disagreement about one collector.
- **The fallback is a request.** The prototype broadcast its own report if it lacked a quorum itself. That does not help a node from which a collector has withheld statements while their signers have their quorum. So the node that lacks them asks: first its row, then the signers.
- **Signatures are checked on the replica's thread**, in batches of at most 64: about 25 ms for an exchange, less than the 30 µs that each direct packet took there. The simulator assumes 25 µs for each, and 50 µs for a single one. That was not measured.
- **Safety.** A report was already true however late it arrives, and counts only for the lease of its boot id. The signature covers all its fields, the chain, the round and the pre-votes. The model check now replays any published report to any process. It finds no conflict, and a double vote if a collector can raise a position.

## Silent hosts

An exchange is also a survey. When a node signs, a quorum has just spoken, and after a cut that is nearly everybody who is left. So 110 ms later, the node treats the silent hosts as dead: it fails over to other provers, waits for no input of theirs, and builds its relay trees without them. Any later statement or answer ends that.

The first idea was to probe them at once. We dropped it before building it: a node that is merely slow would get 1,000 probes when it has the least time. For the same reason, nothing happens unless the silent hosts hold over an eighth of the live stake. A sweep now leaves out the peers that were heard after the failure, and periodic probes have a phase for each peer: all 1,000 at once had delayed one slot in three by 300 ms on two cores.

## Each change's gain

[W] at 9,000 tx/s. The later time of finality of the cut's slot and the next one, for a cut at each offset into the slot:

| Cut at, ms | 100 | 500 | 1,100 | 1,600 | 3,000 | Healthy, 3,000 tx/s |
|---|--:|--:|--:|--:|--:|--:|
| **Four cores**, before | 4,316 | 4,311 | 3,655 | 3,039 | 3,302 | 1,996 |
| Digests | 4,396 | 4,276 | 3,806 | 2,897 | 3,165 | 1,843 |
| And silent hosts, and spread probes | 2,938 | 3,339 | 2,919 | 2,721 | 2,756 | |
| **Two cores**, before | 5,530 | 5,007 | 4,675 | 4,059 | 4,774 | 2,466 |
| Digests | 5,038 | 4,829 | 4,507 | 3,883 | 4,206 | 2,267 |
| And silent hosts, and spread probes | 3,623 | 3,866 | 4,020 | 3,478 | 3,659 | |

Digests alone gain 150 to 200 ms in a healthy slot, and **nothing in a cut** on four cores. We had expected more there. The lock exchange takes 79 to 91 ms, of which 61 are the hop. Control packets of a slot without periodic probes cost 179 ms of CPU time instead of 624.

With a third of stake as `faulty_collector`, which also withholds its votes and leases, 200 unweighted nodes finalize each slot by 2,736 ms, against 1,810 without the fault. The median node votes 60 ms later, and confirms up to 90 ms later.

200 nodes also keep every promise beside a third of `faulty_relay` (lag 1, p99 11.2 s) and of `faulty_prover` (lag 2, p99 9.9 s), and 40 nodes with lag 1 beside all three.

## A tie of the pre-vote

Two of three nodes kept their own blocks for two slots after a partition, which had been put down to the tie rule. The trace showed something else. One node lacked the other's block. Its step waited for that block, which may have had a quorum, but only blocks with *over* a third of stake were fetched. Liars hold less than a third, so exactly a third also includes an honest holder. With that, all 32 seeds resume in time; seed 2 takes 2.2 slots instead of 4.05.

## Not done: acknowledgements

Above 128 nodes, an origin samples the holders of its batch, so fewer than a quorum may hold it. Digests could carry each node's signed cursors for the ten batch relays. But an acknowledgement within 200 ms needs 20 exchanges in a slot, at about 60 ms of CPU time each: 1.2 s of the 6.8 s of two cores, and a change of the pool's positions from origins to relays. That is an estimate; it was not built.

## Periodic probes

Spreading the probes was no pure gain. We first blamed a slower plan for the loss in healthy slots, but the probes were the cause: they take a tenth of a core, and on two cores every job and verification in the slot then takes 5 to 8% longer. In a burst they had mostly fallen into the idle part of the slot. So they now wait for the slot's finality, for at most a slot, which keeps each answer younger than the 3 slots of R9.

| [W], two cores, final at | 3,000 tx/s | 9,000 tx/s | Latest slot of the five cuts | The same on four cores |
|---|--:|--:|--:|--:|
| All at once | 2,270 | 2,470, or 2,777 if they hit a round | | |
| Spread | 2,462 | 2,714 | 4,020 | 3,339 |
| **Spread, after finality** | 2,300 | 2,586 | 4,168 | 3,460 |

The price is a later start of the sweep after a cut. The last row, and the runs of [redundant jobs](redundant-jobs.md#with-digests), had the hops that are tried below, which do not change the predicted trees at this size.

A root proof is worth 80 ms of predicted finality to the planner. Without that trade, two cores gained only 30 to 60 ms, and had no root in the slot at all. We left it.

## The planner

**Hops: tried, and not adopted yet.** The planner allows two or three hops and 80 ms from a certificate to the confirm votes, and a direct exchange for the pre-vote. We tried one hop, 20 ms and one exchange of digests, except on limited links. That gains 70 ms at 65,536 validators. But eight slow provers then delay that plan's certificate by 44 ms, which a test forbids, and it retimes small networks: with it and a planning cost of 4 ms, seed 7 of `slow-uplinks-one-holder-2.toml` reached lag 8. Neither is traced.

| Validators / nodes, four cores | Predicted finality, before | After | Simulated at 3,000 tx/s, before | After |
|---|--:|--:|--:|--:|
| 4,096 / 16 | 1,316 | 1,258, with the same trees | | |
| 4,096 / 1,000 in five regions | 2,116 | 2,036, with the same trees | | |
| 65,536 / 256 | 2,688 | 2,740 | 2,979 | 2,911 |

A large confirm round is run only if its last job starts four exchanges before the slot's end. Without that margin, the plan for 262,144 validators on 1,000 nodes would be final at 4,759 instead of in the next slot. But it predicts the justification at 2.6 s, an earlier simulation took 3.0, and such a round [has delayed the next slot](large-networks.md#what-failed-and-what-is-left). Our run of that size did not finish on the busy machine, so the margin stays.

**Its thread.** A search takes 3 ms on 16 nodes and 28 ms on 1,000, and blocked the pre-vote whenever the roster changed. The simulator had charged nothing for it. It is now a task on a worker, and is charged beyond its first 4 ms. A node's prepared and released votes wait for the plans of its roster, because votes that followed the previous plan would reach provers that do not expect them. One search runs at a time, and only the last roster waits, so a series of proposals builds no backlog.

## 1,000 unweighted nodes

One short run each, with the tried hops and without the cost of planning. Neither was run to its end, so there is no sampled p99 and no verdict. The estimates add 4.2 s to a healthy slot, and 3.5 s to the slot of the cut.

| Cores | Final at 3,000 tx/s | At 9,000 | Slot of the cut | Next slot | Estimated p99, healthy / with the cut |
|--:|--:|--:|--:|--:|---|
| 2, cut at 1,100 ms | 2,330 | 2,594 | 3,635 | 3,012 | 6.5 / 7.1 s |
| 4, redundant jobs, cut at 500 ms | 1,921 | 1,965 | 2,740 | | 6.1 / 6.2 s |

The weighted fleet was within 50 ms in the healthy slots, and within 210 in the cut. On two cores, probes are now 1,360 of a node's 1,700 control packets in a slot.

## 4,096 nodes do not work yet

512 nodes with a weight of 8 were not all ready after 8 minutes of CPU time, and we ended the run. 205 nodes with a weight of 20 and four cores became ready, but finalized at 3.7 to 4.4 s, and from slot 10 on nodes lost their connected quorum from time to time. That weight is too pessimistic, because it also multiplies the probes and announcements of nodes with duties.

The limit is the transport of control packets, with 4.0 to 4.8 s of CPU time in each slot. A node sent about 5,000 announcements of pieces, 4,000 to 8,000 probes and answers, 3,500 digests, and 1,000 to 2,000 direct requests, each of which has an answer. So **the fallback of the digests adds to an overload**: its timeouts do not grow with the network, and a late statement looks like a withheld one. The next steps are to scale those timeouts, to announce pieces through the rows, and then a sparse overlay.

## Real processes

256 processes of two cores on 64 machines, in five regions, at commit 3384153 (before the two sections above): p99 was 6.68 s before a cut of 30% in a burst, and 7.90 s over the run, with lag 2. The median node voted at 210 ms and was final at 2,540; its lock exchange took about 110 ms. The slot of the cut was final at 3,590.

The next slot was final only at 4,187. Its proposal had arrived by 200 ms, but the block was validated at 528 ms on the median node and 1,630 on the last, and the bare quorum voted at 1,501. The simulator shows the same tail. We suspect the batches whose relays were cut, which every voter then requests from the proposer. [The cause](distributors.md) was in those requests.

## The exchange as built

1. The nodes of a region form *rows* of about `sqrt(2.5 N)`. A statement goes to its signer's row.
2. The live nodes of a row are its *collectors*, and divide all other nodes among themselves. Each sends its share a *digest* of the row's statements: when the row has its part of a quorum, when it is complete, and otherwise after 50 ms, or [up to 200](late-control-traffic.md#changes) in a late round.
3. A node that lacks statements pulls them from two nodes of its row, every 60 ms (more above 1,200 nodes).
4. After eight pulls, unless it has voted or statements still arrive, it asks the missing nodes, which then send it that round's messages directly. So faulty collectors delay a round by at most about 1.2 s plus three hops.

| Limit | |
|---|---|
| Signature checks | One for each signer and lock, or step of its pre-vote |
| Pulls | Only from the row, and each statement once for each node |
| An invalid digest | Its sender gets no duties, and its digests are ignored, for 8 slots |

If live nodes with over an eighth of the live stake have made no statement 110 ms after a node's vote, that node treats them as dead until it hears from them. So a cut delays one round, and not the next one too.
