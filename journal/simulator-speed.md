# Simulating 1,000 nodes cheaply

## Problem

One run of 1,000 nodes for 96 s took 36 core-minutes, and much of it on one thread: every transmission
passed through one event queue. Work on the stall after a cut needs dozens of such runs.

## Shards

Nodes are independent within a millisecond, because no packet arrives in the millisecond in which it
left. Hosts already ran in parallel. Now the uplinks, the links and the queues of arrivals do too, in
shards of adjacent nodes that exchange mailboxes between the steps.

| Option | Result |
|---|---|
| A parallel path beside the serial one, taken when no fault draws random numbers and the set never changes | The prototype. With shared plans and huge pages, it ran 1.7 times faster on six shared cores. It had the link model twice, and large runs with loss stayed serial. |
| One path, with a random stream for each shard | Chosen. The shard size depends on the node count alone, so results do not depend on the threads. Below 128 nodes there is one shard, with the old random stream. |

Reports were byte-identical to those of 353a9c9 for 200 random seeds, half of them with changes, and
for 200 nodes with a cut. Only runs of 128 nodes or more with injected jitter or loss draw other numbers.

All nodes of a run derive the same plan from the same roster. A cache of the process now shares that search.

A warning: each millisecond has three barriers. On an overloaded machine a preempted thread holds up all
others, so the test of 200 nodes uses one thread.

## Weighted nodes

What stalls a large network is the CPU time of its all-to-all packets and of its batches. Both can be charged
without being simulated: with `--node-weight 5`, each direct control packet costs five times as much, and
the batch rate, the payment scale and the timeouts are those of five times the nodes.

| Two cores, 4,096 validators, five regions, 30% of stake cut off at 9,000 tx/s | Healthy finality | p99 | Lag | CPU time |
|---|--:|--:|--:|--:|
| 1,000 nodes | 3.17 s | 26.6 s | 7 | 36 min |
| 200 nodes of weight 5, prototype | 3.09 s | 22.9 s | 6 | 3 min |
| 200 nodes of weight 5, a run of 28 s | | 21.2 s | 6 | 100 s |
| 100 nodes of weight 10, the same run | | no result | 19 | 100 s |
| 50 nodes of weight 20 | never ready | | | |

These are single runs. The prototype chose the weighted packets by the first byte of their body, and read
its weight from a global. The option goes by topic alone, so that it survives new messages, and passes
the weight in `Timing`.

A run of 20 s with the cut at 1.1 s instead of 5.1 s keeps lag 2, so the stall needs the backlog of a loaded slot or a
particular timing.

We had hoped for a cheaper test from fewer, heavier nodes, and that failed. The likely cause is that
nodes with a duty are probed at a fixed rate, which the weight multiplies although it would not grow.

## A double charge

The batches that sampling leaves out are charged as a steady load. The load of relayed batches, 0.19
cores at that peak, went to each thread of their queue instead of being divided among them. It is
now divided. This changes runs of more than 32 nodes with sampled payments. The stall remains.

## What a weight scales

| Follows the weighted number of nodes | Follows the simulated number |
|---|---|
| The CPU time of direct control packets, of announcements and of signed reports; that of digests, by its square root | Their bytes on links |
| The CPU time of batches, and the default payment scale | Plans, relay trees, and the validators of each node |
| The probe period, the timeouts that grow with the network, and whether it uses digests | The CPU time of proofs and votes |
