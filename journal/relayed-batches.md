# The verification of relayed batches

**Problem.** On [1,000 real nodes](real-fleets.md) the threads for peers' batches took 52 µs a payment, against 7 in large batches. On a late node, relayed batches also
yielded first, although proposals wait for them. A [profile of 256 nodes](fleet-profile.md) showed two causes of the cost. About a third of the time was the origins' seals, which
`ed25519-zebra` checked with AVX2 at 20 to 30 µs each. And nearly every relay packet was a group of its own, with two signature checks, an fsync and their wake-ups.

**Method.** `cargo bench -p slotfin-mempool --bench relayed_batches` gives one pool the packets of 10 relays for 1,000 skewed origins, with real signatures, and evicts the caches
before each group. It counts the tasks' CPU time, and no wake-ups or fsyncs. The figures are three alternating runs on a busy machine with IFMA.

| µs a payment | 3,000 tx/s | Payments and seals in a group | 9,000 tx/s | In a group |
|---|--:|--:|--:|--:|
| Before (argument `unframed`) | 28.7 to 33.3 | 37 and 24 | 19.8 to 22.0 | 103 and 43 |
| Seals on the vectorized backend | 19.2 to 20.5 | the same | 13.3 to 13.6 | the same |
| Also a group every 40 ms | **15.9 to 16.4** | 87 and 57 | **11.9 to 12.2** | 251 and 105 |

The first row has the new verifier with unchanged origins, so an eighth of its seals take the new path. The library's limit is 5.2 µs a signature, in checks of 1,024. With 0.65 and 0.42 seals
for each payment, and 1 µs for hashes and look-ups, that makes 9.6 and 8.4 µs. The rest is the size of the groups, which costs latency.

## Seals on the vectorized backend

That library prepends a namespace and its length to each message, and a seal signs 32 raw bytes. Neither can change: the library has no public raw interface, and older nodes must verify the seals.
But a hash whose first byte is below 32 already *is* a length, a namespace and a message. A batch's header had an unused field that its id covers, so the origin counts it up until the
signing root has that form. That takes 8 attempts of two short hashes on average, and only for batches of up to 64 payments. Other roots still go to zebra. Both backends follow ZIP-215, and a
test compares them on every first byte and on points of small order. A CPU without IFMA gains nothing, and a faulty origin can only choose the old cost.

Two options were reasoned, not built. One check for seals and payments together gains under 0.5 µs by the library's costs for those sizes, and would verify the payments of forged batches. Trusting the relay's check
would let a relay fill an honest origin's positions and memory.

**Forged seals.** One of them makes all seals of its check be verified singly, and larger groups raise that cost. A relay was penalized for it, but neither an origin that asked for a relay, nor a peer that served a batch, which it need not
have verified. The origin is now penalized like a relay, and each serving peer's seals have a check of their own.

## The period of groups

Relays send at the same times, but their packets arrive over 120 ms, so the period of 10 ms rarely joined two. One run each, all four at once on shared cores:

| Period, ms | 10 | 25 | 50 | 100 |
|---|--:|--:|--:|--:|
| Payments in a group at 3,000 tx/s | 37 | 63 | 99 | 141 |
| µs a payment | 19.2 | 16.8 | 15.6 | 17.3, noise |

We chose 40 ms, because a send window shrinks when a confirmation is 200 ms later than the fastest, and a relay's wait already takes up to 100 of those. It applies only to broadcasts in networks with samples. A relay's own intake,
a full group and the 500 ms around a slot's start wait as before, and the retransmission timeout grows by the difference.

It costs latency. In one simulation of 130 nodes with a weight of 8, at 3,000 tx/s and one payment in 3, the acknowledgement's p50 went from 270 to 288 ms and its p99 from 434 to 461. Finality's p99 stayed at 5.7 s.

**Fewer batches** were not built. Most origins get a payment every few hundred milliseconds, so only a seal period near the acknowledgement's whole budget would join many.

## Shares

A source whose packets exceed its share of 32,768 payments a second is verified after the others. A relay of 1,000 equal nodes had 9 payments in 250 ms, and so **all** of the benchmark's payments were excess. Now under 1% are.

| A relay's share | Result |
|---|---|
| A fixed part for each node that ranks as a relay | Nodes disagree about the relays, and up to 90 rank as standbys, so faulty ones could have several times the total. |
| That of the origins which its packet names | A flooder names all of them, with replays that are dropped unverified. |
| **That of the origins whose latest verified batch it was the first to broadcast** | Each origin's share is at one relay. A new relay's first packet is excess. |

**Proposals.** A distributor's answer was excess too, and would now have waited behind the relays. Answers for a pending proposal therefore have a common share, and a queue from which each group takes first. They
[stay within the rate](payments-yield-to-consensus.md) that protects consensus. A group also takes from the other queue, because with a strict priority a faulty proposer could stop all acknowledgements while a block is verified.
In the test, a node of one busy core with a backlog of 7,600 payments completes a proposal within 150 ms. The simulator samples payments and has hardly any batches, so `stall-200-nodes.toml` shows no difference: a p99 of 7.56 s before and after.

## On 1,000 real nodes

One run of f70de08, which also has a cheaper pool, at 3,000 tx/s before the cut: these threads took **394 ms a slot instead of 622**, or 33 µs a payment, and the excess queue under 5 ms. That is twice the benchmark, on machines that lost
a median of 10% of their time to their hosts. About two thirds of the profile are the library's arithmetic and its copies, and zebra is not among its first 25 functions. The intake log took 51 ms with 745 wake-ups, where 256 nodes had needed 112 and 2,148.
The load generator fell behind in the burst, so the run shows neither 9,000 tx/s nor a late node with a backlog.

## 100,000 payments a second on 16 nodes

The same benchmark with direct batches takes 7.7 to 8.4 µs a payment, of which the library has about four fifths. Groups of up to 1,024 payments instead of 512 took 7.1 to 7.7, and 2,048 no less. We kept 512: on one core
a group of 1,024 uses 200 ms of the rate at once, and clients' payments wait behind it for up to their timeout of 300 ms.

**Test.** `crates/mempool/tests/it/verification.rs`.
