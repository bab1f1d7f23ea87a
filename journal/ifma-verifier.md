# An Ed25519 batch verifier on AVX-512 IFMA (rejected)

## Problem

At 100,000 payments a second, a node spends 15.0 µs of CPU on each. Signatures, ids and account
look-ups take 9.4 of them. Their computed roofline is 2.2 µs: two square roots (0.7), 48 point additions
(0.8), SHA-512 and scalars (0.3), and six SHA-256 blocks with the look-ups (0.4).

## The prototype

Commit 946af1f holds it, and 4fa385e removes it.

In its multiscalar multiplication, each of the eight vector lanes takes another window of the same point,
so two lanes never write one bucket. Points are decoded once, also when an invalid batch is bisected,
which bounds the cost of invalid signatures.

Microseconds for a signature, on 8 virtual cores of a busy AMD EPYC host:

| Batch size | Invalid signatures | Library | Prototype |
|--:|--:|--:|--:|
| 64 | 0 | 9.1 | 4.8 |
| 512 | 0 | 6.6 | **3.2** |
| 512 | 1 | 26.2 | 6.4 |
| 512 | 512 | 111 | 18.6 |

By itself it takes a whole node from 14.6 to 15.2 µs a payment (four runs) to 10.7 to 11.8 (three runs).
It passes the differential tests against `ed25519-zebra`, with the ZIP-215 cases.

## Why it is not shipped

- It is 900 lines of field and curve arithmetic with one `unsafe` call, and has had neither an independent
  review nor fuzzing. Nodes with and without IFMA would run different verifiers, so one disagreement on a
  crafted signature splits them over the validity of a block.
- Its random coefficients have 119 bits instead of 128.
- A processor without IFMA gains nothing, and the slowest quorum sets the network's rate.

A gain of a quarter of the CPU time does not pay for that risk. The method is worth offering to a maintained library.

## Other ways to save verification

These were reasoned, not built.

| Option | Saves | Costs |
|---|---|---|
| Only a third of stake verifies each payment | 2 µs, or 1.4 with a third down | A round trip, and a third of stake could forge payments |
| Cache decoded keys | 0.35 µs | 32 bytes for each account |
| Half-aggregation of signatures | No curve work | A new Merkle leaf |
