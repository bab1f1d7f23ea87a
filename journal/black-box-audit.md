# Checking the new promises from outside

The manuals gained six promises (21 to 26 in [promises](../docs/promises.md)). The black-box checker had
one fixed validator set and no Byzantine nodes, sub-second cuts, slow uplinks or `slotfin restore`. It
was extended from the manuals and the commands' help, without reading the Rust code.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does each epoch's set come from? | The stakes that the client asked for, and its change file. | `/v1/validators`: the nodes would grade themselves. |
| Which set must have a quorum? | The one in effect, and both from the accepted change until the new set's first finality. | All sets throughout: a node that has left would count as failed, and exempt the network from the lag limit. |
| Is a node with a slow uplink healthy? | Yes, as the manual says. The schedule still counts it toward the third. | Exempting it, which would leave the fault unchecked. |
| Which of a Byzantine node's answers count? | All reads. Only its acknowledgements and its signatures while it equivocates are exempt. | Dropping the node from the whole history. |
| How is a stale answer recognized? | By a later status of the same process, which bounds its checkpoint from above, and the client's clock. | The node's `is_stale`, which is the thing under test. |
| How is memory measured? | The kernel's `VmHWM`, read before each kill. | Samples of `/metrics`, which miss peaks. |

## Review of the exemptions

The lag exemptions of [strict-checks](strict-checks.md) are no looser than the promises. The exemption
for acknowledged payments was: after a wipe and an outage, a node counted as absent if it missed any
instant of the 5 slots, so one cut of 500 ms excused a lost payment. Now the lost and absent nodes must
exceed a third at one time, for more than a slot in total. A unit test has that history.

## What the runs found

- **A node with rotated keys refused its own older data.** Once the old key file was destroyed, as the
  runbook requires, `slotfin node`, `backup` and `restore` exited with "it belongs to node 1, but key_file
  is that of an observer". Seeds 102 and 202 (4 nodes, 60 s) and 21 and 302 (5 nodes, 150 s) hit it:
  4 of the first 16 small runs with a rotation. An empty directory worked. def7bf2 fixes it.
- **A recovering node excluded an honest peer** from duties for 8 slots, once. No promise was broken.
  The cause is unknown; the warning now names its reason.

## Mistakes in the checker

- An in-place rollback to an empty copy left empty subdirectories, which the node rightly refused.
- Restores first ran while the node was down. `restore` and `verify-data` each take 13 s of CPU time for
  424,000 payments, on one thread, so one fault lasted 72 s on a busy machine. That can overlap later
  faults and leave the fault model. The restore now goes into a staging directory beforehand; if it is
  late, the node gets an empty disk. `restored_nodes` in the report counts those that were used.
- At a load average of 120 on 32 cores, the client sent 3,000 tx/s up to 38 s late, and 95,000 payments
  were reported as never accepted. The check stays strict, and `max_send_delay_s` now shows this cause.
- Three runs with 17 nodes and the client on 8 cores (load average 90; seeds 360693203, 834131449 and
  329723354) gave no wrong answer, but broke time limits: lag 6, recovery in 4.6 slots, overdue payments.
  Restarts took up to 13 slots where the schedule assumed 2, so the next fault took the stake that was down,
  syncing or on a slow uplink above a third. A longer fixed margin would keep most faults on the same
  nodes. Instead d30c255 skipped the targets that did not fit beside the nodes that were not yet `ready`.
  That was reverted: it changed the workload after a failure, and let a slow restart excuse itself.

## The workload of a run

- **Network.** 16 nodes, 4,096 validators and 2 million wallets. Stake and placement are Zipf
  distributions with exponents from the seed.
- **Load.** 3,000 payments a second, and 9,000 for 10 s of each minute, open-loop. Recipients and 30%
  of senders are Zipf-distributed. 6% are duplicates, late repeats, double spends, payments to new
  accounts, payments about to expire, or one of six invalid kinds. A first attempt goes to any node,
  even one that is down, and is retried until the payment expires.
- **Faults.** These overlap, together on less than a third of the stake of every epoch: kills, pauses of
  up to 60 s, wipes, one-way and two-way partitions, uplinks of 2 to 25 Mbit/s, one of ten
  [misbehaviors](../docs/network.md#fault-injection), and restores, by `slotfin restore` or of an unmarked copy
  up to 60 s old. In 6 of every 15 slots, new targets are cut off for 100 to 950 ms. 60% of runs
  add 4 to 24 s without a quorum: a partition, a pause, or a kill of all nodes. Each run caps every
  uplink at 30 or 50 Mbit/s for 30 s, half of them while a wiped node returns. `--misbehavior flood` or
  `conflicting_batches` replaces the drawn misbehaviors.
- **Changes.** During the faults, the client follows the runbook with `slotfin change`. One change adds a
  node and rotates another's keys, and a second removes a node. Both move stake, and half lower the block
  limit to less than a burst. A batch of 1,000 payments arrives during each handover. A run of under
  120 s does all this in one change.
- **Reads.** Each node's stream, and about six statuses and random reads a second. At the end: every
  block from every node; every payment's status from one node; from all nodes, every acknowledged
  payment that moved no money, 2,000 others and the 100 hottest balances; the balances of 50,000
  payments' accounts; every node's handovers; and receipts, also from each terminal block and its
  neighbors.

With `--nodes` above 32, batches pass through relays. With `--tps 50`, a
small block limit is below the size of a batch.

Latency runs from a payment's scheduled send, through retries and outages, to its event on the
quorum's median node. A valid payment that is never finalized counts as infinite. A
`max_send_delay_s` of more than a slot means that the client itself lacked CPU time.

## Running it offline or on several machines

It needs Linux with util-linux, Python 3.11 and `SLOTFIN_BIN` (default `target/release/slotfin`).
Offline, put `tests/blackbox` and its `requirements.txt` packages on `PYTHONPATH` and run
`python -m blackbox`. Runs use free loopback ports from 10,240 to 16,127, and can run side by side.

At full size the nodes need about 24 cores, and the client 4 GB. To spread the nodes over machines,
run this on the client, and on each host with `--host-index`. The checks correct for each host's clock offset, and
a run fails if that changes by 50 ms at once, or if no round trip to the client is below 8 ms. Use a trusted network:
the hosts fetch the run's keys from the client and upload their records, without authentication.

```sh
tests/blackbox/run.sh --seed 1234 --hosts a b c --client d:16300
```

## Transactions, followers and upgrades

The manual gained promises 32 to 40. Again the checker was extended from the manual, `/openapi.json` and the
published test vectors, without reading the Rust code. Four options add to the workload above. The run in CI uses none,
and schedules without them are unchanged (compared for 40 seeds).

- **`--transactions`.** One split for every 100 payments, of 2 to 4 transfers and sometimes 62. Beside them, closed-loop
  clients race on purpose, each at a random node or follower: two payers on each of eight payroll lanes; three
  splits of which a balance covers one; three accounts that replace their signers while the outgoing keys and the account's own
  key pay; an issuer with a rival burn, a seizure, an overflow and an impostor; and a freeze that
  toggles under payments from and to its account. The first change of the set names the issuer.
- **`--followers`.** One follows three nodes, a second only the first, and a third the second and a node. Each is killed,
  paused or wiped about once in 45 s. They get the nodes' reads, streams and waits, and continue one archive in turn every 20 s.
- **`--previous-binary`.** Genesis has version 5. Each node gets SIGTERM and the tested binary, at equal
  intervals over nine tenths of the run, and an extra change activates version 6. `/health/stop` of a random node is read every second.
- **`--discovery`.** Each node advertises its address, and lists only seeds that hold just over a third of stake.

| Question | Chosen | Rejected |
|---|---|---|
| Where in its block is a transaction without a listed row, such as a freeze or an unauthorized one? | At the `payment_index` of its receipt. The block's Merkle root and `payment_count` then confirm the whole order. | A workload whose outcomes do not depend on that order, which would exclude the races that matter. |
| How do the old checks cover transactions? | A submission's `payment` is the transaction's header entry, so statuses, expiry, inclusion and replication apply unchanged. | A second set of checks. |
| When is a node upgraded? | On a schedule from the seed, around which the other faults stay below a third. A larger node's restart counts as an outage. | When `/health/stop` passes, as the runbook says. Under constant faults 16 nodes would not finish in a run, and a seed would not determine the schedule. |
| When is version 6 activated? | Early, while both binaries run, because both have it. | After the last upgrade, which leaves no time for transactions. No pair of releases exists yet in which only one has a version and both connect, so R21 and exit code 5 are not checked here. |
| Is a follower's fault a fault of the network? | No, it is recorded apart. | One list: any fault exempts payments that expire near it, which would have loosened `inclusion`. |

The model of the ledger replaced the replay of plain payments, and is stricter for them too: it compares `decline_code`.
No existing check was loosened, except that the reference queue of `inclusion` now counts the entries of transactions, as block limits do.
