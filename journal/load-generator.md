# The load generator

The generator must offer 90,000 tx/s beside the nodes that it measures, and time every payment, without becoming the bottleneck or flattering the result. All timings here come from a 32-core machine that builds and simulations shared, so they are only indicative.

## When a payment is final

A `wait_ms` request for each payment would hold about 360,000 connections at 90,000 tx/s (4 s each, by arithmetic). A full event stream from each node would parse every block once for each node. Neither was built.

Instead, one event stream for each node, filtered by a key that nobody pays, gives the time at which that node reports each block, and each block's list is read once. About 20 real long polls a second and four real recipient streams check the shortcut. Their delay after the timing event on the same node:

| Run | Long polls: count, p50, p99 | Recipient streams: count, p50, p99 |
|---|--:|--:|
| `quick/crash.toml` | 789, 0 ms, 1 ms | 96, 0 ms, 13 ms |
| `customer.toml`, load average 149 | 3,808, 0 ms, 18 ms | 216, 0 ms, 34 ms |

"Until a healthy node other than the entry node reports it" could mean the earliest of 15 nodes. No merchant sees that, so the id picks one healthy node.

## Sending

Threads sign 500 ms ahead into one timer queue, which also holds the retries. Every 5 ms, what is due leaves as one batch for each node. With a task for each retrying batch, a minute without a quorum would leave about 180,000 tiny requests cycling; the shared queue merges them.

Against one node (`test` profile, 2 million wallets, 16 s), the generator offered 90,000 tx/s and 3,000 status queries a second, and handled 994,656 refusals, on 2.8 cores and 273 MiB. Its own delay was 5 ms at p50, 14 ms at p99 and 44 ms at most. That delay counts toward the latency.

A retry goes to a node whose last status was `ready`, as behind a load balancer. The first attempt ignores health, so a paused entry node costs its clients the full second.

## What failed

- **One signing thread for 9,000 tx/s** is enough on paper. At a load average of 146 it fell 35 s behind. There is now one for each 2,000 tx/s, up to 8, and the summary says when the generator was late.
- **One async runtime for sending and observing.** In a starved `overload.toml` run the observer saw as few as 0 of 8 nodes answer, the listing stayed at height 9 for over 80 s while the nodes passed height 26, and the process reached 1.1 GiB. Sending now has its own runtime and connections, block timeouts grow, there are 8 signing threads instead of 16, and signing waits when the queue is full. In the next starved run all 8 nodes answered at every progress line. These changes were not measured apart.
- **Waiting for unanswered payments.** An invalid payment whose request was cut by a kill might have taken effect, so the drain waited 60 s for its expiry. Only acknowledged payments are promised a terminal status, and only they are awaited.

The generator was still 28 s late in that second `overload.toml` run, where it got under 2 cores for most of the burst. Its figures at 8 nodes need a quiet machine.

## Several machines

At 512 nodes, one client with four threads sent 11 diagnostic requests a second to each node, listed all ready nodes in every 5 ms tick, and ended with 900 status requests for each node. Once acknowledgements passed its timeout, retries saturated it for good.

| Cost | Now |
|---|---|
| Statuses, metrics and slots | Each host samples its own nodes, still every 100 ms. Sampling less often from the client would have weakened the lag check. The client reads at most 1,000 statuses a second, only to choose nodes. |
| Ready nodes | Listed again only after a change. |
| Final statuses | One batch request for each node, and one single request for each id. |
| Sending | Generators take every n-th tick. Dividing by node would make each draw the whole workload. |

One event stream and the final reads of the chain and of 100 balances remain for each node. Each generator could track its own payments, but would then parse every block. Instead the client copies their submissions every 50 ms and lists the chain once, four blocks at a time.

A latency now starts on one machine and ends on another. The client's clock was up to 70 ms from that of host 0, so all adopt that one, to half of a round trip of 1 to 3 ms.

## Retries and changes

The first attempt goes to the drawn entry node, even if it is down. After a refusal, a 504, an error or 1 s without an answer, the client tries another node whose last status was `ready`. Three attempts are immediate; later ones back off from 250 ms to 4 s until the payment expires. An acknowledged payment is never sent again. Where the offered rate exceeds `--capacity-tps` (50,000), there are only the three attempts.

Only `at_s` is required. Changes run in order. The load generator submits the approved change at `at_s`, and the accepted one once every joining and rotating node is ready, or 10 slots after over two thirds of the new stake are. It then stops sending to the leaving nodes, and spreads the load over the new set once that has finalized. A leaving node stops 2 slots after its status says that it may. A change that has not taken effect 11 slots after the load fails the run.

The checks follow each epoch's set. On processes, a share in a fault's `target` refers to the set after all changes with an earlier `at_s`. `slotfin load` ignores changes. `scenarios/fleet/grow.toml` grows from 16 machines to 64, and then retires the first 16.

In the simulator, a node that exits for lack of the active version is down until its next `switch_build`. On real processes that exit fails the run.

After the load, the run waits until every payment is decided and every node has had time to recover. It then reads every node's chain, up to 900 payment statuses and the 100 busiest balances from every node, and up to 100,000 other balances from one node each.

## The present jobs, followers and changes

A *transaction job* is a split, a payroll, a spend by several sets of signers, a rotation, a freeze, a seizure, a mint or a burn. Jobs need `protocol_version` 6, and the last four need `set_roles`. They race, so any refusal is allowed, and they are left out of the latencies. They use [allowances](../docs/memory.md#state-limits), so long runs need few `wallets`.

With `[[follower]]` entries, the merchants of `clients = "wallets"` wait only at followers. These run on one machine only, and are no target of faults. A block that differs or never arrives fails the run.

A joining node has the mean number of validators of genesis by default, each with the mean stake. With `expect_refused`, no node joins, and the run fails unless the change is refused. A change that has not taken effect 11 slots after the load fails the run.

Several generators run like this:

```sh
# On generator $G (0, 1), with the client's --clients and --capacity-tps:
slotfin scenario generator run.toml --hosts a,b,c --start-time-ms $T --generators x,y --generator-index $G --dir work

# On the client:
slotfin scenario run run.toml --hosts a,b,c --start-time-ms $T --generators x,y --out out
```
