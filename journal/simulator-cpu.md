# CPU time in the simulator

## Problem

The simulator gave each worker queue cores of its own, and everything else took no time. For
`validators-65536` it predicted a p99 of 7.35 s, and 256 real nodes had 10.86 s. Their machines were half
idle, yet a node's threads waited 1.3 s each second for a core: all work of a slot comes at once.

## The model

Each thread is a FIFO queue of timed work. Runnable threads get weighted max-min shares of the node's cores,
so the rates change only when a thread starts or runs empty, and the model needs no time slices. A packet
passes a kernel thread, a transport thread and its state machine's thread. The costs per packet and per KiB
come from profiles by thread of two runs of 6266c6c: `validators-65536` and `nodes-512`. Those machines
carry their traffic through tunnels, so the kernel's part is higher than on a plain network.

Sampling hides most payment traffic: at 1,000 nodes one simulated payment stands for 2,250.

| Option | Verdict |
|---|---|
| Multiply the cost of each sampled batch by the scale | Right for signatures, wrong for packets: batches fill up, so their count does not follow the load. |
| Draw the missing batches, and charge them every 4 ms | The first experiment. It needs a table for the whole run, and wakes idle nodes. |
| A steady demand on the threads, from the expected number of batches | Chosen. It adds no event, and still builds a backlog when the cores do not suffice. |

## Wrong first

- One transport thread for all traffic classes made control packets wait behind a flood's megabytes. Real
  connections interleave, so each class has modelled threads of its own.
- Signatures were charged on arrival, also for batches that the fair queue then drops.
- The usable share of 85% also applied to a node with one core, so a lone signer took 2.8 s for 2.4 s of work.
- Work was timed when it was queued. The signer was then charged twice for a vote whose preparation had not
  ended. Work is now timed when it starts.

## Error

Against the real runs of commit ed27ad2 on separate machines, simulated with the same consensus code. Only the
last row took part in the fit. Latency is from submission to finality, in seconds.

| Scenario | Cores | p50 real | simulated | p99 real | simulated | Cores used, real | simulated |
|---|--:|--:|--:|--:|--:|--:|--:|
| `customer` | 2 | 3.80 | 3.80 | 5.85 | 5.84 | 0.85 | 0.84 |
| `third-down` | 2 | 4.02 | 4.11 | 6.25 | 6.33 | | 0.72 |
| `regions` | 2 | 4.27 | 4.34 | 6.32 | 6.42 | | 0.85 |
| `regions-64` | 2 | 4.80 | 4.68 | 6.88 | 6.73 | 0.90 | 0.67 |
| `validators-16384` | 2 | 5.11 | 5.26 | 7.24 | 7.49 | 1.05 | 1.12 |
| `capacity` | 4 | 4.57 | 5.01 | 6.75 | 7.32 | 1.94 | 1.54 |
| `byzantine-flood` | 2 | 5.01 | **fails** | 8.29 | **fails** | | |
| `validators-65536`, its first 40 s | 4 | 7.04 | 6.04 | 10.86 | 8.03 | 1.34 | 1.40 |

The last row's median time to finality is 3,868 ms against 4,341. Its real p99 came from a cliff for late
confirm rounds, which this shorter run without a burst did not reach. The flood failed while the simulator's
payment path still verified every queued batch at once, whatever its threads' backlog. With the pool as a
state machine it passes, but is still too slow: a p99 of 8.2 s, against 5.9 s on real processes.

Two later runs, with other plans and with relays, took no part in the fit. Their median times to finality:

| Scenario | Real, ms | Simulated, ms | Error |
|---|--:|--:|--:|
| `validators-65536` | 3,304 | 3,202 | -3% |
| `nodes-512` | 2,910 | 2,671 | -8% |

A random seed takes 0.55 core-seconds instead of 0.4.

With a cut on 512 nodes, the simulated p99 was 8.1 s against 10.8 s.

`--trace=slotfin_simulator::accounting=info` prints only each slot's stages, packets and CPU time.

## Large networks

At 3,000 tx/s, 1,000 real nodes of f70de08 spent more than 200 simulated ones with a weight of 5:

| CPU ms of a node in a slot, without proofs | Real | Simulated |
|---|--:|--:|
| Transport, kernel and tunnel | 1,410 | about 760 |
| Pool, batches and chain | 820 | about 790 |
| Replica | 210 | 110 |
| Total | 2,440 | 1,660 |

The real figure includes the scenario's host. Above 131 hosts, all these costs now have a factor of 1.4. Both tests of large networks pass unchanged; `stall-200-nodes` has lag 2 and a p99 of 8.7 s.
Only the total matches: the pool is now overcharged, and packets are still undercharged by a quarter. Figures of large networks in other entries predate the factor.
The simulator also lacks the real machines' pauses, which make [the slowest hosts](late-control-traffic.md#a-leafs-slowest-host) late.

## The other models

| Part | Model |
|---|---|
| Links | Ordered streams with 1 ms of delay plus the site's. Loss causes retransmission delays, until the node's own rule selects [coded datagrams](../docs/network.md#lossy-paths). Their repair bytes load the uplink, and UDP is never blocked. |
| Upload | Each node runs the [upload scheduler](../docs/network.md#upload). Its sockets share the link equally, behind a queue of 50 ms. |
| Connections | Closed 2 to 6 s into a partition or a pause, which drops their packets; reopened within 1 s and four round trips. A paused node reads what arrived until then. |
| Disks | An fsync takes 1 to 5 ms, and up to 50 ms in 1% of cases. Half of all kills are power losses that interrupt queued writes and drop or tear unsynced ones. |
| Processes | The node's [start-up sequence](../docs/architecture.md#core-and-drivers) and boot id guard. A rollback without `detected` restores the audit log too. |

## The present model, and what it omits

| Part | Model |
|---|---|
| Signatures | Checksums. A changed message or a claimed non-signer fails verification. |
| CPU | A node's threads share its cores by priority. Proofs cost what the profile says; packets, signatures and block execution have fitted costs. |
| Links | Ordered streams with delay and loss, behind the node's real [upload scheduler](../docs/network.md#upload). A partition or a pause closes connections after 2 to 6 s. |
| Disks | An fsync takes 1 to 5 ms, and rarely up to 50. Half of all kills are power losses that drop or tear unsynced writes. |
| Payments | A sample of the load, over at most 1,024 wallets. Blocks shrink by the same scale, which the report states; links carry the full size. |

| Part | Absent |
|---|---|
| CPU | HTTP, timers, and other programs on the machine. The fitted packet costs are those of tunnelled links, and too high for loopback. |
| Threads | Races inside a node, and the priorities between a thread's input channels. Each input is handled completely before the next. |
| Transport | TLS, framing and receive quotas; TCP congestion control and download limits; forged origin signatures |
| Processes | More than two with one identity; observers other than joining and leaving nodes; a node learning its index |
| State | Its size, and with it the duration of start-up and state sync; memory use; the background scrub |
| Clients | The HTTP server with its limits and its refusals on a stale node; receipts and event streams; delay on the clients' links |

The weight scales the CPU time of control packets and batches, and the timeouts. It does not scale
the bytes on links, the plans or the proofs. It needs more than 32 nodes, and higher weights are
[too pessimistic](simulator-speed.md#weighted-nodes). Confirm a result on the full network.

The [history checks](../docs/scenarios.md#checks) apply. In addition, no node may exit by itself or lose its
finalized block in a restart, no kill may set the `data_loss` flag, and each node must have its whole
history at the end. No operator accepts a checkpoint, so a run in which over a third of stake has
that flag ends in a halt, and need not complete its payments, changes and histories.
