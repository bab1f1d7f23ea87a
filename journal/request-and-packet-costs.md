# What each request and packet can cost

**The problem.** Limits counted bytes and frames, and five bugs came from a cost that was not proportional to them: [batch items](bug-batch-items-exceed-memory.md),
[invalid signatures](bug-invalid-signatures-starve-clients.md), [large heads](bug-large-heads-exclude-other-clients.md), [lists](bug-lists-without-maximum-length.md)
and [a flooded topic](bug-blocks-flood-starves-sync.md). One had already been fixed on another route. So this file lists all routes and packets. A new one needs a row.

**The rule.** Charge memory and time before they are used. A shared resource evicts its largest user, a list has a maximum length, and no queue starves another.

## Routes

Every request takes 4 KiB with its head, or its connection's 32 KiB, and one unit of its client's rate. A body above 8 KiB is leased while it arrives, and counts toward the rate by size.
A response above 8 KiB is leased until it is read. The table has what comes on top. A *queue* serves its clients in turns, with the given number of threads.
Sizes follow from the code. Times are CPU time of the node for each answer in the floods below, rounded; those marked * are estimates, and those of invalid transactions and of changes are a tester's.

| Route | Most memory | Most time | Charge |
|---|---|---|---|
| `POST /v1/payments` | 1.3 KB | 0.15 ms | the pool's fair queue |
| `POST /v1/payments/batch` | 1.3 MB | 90 ms* for invalid signatures | a lease of 1,280 bytes an item; the rate, at 300 bytes an item or more; the pool's queue, by estimated time, in parts |
| `POST /v1/transactions` | 2.9 MB | 330 ms for invalid signatures; 130 ms* twice for new keys | the same; the second check of keys, and that of finalized ids, in a queue of 2 |
| An array of over 1,000 items | 8 MB, only during its parsing | 17 ms | the rate: 64 a second |
| `GET /v1/payments/{id}` | none | a disk read | a queue of 8 |
| `POST /v1/payments/statuses` | 640 KB; 144 KB while it waits | 5 to 13 ms | a lease; two batches of a client at a time; that queue |
| `GET …/receipt`, `/v1/handovers` | the proof; handovers are shared | 0.3 ms; a pass over an old block | queues of 8 and 2 |
| `GET /v1/accounts/{key}/payments` | 600 KB | 1 ms, and disk reads | a queue of 4 |
| `POST …/allowance` | 32 KB | 0.3 ms | a lease; one query in each step of the pool |
| `GET /v1/blocks/{height}`, `/v1/events` | 216 bytes a payment, shared; four chunks of 96 KiB | linear in what the client reads, plus those chunks | the memory for old blocks and for chunks; a queue of 2; a stream's lease |
| `GET /v1/finality`, `POST /v1/sync` | a proof or a part, up to 15 MiB | a copy of it, and a disk read | queues of 1, 4 and 2; the followers' two rates |
| `GET /v1/validators` | linear in the set | 0.1 ms at 64 validators | a queue of 1 |
| `GET /v1/genesis` | 1.4 MB, and the list of nodes | 2 ms | the same queue, which also encodes it |
| `GET /v1/status`, accounts, lanes, supply, `/health…`, `/openapi.json` | none | 0.02 ms | none |
| `POST /v1/changes` (private) | 181 MiB | 0.4 s | a queue of 1; only its body is leased |
| `/metrics`, `/health/stop` (private) | linear in the peers | the same | a queue of 1; one check a slot |
| `/v1/slots`, `/v1/peers`, `/v1/aggregation`, `/v1/evidence`, the dashboard (private) | linear in the peers, or 256 pairs | the same | none |

On a member, large responses to GET also [share a rate](bug-readers-have-no-total-rate.md).

## Packets

A connection is read at 10,000 frames a second. A peer's unprocessed packets take at most 2 MiB in the control class and 16 MiB in each other, at 4 KiB or more each. Decoding takes
at most about twice a packet's bytes, and 4 MB for a list of pieces; its time is linear in the bytes. A driver's queues [share its thread by time](bug-blocks-flood-starves-sync.md).
This table comes from reading.

| Topic: messages | Largest body | Work after decoding | Charge |
|---|--:|---|---|
| `Control`: status, probe, answer, pre-vote, direct request | 2 MiB | constant; 12 steps | the frame rate |
| proposal | | a signature | 16 verifications of a peer; a queue of 512 |
| pull | | up to two certificates | four counted votes; 250 Mbit/s for all peers |
| digest, digest pull | | a signature for each newer statement | 8,192 sections; an invalid one blocks the peer; each statement is served once |
| `PartialControl`, `Partials` | 1 MiB, 8 MiB | verification | for each peer and round: 1,024 messages, 24 proofs, 32 votes, 192 offers, and 256 KiB plus 96 bytes a validator |
| `Certificates` | 8 MiB | verification | decoded only if requested, two for a request |
| `Payments` | 312 KiB | 2,048 signatures | a fair queue of 24 MiB; the origin's share of memory; an invalid signature silences its sender for 2 slots |
| `PaymentControl`: report, request, query | 156 KiB | a look-up for each item | for each peer and slot: 192 messages, 1,024 queries and two blocks of served payments |
| confirmation, denial, demotion | | a look-up for each item | the frame rate |
| `Blocks`, `Sync`: request | 15 MiB | a disk read | 128 queued for a peer; 250 MB/s |
| headers, body, state, epoch update | | hashes and signatures | 2,048 headers or payments, 8 chunks; used only if requested |
| history query, session query, status, backlog, redirect | | 64 ranges; constant | the frame rate |
| Address messages | 16 KiB | a signature for each record | 10 messages a second; an answer only if requested |
| A handover without a session | 15 MiB | verification | two downloads, and one verification, at a time |

## What the list showed

| Finding | Change |
|---|---|
| A complete body's lease could not be evicted, and batches and allowances held it during their wait. | They drop the body, and lease their items. |
| A block built the statuses of all waits at once, beyond their leases. | A waiter builds its own. |
| A request's task in the pool outlasts the request's timeout and its lease, so those tasks had no bound. | Beyond 131,072 unprepared payments, a large request gets 504 at once; beyond twice as many, every request. |
| The API verified finalized transactions on all 8 threads for look-ups. | It has a queue of 2. |
| `/openapi.json` is public, and took 0.3 ms to encode for each request. | It is encoded once. |

Left as they are:
- Within one queue of a driver, packets are served by arrival. A member can keep 16 MiB ahead of each honest packet, about 40 ms* of decoding.
- The private routes trust their clients with CPU time, and a change takes up to 181 MiB outside the budget.
- A client is one address or /64, so many addresses get many shares.

## The floods

Four release builds on five cores of a busy machine, with 2 million wallets, 9,000 tx/s and `budget_mib = 341`. The target had two cores, and the account index. Two addresses flooded one route
with its costliest request on 24 to 3,000 connections, from one Python process, while a third sent 25 payments a second. Each figure is one run: 6 s for 0.2.0, and 10 s since. The floods followed each other on one node.

| Flood | Payments with 202, in 0.2.0 | Since | Their median since | Peak in 0.2.0 | Since |
|---|--:|--:|--:|--:|--:|
| None | all | all | 28 ms | 342 MiB | 357 MiB |
| Batches of `0` | all | all | 57 ms | 1,105 MiB | 518 MiB |
| Batches of invalid signatures | 93% | all | 157 and 365 ms | 513 MiB | 518 MiB |
| Transactions of invalid signatures | 35% | all | 92 and 323 ms | 536 MiB | 545 MiB |
| Transactions with new keys | 90% | all | 95 ms | 556 MiB | 572 MiB |
| 15 others: long arrays, single payments, reads, waits and large heads | all | all | 27 to 157 ms | up to 835 MiB, just after the batches of `0` | up to 614 MiB |

The lag stayed at 1 slot. The slowest payments beside invalid signatures took up to 820 ms, close to the timeout of 850 ms. The peaks are resident sizes: no run had a memory cap, which would also count socket buffers.
`/v1/sync` and the private routes were not flooded.

Without a flood, at 25,000 tx/s, the target used 0.83, 1.00 and 0.93 cores in 0.2.0, and 0.77, 0.80 and 0.83 since, in alternating runs of 16 s. The median times to
an acknowledgement were 31, 33 and 37 ms, and 35, 26 and 29 ms. That shows no cost to ordinary payments; the machine was too busy to show a gain.
