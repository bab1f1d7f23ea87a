# Where the slots of a cut wait in a large network

**[Real nodes](limits-on-many-machines.md#280-nodes-through-a-cut) contradicted the gain below, and so the prediction.** 38c8c277 removed the deferred probes (b456f192) and the second provers on two cores. The other changes remain, with a gain in the simulator and none shown on real nodes.

**[W]** is 200 simulated nodes with a weight of 5 and two cores, and the stolen CPU time of [the experiment](real-fleets.md#in-the-simulator) (`STEAL_FACTOR=1`; its cost factor is now built in). The load is 9,000 tx/s,
and 30% of stake is cut off 1.1 s into a slot. Figures are ms after the slot's start, on the median node. Single seeds differ by several hundred ms, so [W] resolves no smaller gain.

## Problem

On [1,000 real nodes](fleet-profile.md#1000-nodes-with-five-load-generators), the slot of the cut and the next two were final at 4,376, 5,552 and 4,769 ms. [W] has 4,729, 5,216 and 5,206, as means of three seeds. A trace of its jobs and broadcasts showed these waits.

| Wait | Change, above 131 hosts | Gain alone, among aggregators with unlimited cores |
|---|---|---|
| A leaf of a bare quorum waited up to 420 ms for its slowest host. | Once half of its votes are there, it waits for twice the time that the others take to prove. Late votes follow its proof without a collection delay. | With 3% of hosts 250 ms late: under 80 ms instead of 234 |
| Each job of a bare quorum is needed, so a dead or slow prover delays the round. | [Redundant jobs](redundant-jobs.md) from two cores. A second prover broadcasts only what is missing 90 ms and a hop later, and nodes verify a near duplicate last. | Silent mergers cost 152 ms and no fallback |
| A proof reached a third of 1,000 nodes through relays that had just died. Its origin serves 32 pulls, and an ignored pull blocked those from publishers for 420 ms. | A node subscribes with its first pull, and pulls from publishers at once. Those offer a proof after one hop instead of 260 ms. | 600 hosts: 2,029 ms instead of 2,320 |
| Once the dead relays were noticed, all proofs were sent again, during the confirm round. | Not after the certificate. | 11 broadcasts instead of 22 |
| A confirm round that began after 3,800 ms proved one host's votes in each leaf, and sent 6 MB of raw votes into the next slot. | Its jobs may end 900 ms into that slot. | A third fewer bytes, but 120 ms *later* |
| The last confirm leaf ran at half speed, 250 ms after the others. | A bare quorum forwards its votes after 1.4 times the modelled time. | [W]: 7 of 9 slots sooner, by a median of 100 ms |
| The first probe timeout made a node probe all peers, in the middle of the round. | It waits for the round's end, or 3 s, and then probes only the peers that made no statement. | [W], the cut: 3,823 instead of 4,392 |
| One late node's second step made every node send a final list, during the confirm round. | Not after the certificate, at any size. | One exchange |

| [W], final at | Before the cut | The cut | The next slot | The one after |
|---|--:|--:|--:|--:|
| Before | 2,823 | 4,729 | 5,216 | 5,206 |
| Without redundant jobs, and the last two changes | 2,690 | 4,059 | 4,424 | 3,967 |
| Without the change of the last confirm leaf | 2,739 | 3,823 | 4,138 | 3,703 |

The last two rows are of prototypes. We first left out the deferred probes as unimportant, and the cut's slot lost most of its gain. They cost a cut-off node up to 3 s more before it refuses payments.

**Compatibility.** No message, plan id or rule of consensus changes. While releases are mixed, a second prover gets only some inputs, which can cost broadcasts but no vote. [A simulated mixed network](review-aggregation.md#the-upgrade) finalizes up to 70 ms later.

## Prediction for 1,000 real nodes

`nodes-1000-validators-4096.toml` on 1,000 simulated nodes with that stolen time, shortened to 28 s: the burst from 4 to 20 s, and the cut from 9.1 to 21.1 s. One run each. The new build lacks the deferred probes and the change of the last confirm leaf.

| Final at | 3,000 tx/s | The burst | The cut | The next | The one after | The heal | The next | p99 of 160 s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| dd5efdf8 | 2,490 | 2,967 | 4,810 | 5,291 | 5,803 | 5,327 | 4,421 | 9.5 s |
| New | 2,481 | 2,906 | 4,327 | 4,622 | 4,288 | 3,966 | 3,125 | 8.4 s |

That p99 is computed from the slots' finality, plus 200 ms and a uniform wait for the slot; the real run had 9.69 s. The simulator's own p99 is the slowest of about 80 sampled payments: 14.6 and 11.2 s, and 6.42 and 6.41 before the cut.
Both runs fail the liveness check on single starved nodes, with 21 and 12 violations.

The two missing changes gain 500 ms or more in [W]. **We predict 8.3 s with the cut (8.0 to 8.8), and 6.9 s before it, so both targets are probably missed.**

## Not adopted

| Attempt | [W]: the cut and the next two slots | |
|---|---|---|
| Verifiers at niceness 0 | 3,888, 4,566, 4,346 | The next block is validated later. |
| No routine probes in a slot's last 750 ms | 4,171, 5,036, 4,693 | Together with late merges that forward their inputs. They become overdue, and then run during the rounds. |
| The same for 500 ms, and overdue probes while the leaves are proved | 3,707, 4,447, 4,295 | Two seeds gained, and one lost 1.6 s. |
| Late merges forward their inputs too | 3,776, 4,191, 3,875 | Nodes verify both the leaves and the merge. |
| A bare quorum with a late vote runs no merges | 4,257, 4,142, 4,134 | The median node is justified up to 500 ms sooner, but the slowest are not. It also gives up merged proofs. That build lacked the deferred probes; without those, the merges have 4,392, 4,859 and 4,239. |
| [Naming a block of last resort early](late-control-traffic.md#not-adopted) | | No traced slot of the cut had an omission, so it was not tried again. |

## What stands in the way

A bare quorum needs 95% of the remaining nodes three times in a slot. That percentile loses about 40% of its two cores to its host, and is saturated at 9,000 tx/s: [W] charges 2,500 ms a slot for payments, 500 to 900 for control
packets and 400 to 900 for verification, of its 4,700. Among 1,000 simulated nodes, all proofs had arrived by 2,400 ms; the median node was justified at 2,592, and that percentile at about 3,250. So only less CPU time moves it.
