# Acknowledgement latency of single payments

One node must acknowledge 9,000 single POSTs a second within 25 ms at p99. wrk showed 26 to 30 ms on a
three-node devnet and 44 to 63 ms on the full-size one. The acknowledgement p99 of customer.toml had
also risen from 30 to 85 ms.

**The target is now met on three nodes, and in 9 of 11 runs at full size on separate machines. It is missed
when all 16 nodes share one machine and have just started.**

Machines: **B** is an idle 32-core AMD EPYC virtual machine without AVX-512 IFMA. **A** is 12 cores of a
similar one, with IFMA disabled in the build and ext4 without a journal. Its other cores ran builds, so
its figures are indicative. All runs use the `reference` profile.

## The benchmark was too lenient

wrk is closed-loop, so a stall postponed the requests that would have seen it. It checked no body.
`benches/single_payments.rs` in `api` replaces it: Poisson arrivals, latency from the scheduled send, a
check of every id, and a check that every payment is finalized. The client shares the nodes' cores, and
its own delay counts. The devnet adds its own 3,000 tx/s.

```sh
cargo bench -p slotfin-api --bench single_payments --no-run
scripts/profile-http \
    'cargo bench -p slotfin-api --bench single_payments -- $API_ADDRESS --duration-s 16'
```

## Result

On B, alternating. b58497f also has [faster payment verification](payment-signatures.md) and faster vote
signing, which share the credit. The host was contended during the first run of 73bd2fe.

| | 73bd2fe | b58497f |
|---|---|---|
| 3 nodes, 768 validators, 200,000 wallets, 8 cores: p99, ms | 33.7, 24.0, 23.0 | 9.9, 10.3, 9.9 |
| 16 nodes, 4,096 validators, 32 cores: p50, ms | 13.5, 12.4, 12.8 | 6.9, 6.6, 6.7 |
| The same: p99, ms | 209.6, 149.5, 118.1 | **53.7, 35.0, 31.0** |
| The same: the client's send delay p99, ms | 14.4, 16.8, 7.7 | 18.7, 6.9, 8.2 |
| customer.toml, first 28 s: acknowledgement p99, ms | 88, 76, 80 | 23, 24, 24 |
| The same: finality p99, ms | 5,886, 5,880, 5,871 | 5,767, 5,771, 5,772 |
| The same: cores of a node | 0.82, 0.81, 0.81 | 0.72, 0.73, 0.75 |

The load starts as soon as node 0 is ready. A second load on the same full-size devnet had a p99 of 17.2,
18.6 and 20.1 ms (6c894b5, with the time slices set from outside). Why the first load is slower was not
traced; page faults of a growing heap are a guess. No run lasted until a snapshot or until the removal of
an intake segment.

## On separate machines

Full size at b58497f, each node on a 4-core virtual machine, beside 3,000 tx/s. Tunnels carry the traffic,
use the node's cores and add at least 2 ms. Each column is another network; p99 in ms.

| Load | 1 | 2 | 3 |
|---|--:|--:|--:|
| First, 20 s, client on the node's machine | 17.5 | 13.6 | 22.3 |
| Second, the same | 16.9 | 17.4 | 26.8 |
| Third, 20 s, client on another machine | 15.7 | 18.4 | 23.8 |
| Three earlier networks, 40 s, client on another machine | 24.6 | error | 31.1 |

On those earlier networks, the first load ended with a 422 each time. Their background load had double
spends from the benchmark's own senders: once such a wallet has received 2 more, both halves succeed and
leave 0. The error in the table was a closed connection. The client kept its connections in a stack, so
most were idle for longer than the node's 30 s. It now uses a queue.

## Where the time goes

Temporary timestamps in node 0 of 8 nodes with 2,048 validators on A, one run each, p50 / p99 in ms:

| Stage | Roofline | 73bd2fe | c970d74 |
|---|--:|--:|--:|
| Queue and batching delay | 0 | 1.4 / 21.0 | 2.1 / 6.5 |
| Hashing and checks, with two holds of the pool's lock | under 0.1 | 0.2 / 9.5 | 0.1 / 1.5 |
| Verification | 0.95 | 2.6 / 71.3 | 1.1 / 9.2 |
| Admission under the lock | under 0.1 | 0.2 / 16.1 | 0.1 / 2.9 |
| Wait for the commit | 0 | 2.0 / 27.1 | 0.1 / 7.0 |
| Spreading | under 0.1 | 0.1 / 3.6 | 0.0 / 0.8 |
| Append and fsync | about 0.5 | 1.2 / 9.6 | 0.5 / 6.5 |
| All of these | about 1.7 | 10.9 / 105.1 | 4.7 / 22.9 |
| The client's send delay | 0 | 1.4 / 19.2 | 1.2 / 14.3 |
| At the client, with HTTP both ways | about 1.8 | 16.2 / 144.2 | 6.8 / 69.3 |

The roofline is for a batch of 36: 26 µs for each signature, and one data write and one flush, taken as
the best median seen. HTTP costs about 45 µs of CPU for each request. A period of 4 ms adds 2 ms at p50
and 4 ms at p99 by design.

The tail is run-queue delay. The slowest requests cluster 100 to 400 ms into a slot and near
finalization, when all nodes are busy at once. At 73bd2fe the HTTP and submission threads spent about
twice as long waiting for a core as running.

## Changes

| Change | Its own gain |
|---|---|
| CPU budget instead of a fixed niceness | On A, niceness 0 instead of 6 took the p99 of 73bd2fe from 144 to 53 ms. Niceness 6 took c970d74 from 37 and 69 ms to 212 ms. |
| Channels that do not yield | customer.toml on B: 81 ms (6c894b5), then 23 to 24 ms. On A, with 128 validators: 117, then 28 ms. Both pairs also differ in the time slices and admission pacing. |
| One wait of up to 4 ms before verification, instead of 1 ms there and 7 ms for the commit | p50 in the node 5.5, then 4.4 to 5.2 ms. Submission threads 0.46, then 0.36 to 0.38 cores; the log and the network take about 0.05 more. |
| Zeros written ahead of the intake log | Append and fsync p50 1.2, then 0.5 to 0.7 ms; p99 9.7, then 3.2 to 5.7 ms. It writes each byte of a segment twice. |
| Finalized payments leave the pool 1,024 at a time | Mean time in the two stages with locks, for the slowest 2%: 1.7, then 1.0 to 1.6 ms. No gain was visible at p99. |
| Time slices of 0.3 to 1.5 ms | **Not established.** On B the HTTP threads' run-queue time fell from 7.0 to 8.1 s to 5.8 to 6.4 s, but the p99 did not fall: 31.6, 25.5 and 42.4 ms at 6c894b5. |

Rows three to five come from five runs of b58497f with 6 nodes on A, each with at most one change
disabled. The machine's load moved their p99 between 17 and 36 ms, which hides any effect there.

**The budget.** At niceness 6 a thread gets 21% of a core that it shares with a consensus thread. The
budget grants 20% at the normal priority. Beyond that the work moves to a thread of niceness 6, because
an unprivileged thread cannot raise its priority again. Workers of Tokio's multi-threaded runtime cannot
move, so the server now has one single-threaded runtime for each worker, without work stealing.

**The yields.** A crossbeam receiver calls `sched_yield` several times before it checks its deadline. On
a busy core the next request arrives during those yields, so the commit keeps collecting after its 15 ms.
The slowest requests of customer.toml waited 122 ms for a commit whose fsync took 3 ms. The mechanism is
inferred from that trace and from the fix; the yields were not counted.

## Wrong guesses

- **Niceness caused the regression of customer.toml.** With the budget its p99 was still 81 ms, against 80.
- **Short slices meet the target.** The runs with 17 to 20 ms always came second on their devnet, and the
  runs without slices first. The final runs showed that the order mattered, and not only the slices.
- **Short slices can replace a normal priority.** With niceness 6 and 0.1 ms slices the p99 was 103 ms on A.
- **Lower priorities for signing and proof verification.** Niceness 3 gave 14 ms against 18 ms in one run
  (6 nodes, IFMA enabled). That is within the noise, and it would take CPU from consensus.
- **A new connection goes to the worker with the fewest tasks.** One of three runs then answered 61,000
  queries a second instead of 112,000 to 127,000, with half the CPU. Round-robin had no such run.

## Queries and streams

`crates/api/benches/wrk/run.py URL status` on the full-size devnet on B (b58497f), with 5,000 filtered
streams. wrk is not rate-limited, so the load is over twice the required 50,000 a second.

| Run | Queries a second | p99, ms | Slots finalized at, ms: before | During |
|--:|--:|--:|---|---|
| 1 | 122,753 | 26 | 1,802, 1,790, 1,798 | 1,860, 1,862, 1,826 |
| 2 | 119,486 | 16 | 1,785, 1,830, 1,799 | 1,851, 1,853, 1,829 |
| 3 | 120,079 | 18 | 1,837, 1,816, 1,828 | 1,832, 1,836, 1,805 |

The mean moves by 30 ms. capacity.toml and overload.toml were not run for these changes alone.
[Their runs at 27bbf42](payment-signatures.md#the-unedited-files) include all but the change of channels.
