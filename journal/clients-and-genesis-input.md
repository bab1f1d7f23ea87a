# Clients and genesis input

Both have errors that cost money: a client that reports a failure for a payment that is later
finalized, and a balance that is misread into genesis. The options were compared by their failure
cases, which are tests, and not by speed.

## Clients

| Simpler design | Its failure | Chosen |
|---|---|---|
| Return the last node's refusal | An earlier request that timed out may have been admitted, so the caller pays twice. | Two errors: `NotAccepted` and `Undecided`. |
| Trust every URL | A node of another chain answers `expired` for a finalized payment. | Check the chain id before a node's first use and after each failure. |
| Detect a dead stream by missing bytes | A partitioned node keeps sending keep-alive comments. | Only a block resets the 12 s timeout. |
| Expiry from `current_slot` alone (the first version) | If the preferred node's clock is wrong, all others refuse every payment. | Subtract `clock_offset_ms`. |

The TypeScript client verifies receipts by running the binary. A verifier of its own would need a
BLS12-381 package and a second copy of the finality rule.

Its devnet test first used fixed ports and no chain id. Other processes held its peer ports, so its
own nodes failed to start while the test went on. It now reserves ports and sets the chain id.

## Balance files

`1.234` is 1,234 or a fraction depending on the locale, and `1E+12` may have lost digits, so only
plain integers are accepted. Encoding, delimiter, column order and title rows cannot change a value,
so they are flexible. Of 60 variants of one sample, as spreadsheets and editors save them, 43 gave
the expected result, 17 were refused with their cause, and none was misread.

`slotfin genesis` took 4.4 s of CPU time for 2,000,000 rows (development build, one run on a busy
machine, so indicative).
