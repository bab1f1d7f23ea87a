# Review of the money commands and both libraries

By a tester (a model), on processes. A relay stood before one of two nodes, as the only URL or before an honest one. 19 forms of commands and 5 calls of the libraries
met 9 behaviours of it: none, delays and drops, replays of an answer to the same or to another request, altered ids and signatures, a false `finalized`, `declined` or `expired`, and a false
refusal. Each result was compared with the chain. The table is of the fixed commands against nodes of 0.2.0. Seven runs were killed after 32 s, and count as undecided.

| Relay | Runs | Paid twice | Results that contradict the chain |
|---|--:|--:|---|
| Honest, delays, replays, altered ids and signatures | 240 | 0 | 0 |
| False verdicts, beside an honest node: commands | 76 | 0 | 0; 10 before the fix |
| False verdicts, beside an honest node: libraries | 20 | 0 | 8 |
| False verdicts, alone | 96 | 0 | 67 |

The finds are in [one node decides beside an honest one](bug-one-node-decides-beside-honest-one.md), and the limits in [defaults of trust](defaults-of-trust.md#review).

**What held.** In 306 commands, names, drafts and receipts of 0.2.0 worked with the new program and the reverse, on a network with one node of each, and paid once. They covered the manual's forms of
`pay`, `issuer` and `receipt`, and drafts with one signer. With four of four and three of four nodes up, all 360 underfunded payments got 422, in any phase of the slot. Eight wrong forms of the secret settings
printed no secret; a string given for a whole table, such as `chain = "URL"`, is still quoted.

**Changed tests** are as strict as before. The clients' mocks only answer with the requested id. The calls of `receipt verify` compare the whole order. The two tests of the pool
keep their assertions, and a new test covers a refusal without a block of the current slot.

**Wrong guesses.** The checker first counted declined rows of mints and burns as second payments; the supply was exact. Its first calls of TypeScript's `settlePayments` signed nothing.

**Not tested.** Drafts with several signers, event streams, the webhook, opposite keys, and clocks that differ.
