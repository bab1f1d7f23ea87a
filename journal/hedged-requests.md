# Hedged requests, and what a merchant sees

The headline latency came from batches, and from a merchant who always sat at a healthy node. A real merchant's node may be paused or cut off, which gives no error, and the clients left such a node only after three slots.

## When to ask a second node

| Option | Verdict |
|---|---|
| Always wait at two nodes | Doubles every node's waits, and with a third of the nodes down one merchant in nine still has two bad ones. Not built. |
| A shorter stall timeout | A healthy wait takes 1.4 to 5.4 s, depending on its start within the slot, so a fixed timeout is either early or 4 s late. Not built. |
| Keep the first wait, and from a fixed point of the next slot poll the other nodes in turn | Chosen. |

The point was first the middle of the slot. On nodes with two cores, finality came at 1.87 s at the median and 2.41 s at most, so all waits of such a block would hedge at once, when the nodes are busiest. It is now five eighths. A network that finalizes later than that pays one extra request for each wait every 250 ms, at growing intervals.

A wait that starts late would lose up to 6.5 s by its own start time, so the deadline also follows from the id's expiry slot.

`slotfin status --wait`, with the first of four loopback nodes paused during the wait. Seconds after a wait at a healthy node, in three runs:

| 6266c6c | Hedged |
|---|---|
| 12.2, 15.7, 15.2 | 1.6, 1.7, 1.5 |

## The measure

With `clients = "wallets"`, each payment has its own connection and its own merchant. A merchant that kept its client would learn to avoid a bad node, and flatter the result, so each starts at a random one.

The first run had an HTTP/1.1 connection for each wait, on two generators of four cores. It collapsed, and the report said that the generator had fallen behind: one machine used 2.3 cores for 1,500 payments a second, and processes reached their 20,000 open files. Merchants now share HTTP/2 connections, as behind a proxy. We expected that to save CPU time too. On loopback it did not (550 µs for a payment before and 630 after, one run each on a busy machine); more cores did the rest.

One run each, with `reference`, two nodes on each of eight VMs, and four generators of seven cores. Traffic went through tunnels that use the VMs' cores. Every check passed, and no wait failed.

| Code | Cores a node | File | Clients | p99, ms | p99.9 | Maximum |
|---|--:|---|---|--:|--:|--:|
| f0e44e4 with the change of babeeb4 | 3 | `customer.toml` | batches | 5,430 | 5,587 | 5,915 |
| | | | wallets | 5,659 | 5,819 | 5,987 |
| | | `third-down.toml` | wallets | 6,146 | 6,371 | 6,545 |
| | | `entry-node-faults.toml` | wallets | 6,231 | 6,541 | 11,719 |
| | | `long-pause.toml` | wallets | 6,698 | 7,671 | 8,269 |
| 68b3239 | 4 | `customer.toml` | batches | 5,350 | 5,463 | 5,570 |
| | | | wallets | 5,474 | 5,734 | 5,949 |

Wallets cost 229 ms in the first pair, against a target of 200, and 124 ms in the second. Code and cores changed together. In every run the merchants' p99 was within 21 ms of that of healthy nodes' streams, so the cost is the load on the nodes, not the failover.
