# One scenario file on separate machines

## Problem

Only the single-machine runner injected a file's faults. On separate machines, `slotfin load` ignored the faults, sites and caps, and the audit logs had to be copied by hand. The fleet runs therefore omitted check 5, and the first one-hour run had other faults than `soak.toml`.

## Options

The options that lost were reasoned about, not built.

| Question | Options | Choice |
|---|---|---|
| Who starts a fault? | The client tells an agent; each host follows the file by its clock | The clock. An agent that kills processes and removes directories on request would need authentication. The cost is a time 0 chosen in advance, and clocks within 250 ms. |
| Who are the `aggregators:`? | Each host asks a node; one host asks and the others fetch its answer; each host runs the planner | The planner, on the roster that the scheduled faults imply. Two hosts that ask across a change of the tree could pause over a third of stake together. A fetched answer is a command by another name. |
| When does a host stop? | After its results are fetched; at a fixed time | A fixed time, so that no request changes a host. The longest drain is 92 s, hence the default of 120 s. |
| What if that time cuts the drain short? | Check what was seen; fail | Fail. The limit of 10 slots for a restart cannot be exceeded in a shorter observation, so an early stop would weaken check 4. |
| Whose fault times count? | The planned ones; the hosts' actual ones | From the first start to the last end among the hosts that apply the fault. Restoring a large directory delays a rollback's end. |

The client samples no node until every host has described this run. In [an earlier run](fault-runs.md) it had recorded the heights of the previous network.

## Measurements

All are from one 32-core machine over loopback, in the `test` profile, with builds running beside them. They show that the mechanism works, and say nothing about real links. Hosts started 25 s before time 0.

| Run (one each) | Ready after the start, s | Results collected after the load, s | Verdict |
|---|--:|--:|---|
| `quick/crash`, `disks` and `partition`, 4 hosts each | 6.5 to 6.8 | 9.0 | passed |
| `quick/degraded`, 4 hosts | 6.7 | 15.1 | passed |
| `quick/byzantine`, 4 hosts | 6.8 | 17.1 | passed |
| 16 hosts, 4,096 validators, 5,000 wallets, a kill of `aggregators:0.33` | 11.6 | 13.8 | passed |
| 64 hosts in 5 sites, 256 validators, a kill of `aggregators:0.2` | 12.3 | 16.2 | passed |

In the last two runs all hosts chose the same nodes. One second before the fault, node 0's tree began with 15, 13, 11, 9 and 7 in the first, which was exactly the target. In the second it had five provers, all in the target.

Deriving 2 million wallets and 4,096 validator keys took 19 s of CPU time, and 65,536 validator keys took 25 s. Each host repeats that for each run; a cache was not built.

## An hour of records

Synthetic records of the size of `soak.toml` had 11.07 million payments among 2 million wallets, as many status answers, and 576,000 node statuses. `slotfin check --skip-audit` took 61 s (69 s of CPU time) and 1,955 MiB, in one run. It needed no change.

The report's `drift` had only medians over periods and samples, which hide a slower recovery and a single node that grows. It now also has each quarter's percentiles over all payments, the maxima, and the data directories.

Each quarter of `soak.toml` has the same five faults with the same durations and shares. They start 0.7 s later in each quarter, so they meet other phases of the slot, and `stake:` and `proposers:` can select other nodes.

## Overload in the test suite

The docs said that `quick/overload.toml` needs a release build. In the `test` profile on two cores it passed all six runs that were left to finish, five of them timed at about 102 s. Two earlier runs were stopped after 85 s while still draining, and gave no verdict. The one report that was read had 901 expired payments of 956,620, with the generator 25 s late at p99. Three release runs had none. The test therefore requires the five checks, and not the inclusion of every payment.

## Flags and routes of a host

| Flag | Where | Meaning |
|---|---|---|
| `--start-time-ms` | all | A node that is not ready by then fails the run; the load starts if over two thirds of the nodes are. A host needs about 10 s of CPU time for each million wallets and 1.3 s for each 1,000 validators, and its nodes then need a few slots. Nodes start at most 10 minutes early |
| `--base-port` (10000) | all | The first of consecutive ports below 16,384: one for each host, then each node's API, then each node's peer port, then one for each generator |
| `--seed`, `--profile` | all | As on one machine |
| `--linger-s` (120) | hosts | The time from the load's end until the host stops. The run fails unless the wait after the load ends 10 s earlier. That wait is at least 8 s, and 20 s after the last fault, so 35 is enough for a run without a backlog |
| `--set`, `--keep-data` | hosts | As on one machine, but a host does not learn the verdict: without `--keep-data` it removes the data of a failed run too |
| `--listen-ip` (`0.0.0.0`) | hosts | The address of the nodes and of the results |

The client refuses hosts whose file or shared flags differ. Targets depend only on the file, the flags and time 0. `aggregators:` thus uses the tree that the planner derives from the scheduled faults; the nodes' tree can differ if their measured speeds do.

A host accepts no commands. It answers these unauthenticated `GET` routes, and a missing answer fails the run:

| Route | Answer |
|---|---|
| `/v1/host` | its clock, its arguments, and the targets and times of the faults |
| `/v1/results` | the actual times of the faults, the sizes of the data directories, and unexpected exits |
| `/v1/audit/<i>` | the audit log of its node `i` |
| `/v1/records/<file>/<offset>` | its nodes' statuses, metrics and slots |

The records in `out/records` are versioned, and take about 180 bytes for each payment and 57 for each status query. For `soak.toml` that is 2.5 GiB, and `slotfin check` needs about 2 GiB of memory.
