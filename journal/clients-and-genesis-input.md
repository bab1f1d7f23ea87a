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

## The present chain id

```text
chain_id = SHA-256("slotfin/genesis/v1" || parameters || accounts_hash || identities || validators || limits || version)
```

| Part | Bytes |
|---|---|
| `parameters` | Ten u64 LE: `format_version`, `genesis_time_ms`, `slot_duration_ms` (4000 if absent), 1000 (clock skew limit), 150 (expiry limit), `prover_profile` (0 `reference`, 1 `leanvm`, 2 `leanmultisig`), `max_block_payments`, `account_count`, the number of nodes, the number of validators |
| `accounts_hash` | SHA-256 of `accounts.bin`: each row's key and balance (u64 LE), in the order of the balances file |
| `identities` | Each node's `identity`, in the order of the command's arguments |
| `validators` | Each one's `public_key`, `proof_of_possession`, `stake` (u64 LE) and `node` (u32 LE) |
| `limits` | Empty unless genesis sets a [state limit](../docs/memory.md#state-limits). Otherwise three u64 LE, with 0 for a default: `max_accounts`, `max_new_accounts_per_slot`, `max_unexpired_ids` |
| `version` | Empty if `protocol_version` is 5 or absent, otherwise its value (u64 LE) |

Names and network addresses are not part of it.

## The present rules for ambiguous rows

Title rows and empty rows are ignored, and a UTF-16 file needs a byte order mark. `1,000`, `1000.00` and `1E+12` are refused with their line.
A row that looks ambiguous, such as `KEY,1,500`, is refused; then quote the balance, make it the last column, or use another delimiter.
Not every such row can be detected: under `account,name,balance,number`, the row `KEY,Studio,54,2500` has the balance 54.

## The present details of the clients

- The clients catch only 15 of 16 mistyped hex keys, by refusing those that are no Ed25519 point of prime order.
- A devnet wallet has a balance of 10^12, or beyond 18 million wallets an equal share of 2^64 - 1. A devnet allows every origin.
- Concurrent calls on one client share batch requests. Both libraries pass the cases in `clients/failover-cases.json`.
- A verifier advances its trusted checkpoint past a handover once it has verified a block of a day later.
- Behind trusted proxies, the client is the last address in `X-Forwarded-For` that is no such proxy.

## The present columns of a statement

| Column | Value |
|---|---|
| `time`, `height` | the start of the block's slot in UTC, and its height; equal on all nodes |
| `direction`, `status`, `amount` | `debit`, `credit` or `both`; `finalized` or `declined` |
| `balance_change` | the signed effect on the balance; 0 if declined or `both` |
| `counterparty`, `counterparty_address`, `reference`, `id` | the other account, and the payment |
| `kind`, `transaction_id` | `payment`; or `transfer`, `mint`, `burn` or `seize`, and its transaction |

If `--before` has passed by the machine's clock, the file has every payment before it.
