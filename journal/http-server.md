# The HTTP server: limits and request cost

## Problem

One node must answer 50,000 status queries and take 9,000 single payments a second without moving
finality, and must refuse any excess quickly and visibly.

## Decisions

- **Its own runtime of at most 4 threads.** That caps the CPU that requests take from consensus.
- **Hyper's connection API instead of `axum::serve`,** for the connection limit, the header timeout and
  a lingering close. Closing a socket with unread input resets it, so a client that is still sending an
  oversized body would not see its 413. The node discards input for up to 2 s first.
- **Connections are capped below `RLIMIT_NOFILE`.** A failed `open` in storage stops the node, so
  clients could otherwise stop it by connecting.
- **Recent ids are looked up on the request's thread;** only ids that expired over 100 slots ago, whose
  filters may not be in memory, go to a blocking thread.
- **A refused submission is looked up before it is answered.** The pool forgets included ids at their
  expiry, so a late retry of a finalized payment would get 422 `expired`, and the payer might pay twice.
  `overloaded` skips the look-up, to stay cheap; it claims nothing about the payment.
- **`/v1/status` waits up to 100 ms for the replica.** The chain publishes a tip just before the replica
  learns of it, so a client could see a height in an event and then a lower one in the status.
- **Unknown query parameters are refused.** An ignored `?recipent=` would show a merchant everybody's
  payments as its own.

## Measurements

`crates/api/benches/wrk/run.py`, against node 0 of
`slotfin devnet --nodes 2 --validators 64 --wallets 100000 --tps 3000` (`reference` profile). Every run
shared 32 cores with a load average of 80 to 230, so **none of these shows whether the targets are met.**

| Workload | Requests/s in each run | p99 in each run, ms |
|---|---|---|
| Status queries, half of them for absent ids | 24,900; 17,300 (under `perf`); 23,700; 22,400; 23,800; 28,600; 30,400; 32,200 | 11; 22; 14; 16; 15; 11; 10; 10 |
| Single payments | 7,600; 6,400; 7,200; 7,400; 8,300 | 47; 186; 58; 50; 43 |
| Batches of 1,000 | 78; 89 | 409; 177 |

In the last three status runs, `/proc/PID/task/*/schedstat` gave the API threads 10 to 11 s on a core and
14 to 19 s waiting for one. That is 33 to 40 µs of CPU for a query, so 50,000 a second would need 2 of
the 4 threads. A single payment took 52 µs on those threads. In the profile of the status queries 45% of
the samples were in the kernel, and the largest function of ours, the payment index's search, had 1.8%.
Nothing was changed after it.

## What the tools found

Schemathesis found that `u64` parameters were described as `int64`, and then that `uint64` alone implies
no maximum. A look at the dashboard during a 2:2 partition found a banner that said "0% of stake live":
without a quorum no node is live. It now gives the reachable stake.

## Further limits

Both listeners share the [limits](../docs/api.md#limits). A request's `Content-Type` is ignored, and responses have `Cache-Control: no-store`.

A wait ends as soon as its client disconnects, unless it uses HTTP/1.1 through the [proxy](../docs/operations.md#the-proxy). Closing only the sending side is a disconnect under TLS, and not without it.

| Limit | Value | When it is reached |
|---|--:|---|
| `max_connections_per_client` | 12,288 | likewise, among that client's connections; a trusted proxy is exempt. Its HTTP/1.1 requests count toward their clients: one gets at most 3/4 of all connections, and beyond 7/8 the largest gives way. |
| `send_timeout_ms` | 30,000 | a client that takes longer to read one block is disconnected; on HTTP/2 its stream is reset, or else its connection closed |
| All bodies that are arriving | 64 MiB, 48 MiB for one client; less in a small memory budget | 429, first for an unfinished body of the client that holds the most |
| Batches of statuses in progress, of all clients | the [memory for open requests](../docs/memory.md#budget): 144 bytes an id, and 640 during its look-up | 429, first for the client that holds the most |
| Response to a read with the header `Slotfin-Max-Response-Bytes`, which the proxy sets | that value | 421 without a body, also for an undeclared length; the proxy repeats the request on HTTP/1.1 |
| Such repetitions in progress, each for up to 1 s | 256, or about a fifth of the connections | the 421 waits; 429 after `send_timeout_ms` |
| Request line and headers | 64 KiB and 256 headers; in HTTP/2 16 KiB, or 64 KiB from a trusted proxy | 431, unless the rest arrives in the same read. Like invalid HTTP syntax (400), it has no JSON body. |
