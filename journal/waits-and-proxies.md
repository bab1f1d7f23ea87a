# Waits, proxies and abuse

## Problem

The published latency came from batches on a few connections. Real wallets send one payment each through a
proxy, and each merchant holds a wait. At `6266c6c`:

| Case | Result | Cause |
|---|---|---|
| A wait for each of 3,000 payments a second, through a proxy | 12% failed | each wait held a connection of 32 KiB, and the proxy was one client |
| 16,600 waits, abandoned within 2 s | 429 for 120 s on every route, `/health/live` too | a closed socket looks like a half-closed one |
| 12,000 waits for invented ids | p99 rose by 1.5 s | each block woke every wait, which searched 130 blocks for each id |
| Bodies of 0x7F bytes | 45 ms for each MB | a `serde` error escapes the whole string that it quotes |
| Single requests | 250 µs a payment; answers up to 0.8 s after finality | one connection, one write and one index search for each wait |

At 9,000 payments a second a block ends 36,000 waits at once. To answer them in 300 ms on four cores, of
which the steady load takes two, an answer may cost about 15 µs. Most of that is cache misses, because a
wait's memory has been cold for seconds.

## Decisions

**An ordered index of awaited ids.** An id starts with its expiry slot, so one B-tree serves both the match
against a block and expiry. The block supplies the answer, so a woken wait reads no file. A generation
counter closes the race between a wait's first look-up and its registration.

**One byte to tell a close from a half-close.** Half-closing clients must get their answer. Ending their
waits early would break that, and evicting only at the limit would leave abandoned waits holding memory for
120 s. At the end of input the node sends the `H` of the coming response. A closed socket replies with a reset.

**HTTP/2 and Caddy.** Debian 12's nginx cannot multiplex requests to an upstream. A request on HTTP/2 counts
4.4 KiB, so 50,000 waits take 220 MB and 210 connections. The memory is the part that connections leave
unused; a fixed part for each would have halved both. Unread responses count too, because one connection
can leave 256 of them unread.

**The largest client gives way.** A fixed share for each client fails with two attackers, or else limits
a merchant with many waits while memory is free. One quota type serves requests, awaited ids and event streams.

**Excess connections get one request.** They used to get a prepared 429. Now they are parsed, so that health
and metrics are answered. A new one replaces the oldest of 128, so silent connections cannot hold them all.
A second port was not built: existing probes would have stayed exposed.

**Special bytes are counted before parsing.** Shortening the quotation in each type's visitor misses the next
field that somebody adds, and 1,000 short bad strings cost as much as one long one. Large bodies also count
toward the one request rate limiter before they are read.

## Answering a block's waits

Four nodes with 1,024 validators. The measured one has a 4-core virtual machine, whose tunnels take another
0.6 cores. Four Caddy processes each carry 2,250 payments a second. Times are from finality at the node to
the merchant, as ranges over the proxies that were read; one run each unless stated.

| Design | Cores for proxies and clients | p50, ms | p99, ms |
|---|--:|--:|--:|
| One index, woken from one thread (`e3ec348`) | 16 | 591 to 602 | 1,279 to 1,437 |
| An index for each worker, groups of 128, no router futures during a wait; also persistent merchants and `GOGC=400` | 16 | 292 to 295 | 582 to 744 |
| Leases released without a lock, and least-connections assignment; five runs | 32 | 206 to 292 | 468 to 1,024 |
| Groups of 1,024 | 32 | 156 to 187 | 424 to 1,278 |
| One group | 32 | 156 to 188 | 303 to 353 |
| New requests wait for the answers; one group | 32 | 154 to 179 | 324 to 835 |
| The same with groups of 1,024 | 32 | 122 to 158 | 268 to 898 |
| The same with groups of 128 (**chosen**) | 32 | 106 to 149 | 267 to 933 |
| The same with the rewritten payment pool; two runs | 32 | 98 to 174 | 238 to 810 |

Holding back new requests delays their acknowledgement by up to 0.2 s once a slot. It does not delay their
finality, because the next block is two seconds away.

On one idle 32-core machine, alternating, with `scripts/bench-wallets 36`. The later commit also has the new pool.

| | `e3ec348` | `23527e4` |
|---|---|---|
| p99 at each of four proxies, ms | 617, 621, 758, 803 | 178, 189, 262, 344 |
| | 509, 509, 524, 552 | 295, 300, 363, 402 |
| | 514, 519, 531, 535 | 202, 210, 284, 322 |
| Acknowledgement p99, ms | 383 to 548 | 119 to 178 |
| Median finality against batches, ms | +38, +13, -6 | +17, +10, +31 |

## Abuse

All four abuses ran for 30 minutes against the same 4-core node, at `0352c8c`. The three API abuses each
came from one address at a time, and the dust from 256.

| | Result |
|---|---|
| 3,000 payments a second | 5,397,699 of 5,397,699 finalized; p99 5.89 s, slowest 6.56 s |
| 10 a second to new accounts | 17,800 of 17,800; p99 5.84 and 5.91 s at the two proxies |
| `/health` and `/health/live` | all answered; p99 0.22 s from the wallets' machine, and slowest 2.2 s from the abusers' |
| The node | 1.8 cores, 892 MiB; finality at 1.54 s in the median slot, 2.35 s in the slowest |
| Abandoned waits, malformed bodies | 1.28 million, and 139,184 of 1 MB |
| 12,000 waits for 120 invented ids | held to the memory that others left; 3.5 million retries got 429 |
| 0.1% of the money | funded 10,000 wallets in 3.2 s, which then created 514 of 18 million accounts |
| Dust between those wallets | 8.9 of 18 million admitted |

Each abuse then ran alone for 45 s on the same chain. The p99 was 5.55 to 5.59 s under the API abuses, without
a failure, and 5.63 to 5.70 s under dust. There the same money, now above its allowance, funded 3,448 more
wallets, and **1 of 425 honest payments to new accounts was refused for 30 s**. Its sender was not recorded.
An average wallet's allowance is about five accounts, and the busiest had created about 13, so it probably
depended on the shared reserve that the flooder had just taken.

## Wrong guesses

- **Serving other requests between groups keeps everything responsive.** New requests then took most of a
  worker's time, and the answers trickled out. Even acknowledgements were no faster.
- **The quota's lock was the limit.** Workers were idle for part of each burst, which looked like a convoy.
  Removing the lock from the release, together with twice the proxy cores, showed no gain at p99.
- **BBR paced idle connections.** Their pacing rates were 3 to 21 Gbit/s.
- **HAProxy would remove the proxy's share.** It used half of Caddy's CPU and 74 MB against 1.9 GB, but its p99
  was 1.4 s against 0.7 s in one run. The cause was not traced.
- **The remaining tail is Go's collector.** It strikes one proxy at a time, so the node is an unlikely cause.
  But `GOGC=2000` did not remove it. It is unexplained.
- **A connection is HTTP/2 from its first request.** A burst of frames before that counted as a large HTTP/1.1
  head, and could close the connection. An intermittent test failure showed it.

## The proxy as built

`deploy/Caddyfile` forwards single
payments, balances, waits for receipts and the statuses of up to 14 ids over shared HTTP/2 connections, so that those waits hold no
connection of the node. Any other request, such as an event stream, holds one while it lasts. The file is written for Caddy 2.6,
which cannot tell an HTTP/1.1 client's disconnect from a half-close. Such a client's abandoned wait therefore lasts until its answer,
and its stream until the next events.
