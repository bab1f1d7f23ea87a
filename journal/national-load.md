# A country's load on separate machines

## Question

Do 16 nodes of 8 cores with 100 million wallets keep the p99 within 7 s at 100,000 payments a second through a crash of 30% of stake, and what do they finalize when 300,000 are offered? One machine of 32 cores cannot answer this: the nodes alone need 128 cores and 100 GiB, and in the smaller copy below the load generator already fell behind.

## A smaller copy on one machine

Four nodes, 512 validators and 5 million wallets on 32 cores without IFMA, for 92 s: 100,000 tx/s with one node killed, then 300,000 for 16 s. Three alternating runs each. All pass every check.

| | 353a9c9 | 23796ab |
|---|---|---|
| p99 before the kill, s | 6.45, 5.64, 5.54 | 5.58, 5.68, 5.57 |
| p99 from the acknowledgement over the run, s | 8.77, 6.19, 6.20 | 7.12, 8.41, 9.39 |
| Finalized, millions | 8.59, 8.44, 8.52 | 8.45, 8.69, 8.56 |
| Peak upload of a node, Mbit/s | 639, 606, 624 | 717, 738, 711 |

At 300,000 the machine was saturated and the generator 7 to 12 s late, so the second row compares starved runs. It is no better than before, and probably worse.

## 16 machines

Commit 23796ab, one run of 420 s. Each node had a virtual machine of eight AMD EPYC cores with IFMA, and the scenario's uplink of 1,000 Mbit/s. Four further machines sent the load, on time. Tunnels on the nodes' cores carried the traffic, and the hosts took up to 30% of a machine's time.

**The run failed its liveness check, and missed two targets.** No payment expired or was overdue, and every answer was right.

| | Result | Target |
|---|---|---|
| p99 up to 100,000 tx/s, before the crash | 6.40 s | 7 s |
| p99 of the quarter with the crash | 5.96 s | 7 s |
| Refused outside the 40 s of overload | none finally; 43,000 attempts before the crash | none |
| Finalized at 300,000 offered | about 150,000 a second | 200,000 |
| p99 of a refusal | 0.98 s | 1 s |
| A killed node is ready after | up to 51 s | 10 slots |
| Memory of a node | 9.2 GiB | |

| CPU ms of the median node in a slot | 35,000 tx/s | 100,000 | 300,000 offered |
|---|--:|--:|--:|
| Peers' batches | 1,356 | 2,967 | 3,645 |
| Network | 840 | 1,161 | 878 |
| Prover and verifiers | 1,433 | 1,428 | 1,410 |
| API and submissions | 1,052 | 1,254 | 2,206 |
| Pool | 563 | 881 | 1,163 |
| Execution | 384 | 828 | 1,259 |
| Batch log and block store | 411 | 842 | 1,056 |
| The machine is busy | 31% | 44% | 50% |

The checker needed 8 minutes for the verdict. It derives every wallet's key on all cores, and then replays the chain on one. That is unchanged, and was not profiled.

There was no second run. What follows comes from this run's records and from one machine, so **no change below is shown to make the scenario pass.** Its file is `scenarios/fleet/national.toml`.

## The restart

The four killed nodes started in 16, 24, 31 and 39 s. The slowest needed 12 s before it opened the chain, and 27 s for the chain.

**The first guess was wrong:** that the 27 s were the load of genesis and the replay of 10 million payments, so that snapshots should be more frequent. The machine's CPU samples show three phases. For about 12 s one thread ran, at first with as much user time as a hash of 4 GB needs. For about 12 s more one thread ran, almost only in the kernel or waiting for the disk. Only the last 14 s used several cores. The fastest node had no such waits, so its files were probably still in the page cache.

`strace` on a restart with 5 million wallets and blocks of 80,000 payments showed 476,000 reads of the key table, of one key each, before the state was loaded. Blocks name accounts by index, and without a state each key is a random read of a table of 3.6 GB at 100 million wallets.

| Cause | Change | Reads saved of 504,000 |
|---|---|--:|
| Each start read the whole tip block to see whether it ends an epoch. The killed nodes probably had no staged block, so this is the second phase. | It reads the last leaf. | 160,000 |
| Each staged block was decoded twice: for the first status, and for the chain. | Its checksums are verified then, and it is decoded once the state is loaded. | 316,000 |
| Each start hashed the accounts file, in reads of 8 KiB, also beside a snapshot. This is the first phase. | A start saves the file's inode, length and change time. While they are equal, it hashes the file in the background at 50 MiB/s. | 24,000 |

That restart, without a snapshot and with 1 million payments to replay, after its files were evicted from the page cache. Three alternating runs on four cores of a busy machine; the new program is a development build, which is slower.

| | 23796ab | With the changes |
|---|---|---|
| Until the node has started, s | 11.1, 10.5, 8.9 | 4.1, 4.2, 4.2 |
| Read calls | 504,600 | 4,500 |
| MB from the disk before the chain is opened | 396 | 16 |
| MB from the disk in all | 501 | 321 |

The roofline of that start is the accounts file and the blocks, 296 MB, each read once. The first start with a new accounts file still waits for its hash, and took 3.6 s with 4,650 reads, so nearly all of the gain here is from the keys. The stamp gains a whole read of the file where a snapshot exists: 3.6 to 12 s in the run.

A wrong or rewritten accounts file still fails the start, because no program can set the change time. Corruption without a write is now found after the start; it logs an error and fails the next one. A load from genesis verifies the hash as before. Hashing only in the background would need no stamp, but a node would then start with a wrong file. The first version opened the file for its metadata, which consumed a FIFO, and a process test hung.

**The snapshot interval was left as it was,** and [bounded later](#the-replay-and-the-key-tables). Without the two serial phases, the slowest node would have started in about 15 s, or 24 s if it still read the accounts file from the disk. But the interval grows with the state, to over 20 million payments at 100 million wallets, twice what these nodes replayed. A bound by time costs more than the 40 bytes for each payment that snapshots may write, unless they become differences. After a start, a node also compares both key tables with its state, 7.2 GB here, during its catch-up.

**Tests.** `a_start_does_not_read_the_keys_of_its_blocks_one_by_one`, and those in `crates/node/src/accounts_file.rs`.

## Refusals and small blocks at 100,000 tx/s

**The 131,000 refusals outside the overload were a misreading.** That is the report's `refused` less `refused_above_capacity`. It also equals, to the last digit, the finalized and declined payments less the acknowledged ones. So these payments were not acknowledged, as after a 504, and were decided all the same.

Nodes 0, 8, 10 and 12 did refuse 43,000 attempts as `overloaded` before the crash, and the retries succeeded. Most were at nodes 10 and 12, whose block limits had dipped.

**The four blocks of about 290,000 had two causes.** Two were those of backups, which are halved after 300 ms by design. The other two, of nodes 12 and 10, equal what those nodes' previous block gave as their limit: 288,000 and 291,000, while the median node's was 860,000. The limit followed the last execution alone, and the hosts took up to 30% of a machine's time.

Each rule was applied to the recorded times from a proposal to its validation, which approximate the executions:

| The limit follows | Under 400,000 at 100,000 tx/s, of about 870 slots of a node | Mean limit in the overload |
|---|--:|--:|
| The last execution | 31 | 872,000 |
| The median of three | 12 | 903,000 |
| The median of five | 5 | 886,000 |
| The fastest of two | 6 | 967,000 |
| **The fastest of three** | 1 | 989,000 |

A preemption only lengthens an execution, so the fastest of three was chosen. A node that has really become slow now lowers its limit two blocks later. The rules for slow writes and lost slots still act at once. The simulator has no such noise and shows no gain; its overload tests pass. `a_limit_above_the_default_needs_a_measured_execution` now needs three slow executions where it needed one.

## The overload

Ten blocks held 5.97 million payments, and about a million waited in the middle of the overload. So blocks set the rate, and admission followed them. The nodes' limits were then 354,000 to 763,000, against the 800,000 that the target needs. The means above are higher, because the slot before that sample was a slow one. Three things lowered them:

1. **One slow execution,** as above. This is fixed.
2. **Most proposers built slowly, probably because they had to select batches.** The three blocks of 719,000 to 899,000 were built at 0.2 to 0.4 µs for each payment, and the other seven at 0.6 to 0.85. If the candidates exceed a limit, `PoolPort::build_block` looks up every id and fills a hash set on one thread, without prefetching. Most of those proposals left after 300 ms, when backups build too. But one of the three fast blocks, of 762,615, was at its proposer's limit too, so the machines also differ. This is [fixed below](#the-serial-phases-of-a-large-block).
3. **A slow write.** Node 2 proposed three of the ten blocks, two with exactly 590,721 payments. That is what the rule gives if the block of 899,374 took 1,827 ms to execute and save, and the limit does not grow while a block takes over 800 ms. Blocks of 800,000 may thus need faster writes too.

The limit of 300 ms was not raised. Blocks that were voted on after 640 ms had their root proofs at 3,430 to 3,510 ms, so the slot has little time left.

**The uplink is probably not the limit.** Most send windows had fallen from 262,144 to under 5,000, and the busiest uplink reached its 1,000 Mbit/s at its peak, but the pool stayed full. In the 16 slots before the crash, the busiest node sent 290 Mbit/s on average. A node received 150 to 170 bytes for each payment, so duplicates are few. The 15% higher peak than that of 353a9c9 is unexplained.

Node 10, on the slowest machine, fell behind in the overload and followed by state differences. Those are the two violations of the lag limit, and nothing here addresses them.

## The serial phases of a large block

These are single-machine figures, from four cores of a busy Intel Xeon with IFMA, in alternating runs against 0ebc288.

**Selection.** `cargo bench -p slotfin-mempool --bench full_block` builds blocks of 800,000 from 1.2 million pending payments. The ledger now looks up all ids on its threads with prefetching, as the execution does, and counts repeats in a flat index. The selected batches are the same.

| Median build of seven, ms | Run 1 | Run 2 | Run 3, on a busier machine |
|---|--:|--:|--:|
| One thread and a hash set | 366 | 361 | 415 |
| All threads | 202 | 208 | 259 |

The old build grew from 260 ms to 450 as the tables of included ids filled. The new one hardly does.

**The other stages.** `block_path 100000000 800000 7`, in nanoseconds of wall time for a payment. The digest of all roots and files is unchanged.

| Stage | 0ebc288 | New | Change |
|---|---|---|---|
| Save | 508, 484, 464 | 180, 217, 139 | Storage looked up both keys of each payment again, on one thread. It now gets the indexes that the pool found on arrival, and so does the intake log. Alone, this gave 248. |
| Finalize | 229, 194, 196 | 85, 96 | All threads free the replaced state: a block changes most of its 1.6 million leaves. Without this change, 184 and 190. |
| State root | 255, 223, 243 | 205, 201, 217 | A node that is cloned for a change no longer copies its hash. |
| Execute | 245, 215, 220 | 182, 207, 199 | A balance is read with one inlined load, not by bytes. The gain is near the noise. |

The run that gave 96 had four blocks. The CPU time of a save is about its wall time here, so the 1,827 ms of the failed run may also have had a slow disk.

**The limit after a slow write.** A decrease aims at three quarters of the 1,600 ms budget, but the limit grew only after a block of at most half. So one outlier left a node at 590,721 for as long as such blocks took over 800 ms. The limit now also grows up to the size that the last block's time extrapolates to three quarters. Raising the threshold alone was rejected: a step is 1/32 of the maximum, which would take a small limit over the budget.

**Rejected.**

- *Searching for omitted payments on all threads* (53c4cfa8, removed in 83159df3). The search precedes the vote for a block under half of the limit, and the guess was 100 ms for 400,000 payments. It took 28 ms, and 22 on all threads.
- *Writing a block while it is encoded* was not built. The encoding is 60 ns of the save.

## The replay and the key tables

At 100 million accounts on four cores, with cached files, a snapshot loads in 4 s. A run of replayed blocks takes 1.26 s for 3.2 million payments, and 1.81 s for 5.6 million, because each run hashes most of the state.

- **A run** now has one payment for 12 accounts, if that exceeds 3 million. By those two points, this saves a quarter at 100 million.
- **The default interval** is at most 16 million payments, about 5 s of replay and 1.5 GB of blocks. It was 25 million at 100 million wallets and 45 million at 200. The price is in writes: snapshots take about 62 and 112 bytes for each payment at those sizes, instead of 40. States under 640 MB are unaffected.
- **The comparison of the key tables** read 7.2 GB with 3,000 fsyncs. Deferring or pacing all of it would not have helped: a catch-up by state difference ends with a snapshot, which needs durable keys. A saved stamp would be a new stored file. But a snapshot omits only keys that its writer had made durable in both tables, and its load verifies them against the state root. So they now count as durable at once, except for the last slice, and each update compares 2 million of them. A damaged second table is thus repaired within 51 minutes at 100 million accounts, not at the start. Blocks that were already stored depended on the same tables.

**Tests.** `after_one_slow_write_the_limit_returns_to_three_quarters_of_the_budget`, `known_indexes_are_not_looked_up_and_give_the_same_files`, `the_keys_of_a_loaded_snapshot_are_used_at_once_and_compared_in_steps` and `a_restart_with_200_million_accounts_replays_at_most_16_million_payments` each failed without its change. The test of the bytes that snapshots write no longer counts those that the bound forces.

## 200 million wallets

One run of `scripts/bench-large-state` at 53c4cfa8; [the manual](../docs/sync.md#restart) has its times. The script now uses two nodes, because four need 75 GB of disk. `accounts.bin` was in memory. The serving node finalized every slot, also while it served 66 MB of differences.

After the restart from a snapshot, the node was `ready` at 20.5 s. `/health`, which also waits for the backfill, answered 200 at about 27 s.

**Open.** On an empty disk, the background thread writes 14.4 GB of key tables before it stages any backfill. For those 95 s, the diagnosis wrongly said that no peer serves the missing blocks.

## The checker

It now finds a block's opening balances and submissions on all threads. Both were binary searches in gigabytes. The gain was not measured, and deriving 100 million keys still takes minutes.
