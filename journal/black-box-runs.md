# The black-box checker at full size

## Problem

The manuals gained five promises (27 to 31 in [promises](../docs/promises.md)), and the checker had never
passed at its default size: 16 nodes and the client need more cores than one quiet machine had. As
before, the checks were written by a model from the manuals, without reading the node's code.

## Where 16 nodes run

| Option | Result |
|---|---|
| 16 nodes and the client on 8 cores | Load average 140, and the client up to 75 s late. The time limits fail, and say nothing about the node. |
| 6 or 8 nodes on 8 cores | Load average 19 to 24. It runs, but it is not the customer's network. |
| A client that tells agents what to do | Not built, for the reason in [separate-machines](separate-machines.md). |
| **Hosts that derive the faults from the seed** | Three hosts of 8 cores and a client of 4. A run takes under 8 minutes. |

Changes have no fixed times, because their commands are retried through faults. Each host therefore
acts as its nodes' operator: it edits their configuration when `/v1/validators` shows the change, and
stops a leaver on `may_stop`. A fault counts from its first start to its last end on any machine.

## Do the new checks find anything?

Each has a bad history in the unit tests. The released 6266c6c also ran seed 614980945 (6 nodes, 50 tx/s,
120 s), and failed where it is known to be wrong:

- `inclusion`: 1,001 acknowledged payments were overdue after a change to a block limit of 500.
- `empty_disks`: the nodes began a second chain, and `signatures` found surround votes of all 64 validators.
- `waits`: one lasted 12.7 s into a partition.
- `run`: the leaving node never said `may_stop`.

## Wrong guesses

- **A small block limit needs no new exemption.** The same seed failed on ec1fdba with 17 valid payments
  that were never accepted. A 24 s outage had left a backlog, and six blocks in a row held 492 to 499 of
  500 payments. The promises ask for refusals then. The slot before a block that is 90% full no longer
  counts toward that timeout. No block of the earlier workloads, with limits from 200,000, was that full,
  and the deadline of acknowledged payments is unchanged.
- **Random reads meet a backfill.** The first three 16-node runs had no `syncing` answer from a ready
  node. Half of the runs now slow all uplinks while a wiped node returns, and the report counts these
  answers as `backfill_refusals`.
- **All clocks agree.** `staleness` used the client's clock, but the promise is about the node's. It failed
  answers from the first 4 ms of a slot, all from a host that was 10 ms behind. Separate hosts now get
  50 ms. Another host then proved to be 73 ms behind, and failed seed 439199590 with answers from the
  first 52 ms. The tolerance was not raised again: the checker should measure each host's offset.
- **Few validators need little CPU.** 36 nodes with 144 validators gave 8 cores a load average of 200.

`flood` and `conflicting_batches` were not tried: `execution` requires that a client sent every payment
in a block, so a node's own payments would need an exemption.

## Runs before the final code

Full load means 4,096 validators, 2 million wallets and 240 s at 3,000 tx/s with bursts. No run broke a
safety promise.

| Commit | Nodes, load, cores | Seed | Verdict |
|---|---|---|---|
| ec1fdba | 4, 200 tx/s, shared | 1, 470059501, 64810289, 874792775 | pass |
| ec1fdba | 5, 50 tx/s, shared | 504446652, 648796533, 346999233, 148138236 | pass |
| ec1fdba | 6, 50 tx/s, shared | 770582675, 366414780, 644798485 | pass |
| ec1fdba | 6, 50 tx/s, shared | 614980945 | **fails `inclusion`**: the checker's error above |
| ec1fdba | 6, full, 8 | 454928624 | pass |
| ec1fdba | 6, full, 8 | 938411263 | **fails `lag` and `inclusion`** |
| ec1fdba | 8, full, 8 | 542575613 | pass |
| ec1fdba | 16, full, 8 | 353563971 | **fails `lag` (6), `inclusion` and `waits`** |
| ec1fdba | 36, 300 tx/s, 8 | 238511218, 392390737 | **fail `lag`** (4) |
| 756151d | 16, full, 24 | 989641216, 572855307 | pass |
| 756151d | 16, full, 24, power loss | 640217 | pass; without the exemption for full blocks, 4,721 refusals fail `inclusion` |
| 741dda1 | 6, full, 24 | 938411263 | pass |
| 741dda1 | 36, 300 tx/s, 24 | 238511218 | pass |
| 741dda1 | 16, full, 24 | 306086850 | pass |
| 741dda1 | 16, full, 24 | 330325436 | **fails `staleness`**; the same history passes with the clock tolerance |
| fe319eb | 16, full, 24 | 168162908, 278199295 | pass |

Further runs on the overloaded 8-core machines were stopped to free them, and their verdicts were not read.

Seed 938411263 had lag 5 just after all uplinks returned from 30 Mbit/s, while one node withheld proofs
and another had 5 Mbit/s. Blocks then grew only from 13,000 to 26,000 payments in ten slots, and 2,168
acknowledged payments were overdue. Its pass on 741dda1 had three times the cores, so it shows no fix.
Commit 39a020f later let the block limit grow faster under a backlog. The cause of the lag is unknown.

## Runs on 5697350

Commit 5697350 at full size, with the nodes on three machines of 8 cores. The client was up to 4.4 s late,
which the latencies include. Lag and recovery are maxima, in slots.

| Seed | No quorum, s | p50, s | p99, s | Lag | Recovery | Verdict |
|--:|--:|--:|--:|--:|--:|---|
| 84058702 | 0.0 | 5.4 | 12.6 | 1 | | pass |
| 172066758 | 9.3 | 5.7 | 17.9 | 1 | 1.6 | pass |
| 362151641 | 22.1 | 5.6 | 53.0 | 1 | 2.2 | **fails `inclusion`** |
| 438025241 | 11.8 | 6.0 | 24.5 | 3 | 1.9 | **fails `waits`** |
| 439199590 | 11.1 | 5.4 | 18.2 | 2 | 0.7 | **fails `staleness`** |
| 550273653 | 0.0 | 5.2 | 9.0 | 2 | | pass |
| 687550597 | 0.3 | 4.8 | 13.4 | 3 | 0.9 | pass |
| 741083907 | 6.6 | 5.8 | 16.6 | 2 | 1.4 | pass |
| 780901676 | 7.4 | 5.1 | 14.6 | 2 | 0.8 | pass |
| 865595963 | 0.0 | 4.9 | 8.1 | 1 | | pass |
| 889050452 | 19.5 | 5.8 | 28.6 | 2 | 0.8 | pass |

Promises 1 to 8 held in every run, and no acknowledged payment was overdue. Three runs failed:

- **362151641:** 259 valid payments were never accepted. They met uplinks of 50 Mbit/s beside other
  faults, then a kill of all nodes, and then full blocks.
- **438025241:** a node that was partitioned while it caught up with a handover ended its waits after
  7.2 s. The limit is 6 s.
- **439199590:** one host's clock was 73 ms behind the client's, beyond the checker's tolerance.

| Other runs of that commit | Seed | Verdict |
|---|--:|---|
| Full size on six machines, with three real partitions and four power losses, two of them during changes | 251070385 | pass |
| 36 nodes at 300 tx/s, with relays | 97588324 | pass |
| 6 nodes at 50 tx/s, with a block limit of 500 | 614980945 | pass |
| An upgrade from 6266c6c under load, with its history and its clients | | pass |

Ten seeds were planned, and 865595963 was added once
the clock had spoiled 439199590. The ten began before `staleness` had its tolerance. Without it, 889050452
and 438025241 also failed that check, with three answers from the first 12 ms of a slot; their saved
histories were checked again. Seed 938411263 passed on 6 nodes and 8 cores, in one run.

- **362151641.** The refused payments that the report lists are from slot 34. Uplinks had 50 Mbit/s until
  slot 37, two nodes sent false pre-votes, and there were short partitions. The blocks of slots 34 to 38
  held 4,888 to 19,906 payments, under a limit of 25,472. All nodes were then down for 22 s, and the
  payments expired in the backlog. Refusals on slow uplinks are allowed, but these should carry the mean
  load, so the check got no exemption.
- **438025241.** Two other nodes on the same side ended their waits after 4.6 s. The late one had applied a
  state difference and finalized a block 2 s into the partition. The cause was not established.

## Acknowledged payments that expire

In the first power-loss run, 1,721 acknowledged payments expired, and none was overdue. 1,563 were
acknowledged in their own expiry slot, 661 of them ordinary payments that had been retried for 15 slots.
The other 158 had one or two slots left. The manual allows this, but a 202 after the last possible
block is of no use to a wallet, and a refusal would be. On 5697350, 1,513 expired, all signed to expire
within two slots.

## Power loss

The checker's client and checks ran with faults from outside: 17 nodes on six virtual machines of 4 cores,
whose power loss drops every unsynced write to the data directories. The audit logs were on another disk.
The script that drove this depends on those machines, and is not in the repository.

| Time, s | Event |
|--:|---|
| 18 to 29 | One machine loses power. |
| 44 to 65 | One machine is partitioned. |
| 88 | A change that adds a node is submitted. |
| 91 to 98 | All machines lose power. |
| 130 to 145 | The machines are partitioned into halves. |
| 175 to 197 | One machine is partitioned. |
| 178 | A change that removes a node and limits blocks to 30,000 payments is submitted. |
| 182 to 188, 222 to 227 | All machines lose power. |

## Upgrade from 6266c6c

This follows [upgrade-check](upgrade-check.md), with 4 nodes, 64 validators, 20,000 wallets and 1,000 tx/s.
The history had 22 blocks, 80,000 payments, snapshots, a change of stake and a payroll. All nodes were
stopped under load just after an acknowledgement, once by SIGTERM and once by SIGKILL. Both passed on
ec1fdba, 756151d and 5697350. At first the load after the upgrade did not start, because `slotfin load`
refuses a network whose total stake has changed. The runs on ec1fdba therefore lacked it, and the first
two on 756151d were discarded.

| Check | Result on 5697350, in both runs |
|---|---|
| All nodes are healthy | within 3.6 s |
| Every old block on each node, and a statement | identical |
| About 18,800 balances | equal to a replay of the chain |
| The acknowledged payment | finalized in the next block |
| The old payroll, repeated with the new binary | pays nothing |
| A second change; a wiped node; a node restored from an old backup | each works under load |
| Released command line, Rust client and TypeScript client | pay, and verify receipts of all three epochs; the clients follow from height 1 |
| `verify-data` | no defect |
| The released binary on an upgraded directory | refuses its format version |

## Earlier runs

`tests/blackbox/run.sh --nodes 6` at commit ed27ad2: 4,096 validators, 2 million wallets and 240 s of the
customer's load. Each run shared 8 cores between its nodes and the client, so the latencies are higher
than those in [performance](../docs/performance.md). Lag and recovery are maxima, in slots. That commit's runner
skipped some targets beside nodes that were not ready; the current one injects every planned fault.

| Seed | No quorum, s | p50, s | p99, s | Lag | Recovery | Skipped targets | Verdict |
|--:|--:|--:|--:|--:|--:|--:|---|
| 523276489 | 0 | 5.3 | 8.1 | 2 | | 0 | pass |
| 915535032 | 0 | 4.9 | 8.2 | 2 | | 3 | pass |
| 606134056 | 18 | 5.1 | 34.1 | 2 | 2.7 | 0 | pass |
| 103806367 | 0 | 5.4 | 8.5 | 6 | | 1 | **fails `lag`** |
| 234364417 | 0 | 5.5 | 8.9 | 2 | | 3 | pass |
| 552212075 | 14 | 5.7 | 23.5 | 2 | 2.0 | 3 | pass |
| 783908310 | 0 | 6.0 | 9.2 | 2 | | 0 | pass |
| 30169872 | 0 | 6.1 | 9.2 | 2 | | 2 | pass |
| 7671200 | 16 | 5.9 | 24.4 | 2 | 1.5 | 2 | pass |
| 202349181 | 20 | 5.7 | 34.5 | 2 | 2.8 | 2 | pass |

In the failed run, one node with a 2 Mbit/s uplink fell behind for 20 s while the network finalized
every slot. No run gave a wrong answer.

## Independent records before the leases

Separate checkers, written by models that did not write the node, also judged the clients' record on 4 to 6 nodes at up to 300 tx/s. The runs had kills, pauses, partitions, disk losses and set changes, on a busy machine. None showed a fork, a double signature or a lost finalized payment.

| Commit | Seeds | Verdict |
|---|---|---|
| a3459a8 | 7303, 7304, 7306, 7307 | pass |
| a3459a8; 3ca78a6 | 7305, 7308; 7301, 7302 | **a stale node refused a known id** |
| a3459a8 | 7309 | **the same, and 11 late answers**; a reported lasting refusal included a retry after expiry |
| e07008f | 101, 103 | pass, without the check of known ids at stale nodes |
| e07008f | 102 | **a wait of 500 ms took 910** |

At 6e5e48f, 25 of 36 runs passed. Six showed three new bugs of admission, three the stale node's refusal, one lost a change, probably with its entry node's disk, and one failed in its set-up.

## Independent records after the leases

A separate checker, written by models that did not write the node, judged the clients' record of commit 7699567 on 3 to 5 members and at most 15,000 wallets, on a busy machine. It had no Byzantine nodes, power losses, pruning or overload.

| Seed | Validators | tx/s | Faults | Verdict |
|--:|--:|--:|---|---|
| 9001 | 4,096 | 500 | partitions, a kill, a wiped observer | **failed promise 17 by a fault of the checker**; the same record passes without it |
| 9002 | 18 | 60 | 21 mixed, outages, 4 changes | pass; 3 acknowledged payments expired around outages |
| 9003 | 12 | 60 | restores at votes and handovers, 3 changes | pass |
| 9004 | 13 | 60 | exactly a third down, skew | pass |
| 9005 | 4,096 | 3,000 to 9,000 | a wipe, a kill, a pause, skew | **as 9001** |
| 9006 | 18 | 60 | 19 mixed, 2 changes | pass |
| 9007 | 4,096 | 200 | a crash loop, cuts, 3 changes | pass |

At 56adabe, a record with up to 34 members showed three bugs of admission: [removed nodes](bug-removed-nodes-count-as-members.md), [observers](bug-observers-exceed-backlog.md) and [terminal blocks](bug-terminal-block-drops-payment.md). Its author changed the checker after two failed runs. Another model accepted one change, which ignores audit lines after a run's end. The other hid a [bug of fast clocks](bug-fast-clock-does-not-abstain.md), which a directed script now checks.

At 4afeb30, seeds 7101 to 7105 and 7201 to 7205 passed, as did 6 members with 4,092 validators at 800 tx/s. 78 acknowledged payments expired, all in outages.

## Runs on b78f6ef

At commit b78f6ef on one busy machine, one run each, 362151641 passes at full size, and 938411263 on 6 nodes. The other two failed seeds of 5697350 have not run again.

A separate checker, written by models that did not write the node, judged the clients' record of b78f6ef. It had no power losses, disk faults or slow uplinks, and does not check that a node 1 to 2 s from the median abstains.

| Seed | Members, validators | tx/s | Faults | Verdict | Acknowledged payments that expired |
|--:|---|--:|---|---|---|
| 7301 | 4, 8 | 60 | mixed, with pruning and many changes | **a wiped node needed 11 slots**, a [known issue](../README.md#known-issues) | 17 of 20,412, in outages |
| 7302 | 5, 2,000 | 100 | mixed | pass | none |
| 7303 | 6, 18 | 100 | mixed, with changes | pass | 14 of 18,191, in outages |
| 7304 | 4, 8 | 300 | mixed, under overload | pass | none |
| 7305 | 4, 8 | 300 | changes, under overload | pass | none |

## Runs on cb8c2c2

Each run had `--transactions --followers --discovery --previous-binary` with 0ebc288
([the workload](black-box-audit.md#transactions-followers-and-upgrades)), and a seed drawn at random as it started. The first is
the customer's size, with 4,096 validators and 2 million wallets, for 210 s on 28 cores. The others ran for 120 s on 4 cores each, with 16
validators a node, and 200,000 wallets at 2,000 tx/s or else 20,000. A soak test ran on the machine's other cores. Load is the mean
load average, and pressure the mean percentage of `/proc/pressure/cpu`; both are of the whole machine of 32 cores. Lag and recovery are maxima in slots.

| Seed | Nodes | tx/s | No quorum, s | p50, s | p99, s | Lag | Recovery | Expired | Load | Pressure | Verdict |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 721586905 | 16 | 3,000 | 0 | 4.6 | 10.5 | 2 |  | 0 | 90 | 35 | pass |
| 259467401 | 5 | 2,000 | 0 | 4.2 | 7.9 | 1 |  | 0 | 127 | 56 | pass |
| 372930983 | 7 | 200 | 17 | 4.2 | 23.1 | 1 | 1.2 | 4 | 127 | 56 | pass |
| 100340669 | 5 | 2,000 | 19 | 4.4 | 27.2 | 1 | 1.2 | 107 | 180 | 64 | pass |
| 457943608 | 7 | 500 | 0 | 4.1 | 6.4 | 1 |  | 0 | 181 | 65 | pass |
| 359147638 | 7 | 500 | 0 | 4.0 | 6.3 | 1 |  | 0 | 139 | 66 | pass |
| 175899756 | 7 | 200 | 0 | 4.0 | 6.2 | 1 |  | 0 | 140 | 66 | pass |
| 51896717 | 5 | 2,000 | 0 | 3.7 | 6.0 | 1 |  | 68 | 147 | 65 | **fail** |
| 129345931 | 7 | 200 | 20 | 5.0 | 36.0 | 1 | 1.4 | 16 | 147 | 61 | pass |
| 299266153 | 5 | 2,000 | 0 | 4.1 | 7.1 | 1 |  | 0 | 165 | 74 | pass |
| 480168974 | 7 | 500 | 5 | 4.2 | 8.3 | 1 | 0.7 | 0 | 165 | 62 | pass |
| 625680886 | 7 | 500 | 7 | 4.2 | 12.5 | 1 | 0.9 | 6 | 148 | 52 | pass |
| 964244729 | 7 | 200 | 11 | 4.9 | 23.0 | 1 | 0.8 | 2 | 143 | 55 | pass |
| 952891841 | 7 | 200 | 27 | 5.1 | 41.7 | 1 | 1.6 | 1 | 137 | 71 | pass |
| 744852344 | 5 | 2,000 | 5 | 4.4 | 10.5 | 1 | 1.3 | 0 | 138 | 70 | pass |
| 95589499 | 5 | 2,000 | 12 | 5.3 | 19.4 | 1 | 0.8 | 48 | 222 | 78 | pass |
| 994078977 | 7 | 500 | 0 | 3.8 | 6.1 | 1 |  | 0 | 172 | 66 | pass |

The 16 runs that passed had 3,064,050 submissions and 27,848 included transactions. 184 acknowledged payments expired, all in runs with an
outage, and none was overdue. The full-size run had 16 upgrades, 3 changes, 47 other faults of nodes and 13 of followers, and a peak of 571 MiB. Its seed drew no outage,
so recovery from one was checked only at the small sizes. Its client was up to 1.9 s late.

**51896717 failed by a fault of the harness.** The joining node was told to `equivocate`, and aborted in
`testing/adversary/src/devnet.rs`. The adversary derives a node's keys from their devnet indexes, but the harness had given joined and
rotated nodes a devnet identity with random validator keys. That test code is the only Rust that was read. The harness now gives them
devnet validator keys too. With that change the same seed has the same fault and passes, which confirms the cause and is not counted above.
The small run of CI then passed 12 times of 12, on 2 cores each.

**One failed read causes many violations.** The checker learns the position of a transaction without a listed row from the final
read. If that is skipped or fails, the model lacks those transactions, and `execution`, `statuses`, `balances`, `lanes`, `receipts`, `admission` and
`inclusion` all report them, which also explains this seed's 68 "expired". Read `run` first. Such a run says nothing about those promises.

### Runs before that commit

These had the same options. With 0ebc288 as the commit, the upgrade is to the same binary. Seed 105 had 2 million wallets. Builds and
other tests shared the machine. In 204, over 1% of valid payments were refused until their expiry, which `inclusion` allowed; that was not examined further.

| Commit | Seed | Nodes | tx/s | No quorum, s | p50, s | p99, s | Lag | Recovery | Expired | Load | Pressure | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 0ebc288 | 101 | 6 | 200 | 24 | 4.5 | 36.4 | 1 | 0.6 | 6 | 84 | 40 | pass |
| 0ebc288 | 102 | 7 | 200 | 0 | 4.4 | 19.4 | 1 |  | 0 | 130 | 67 | pass |
| 0ebc288 | 103 | 7 | 200 | 11 | 4.3 | 15.8 | 1 | 1.1 | 5 | 146 | 58 | pass |
| 0ebc288 | 104 | 7 | 200 | 20 | 4.1 | 27.5 | 1 | 0.9 | 2 | 144 | 64 | pass |
| 0ebc288 | 105 | 4 | 3,000 | 0 | 3.9 | 9.3 | 1 |  | 0 | 188 | 51 | pass |
| f70de08 | 201 | 7 | 200 | 0 | 3.9 | 6.2 | 1 |  | 0 | 168 | 62 | pass |
| f70de08 | 202 | 5 | 2,000 | 0 | 4.0 | 6.6 | 1 |  | 0 | 170 | 66 | pass |
| f70de08 | 203 | 6 | 200 | 23 | 4.6 | inf | 1 | 0.9 | 0 | 222 | 53 | **fail** |
| f70de08 | 204 | 7 | 60 | 19 | 5.3 | inf | 1 | 0.8 | 0 | 87 | 40 | pass |
| f70de08 | 205 | 5 | 2,000 | 0 | 4.9 | 45.8 | 3 |  | 5 | 145 | 63 | **fail** |
| 49af36e | 206 | 7 | 500 | 0 | 4.5 | 11.7 | 1 |  | 0 | 305 | 78 | pass |
| 49af36e | 207 | 7 | 200 | 14 | 4.5 | 23.1 | 1 | 0.8 | 3 | 250 | 60 | pass |
| 49af36e | 208 | 5 | 2,000 | 11 | 4.2 | 14.6 | 1 | 1.4 | 47 | 127 | 49 | pass |
| 49af36e | 214 | 7 | 200 | 7 | 4.3 | 17.3 | 1 | 1.3 | 1 | 272 | 65 | pass |
| 49af36e | 209 | 7 | 60 | 0 | 4.3 | 7.9 | 1 |  | 0 | 233 | 57 | pass |
| 49af36e | 210 | 7 | 500 | 7 | 4.7 | 12.2 | 1 | 0.7 | 0 | 89 | 34 | pass |
| 49af36e | 211 | 7 | 200 | 0 | 3.9 | 6.4 | 1 |  | 0 | 58 | 36 | pass |
| 0ebc288 | 203 | 6 | 200 | 23 | 3.7 | 33.7 | 1 | 0.8 | 66 | 128 | 49 | **fail** |

- **203 on f70de08, with `--misbehavior conflicting_batches`: 1,225 valid payments were never accepted.** After an outage of 23 s, a change lowered
  the block limit to 2,234, against 850 offered payments a slot. A node that flooded for 7 s then filled over half of most blocks
  for ten slots, and retries got 429 until they expired. Four of those blocks were only 71 to 87% full. No acknowledged payment was late. The reference
  queue of `inclusion` does not count a flood, so it does not see this as overload. The check was left as it is.
- **205 on f70de08, with `--misbehavior flood`: a removed node never said `may_stop`.** It had flooded before its removal. Its backlog
  entered blocks at 500 to 2,000 a block, and after 32 blocks its peers disconnected it with 6,131 payments left. Its final read then failed, so
  five transactions were missing from the model; they are the five "expired". Also, 128 valid payments were never accepted, as in 203. It was seen once.
- **203 on 0ebc288, to compare: a follower stopped for good** after it entered epoch 3, beside a working upstream. `followers` reported it. That is
  the symptom of the deadlock that f70de08 fixed; no stack was taken. No valid payment was refused for good in this run.
- **203 twice more, side by side, to see whether the refusals are new.** On 0ebc288, 4 valid payments were never accepted, so they are not. On cb8c2c2 the seed
  passed, which shows no fix: timing alone changes the verdict. The load was about 240 and the pressure 77.

Neither misbehavior is drawn by default, and `flood` did not run on cb8c2c2.
