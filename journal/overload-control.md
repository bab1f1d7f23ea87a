# Overload control: refusing payments before finality stalls

With about one core for each node, overload.toml stalled finality for 30 s, and capacity.toml reached
lag 11 with 481,003 expired payments. Block size and admission were fixed by `max_block_payments`,
whatever a node could process. A late block also made each backup proposer build a full one, which
every node executed, hashed and wrote.

More than four such blocks exceed the cap on forks. The chain can then evict the replica's new head
before `SetHead` arrives, which would explain the log line `cannot build a block`. That cause comes
from reading the code; the failed runs were not traced.

## Changes

Commit 54d1e39 made these together, so only the last has a gain of its own below.

- The block limit follows the measured time to execute and save a block, and the finality lag.
- Late blocks are smaller, and only a slot's first block is hashed and written ahead of its lock.
- Submissions yield to peers' batches, and are refused after 250 ms in a long queue.
- Consensus threads have a lower niceness than the others.
- Peers' batches wait up to 30 ms in mid-slot, and share one signature check.

## Method

Runs use `scripts/profile-scenario FILE --edit duration_s=N [tps=R] [--cpus LIST]` and the
`reference` profile. They are much shorter than the scenario files. The load generator shares the
nodes' cores. Latencies are those of admitted payments and include the client's retries.

- **A:** a 32-core AMD EPYC virtual machine with nothing else running, family 25, **without AVX-512
  IFMA**. Receiving a payment cost about 40 µs there, against a roofline of 4.9 µs for a batched
  signature with IFMA.
- **B:** a 32-core AMD EPYC virtual machine with IFMA, at a load average of 60 to 85. Indicative only.

## Two cores

quick/overload.toml (40,000 tx/s) on two cores of B. "Before" is a build from just before the change.

| | Before | After, with an 800 ms budget |
|---|---|---|
| Checker | failed liveness in all three | passed in all three |
| Clock lag | 4, 5, 4 | 1, 2, 1 |
| Peak memory, MiB | 654, 659, 451 | 201, 234, 226 |
| Expired payments | 0, 0, 0 | **10,118, 8,357, 4,289** |

Clients retry until the expiry slot, so some payments were admitted too late. 28a5b6f refuses those
under a backlog. On two cores of A (`--capacity-tps 1000`) it passed three times with lag 2, 2 and 1,
but 405, 2,917 and 546 payments still expired: the starved generator sent them about 60 s late.

On eight cores of A, capacity.toml (24 s, `--capacity-tps 1000`) had clock lag 3 and no expired
payment in two runs. One passed. The other, run beside four other networks, **failed a liveness
check**, whose message was not kept.

## CPU at the customer's load

customer.toml, 32 s at 3,000 tx/s, on 22 cores of A while overload runs used the other ten:

| | a9eb3b8 | 54d1e39 |
|---|---|---|
| Cores for each node | 0.955, 0.944, 0.945 | 0.819, 0.809, 0.784 |
| Of these, peers' batches | 0.278, 0.273, 0.274 | 0.166, 0.162, 0.152 |
| p99, ms | 6,883, 6,702, 6,695 | 6,449, 6,490, 6,356 |

The rest is proving (0.29), proof verification (0.11), network (0.10), HTTP (0.04), signing (0.03)
and submissions (0.03). Alone on all of A, one run of 28 s used 0.871 cores, with a p99 of 5,886 ms.

## Capacity: the targets are not met on A

capacity.toml on all of A, for 32 to 40 s:

| Commit | Offered tx/s | Refused attempts | Never admitted | p99, s | Clock lag | Peak MiB |
|---|--:|--:|--:|--:|--:|--:|
| 81acc45 (800 ms budget) | 50,000 | 8,795,835 | 2 | 45.5 | 1 | 560 |
| 81acc45 | 90,000 | 5,341,396 | 1,411,911 | 17.1 | 2 | 833 |
| 28a5b6f (1,600 ms) | 35,000 | 0 | 0 | 6.7 | 1 | 427 |
| 28a5b6f | 50,000 | 7,546,626 | 8 | 40.5 | 2 | 724 |
| 28a5b6f | 50,000 | 122,079 | 0 | 9.5 | 2 | 605 |
| 28a5b6f | 50,000 | 151,863 | 0 | 12.1 | 3 | 730 |
| 28a5b6f | 90,000 | 5,675,912 | 1,604,153 | 22.6 | 3 | 969 |

All passed the checker, and nothing expired. One run of a9eb3b8 at 50,000 tx/s was stopped unfinished
after 95 s, so there is no figure from before the change. At 90,000 tx/s the finalized rate was 46,045
and 40,382, below the 49,748 at 50,000.

The first budget, 800 ms, was a wrong guess: it held the limit near 110,000 while blocks were
finalized in their slot. The larger one did worse in its one run at 90,000 tx/s. One slow block still
costs much: in the 40.5 s run the first took 1,908 ms, the limit fell to 119,905, and retries kept the
backlog full. A first-ranked proposer that starts 300 ms late also halves its block.

At 50,000 tx/s the threads that verify payments take about 19 of the 32 cores, so the ceiling of A
lies between 35,000 and 50,000 tx/s. The default `max_block_payments` caps any machine at 65,536.
An idle machine with IFMA was not measured.

## Wallets, restart and pause

One run each, on A:

| Case | Result |
|---|---|
| 20 million wallets, 28 s at 3,000 tx/s | p99 6,030 ms and 1,214 MiB (28a5b6f), against 5,886 ms and 209 MiB at 2 million (81acc45) |
| 60 s pause, 8 nodes at 9,000 tx/s (81acc45) | first vote 575 ms after it |
| Kill 101 s into that run, 2 million wallets | first vote after 6.1 s, ready after 8.3 s |

At first the nodes refused to start with 20 million wallets: their balances of 10^12 overflowed a
`u64`. The opening balance is now lower in such a devnet.
