# Batching in the clients, and TypeScript without Node.js

## Bulk settlement

10,000 concurrent `settlePayment` calls opened 20,000 requests, took 70 to 87 s and 1 GB, and left up to
3,397 undecided.

| Option | Verdict |
|---|---|
| A second engine for lists | Failover and the undecided rule would exist twice in each language. |
| Learn outcomes from the event stream | It filters by recipient, so a payer would download whole blocks. |
| Keep the logic for one payment, and combine its requests to each node | Chosen. `settlePayments` is a bounded map over it. |

A batched wait ends when *any* id is terminal. Waiting for all would let one lost payment hold back 999
unrelated callers. A batch of one uses the single route.

`scripts/bench-merchant settlement --nodes 4 --validators 1024 --wallets 200000 --tps 3000`, one run at
a load average of 70, where slots took up to three times their usual time to finalize. Seconds, with a
start in each quarter of a slot:

| Interface | Times |
|---|---|
| `settlePayments`, after 2.8 s of signing | 6.9, 5.6, 4.7, 3.4 |
| 10,000 `settlePayment` calls; 358 MiB | 6.2, 5.0, 4.5, 3.6 |
| `slotfin pay --file`, whole command | 8.5, 5.3, 5.4, 5.2 |
| `settle_payments`, with signing | 8.2, 6.0, 4.2, 7.4 |
| 10,000 `settle_payment` calls, with signing | 6.8, 6.2, 4.8, 8.3 |

## Followers

Both parsers searched all buffered text after each chunk: 10 to 15 s for 100,000 payments. Searching only
new bytes takes 0.20 s in Rust and 0.50 s in TypeScript, and 0.36 s and 1.5 s for 262,144 payments (load
average above 40). Bytes of event data now extend the stall timeout, and comments still do not.

## Curve arithmetic in TypeScript

CPU time on Node.js 20:

| | `@noble/curves` | Chosen |
|---|--:|---|
| Sign a payment | 1,548 µs | 71 µs with `node:crypto` |
| Check a recipient's subgroup | 1,421 µs | 190 µs with X25519 |
| Decode a validator's key | 5,524 µs | 1,559 µs without its subgroup check |

One portable implementation would take 30 s to sign 10,000 payments, so Node.js keeps a native one.
It has no subgroup check, but the X25519 scalar `5L - 1` survives clamping and fixes exactly the points
of order `L`. Decompression alone would pass half of all mistyped keys instead of 1 in 16.

Validator keys come from a trusted genesis, so only their sum is checked. A verifier's first receipt
still decodes every signer: 2.9 s with 1,024 validators, against 0.19 s for the next 200 receipts.

## Signing many payments

Signing 10,000 payments took 2.0 to 2.4 s. Of 200 µs for each, the recipient's check took 85, including 31 for one field inversion, and the signature only 32. `signPayments` uses one inversion for all recipients, and signs on Node's thread pool while it checks them: 1.0 to 1.1 s, in two runs on a busy machine. Avoiding typed-array views gained nothing measurable by itself. Worker threads were not built, because bundlers need configuration for them.

The benchmark now includes signing. On one VM of eight cores, shared with four nodes at 3,000 tx/s, in three runs of 68b3239:

| Calls | Signing, s | Slowest quarter of each run, s |
|---|--:|--:|
| `signPayments`, `settlePayments` | 1.2 to 2.3 | 7.09, 6.84, 6.76 |
| 10,000 of `signPayment`, `settlePayment` | 2.5 to 4.1 | 10.00, 8.69, 8.72 |

The second row missed the 8 s, so concurrent `signPayment` calls are now signed together. They are collected for one microtask; the requests' timer would add a millisecond to each sequential call. Signing went from 3.0, 3.4 and 3.0 s to 2.2, 2.0 and 2.1 s, alternating on a busy machine. The whole benchmark was not repeated.
