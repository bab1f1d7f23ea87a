# Transactions in the pool and the API

## Problem

A [transaction](transactions.md) is up to 64 entries that are valid only together. The pool had about 8,000 lines that assumed one entry was one payment: sealing, the signature cache, grant windows, ranks, allowances, adoption, selection and the omission rule. Most bugs of earlier features arose where they met such a mechanism. Plain payments had to keep their behavior, and released clients had to keep paying, waiting and following.

## Units

| Option | Verdict |
|---|---|
| A second path for transactions | Not built. Every rule would exist twice. |
| Admit entries one by one, and let the block skip cut transactions | Not built. A window would admit half a transaction, and nobody could acknowledge it. |
| One *unit*: a payment, or the entries of one transaction | Chosen. Decisions are per unit, and limits count entries. A payment is a unit of one entry and allocates nothing new unless it creates an account. |

Each entry has its own id, so the pending counts, the id index and the scan after a block needed no change.

The signature cache had two traps. A prefix or a suffix of a stored transaction equals stored entries, so it would have passed as verified. And the verifier takes the entries of many batches in one list, so the end of one batch and the start of the next would have passed as one transaction. Both now need a whole unit. The parallel verifier of large bodies cut its list every 1,024 entries, which would have failed valid transactions.

## What the design had missed

- **"Any capacity admits one whole transaction" is wrong for allowances.** A reserve records no usage beyond its size. A wallet with room for one account would have created 62 and been charged for one. All new items must now fit. The reserve for wallets that seldom pay counted wallets, and now counts entries, for the same reason.
- **A pipeline on a new lane** would have been charged for the lane once for each transaction. Reservations were for accounts only, and now cover lanes and signer sets.
- **A refusal leaves a gap.** If a window refuses one transaction and admits the next, the block declines the rest of the lane. Later ones of the same request are now refused too. The exception is a refusal for being behind the lane, because the next one may be exactly at it.
- **A freeze with a shared compliance key needs a lane**, and a new lane counts toward `max_accounts`. So the exemption covers the whole transaction.
- **The issuer and compliance have no account at first.** Peers would have penalized the honest origin for an unknown sender. The exemption covers the keys of an accepted change and of recent epochs, since an origin may be an epoch ahead or behind.
- **A transaction can exceed a limit by itself**: `max_block_payments` below 64, or more new accounts than peers store in a slot. It would have stayed undecided until its expiry, and now gets `too_large`.
- **A signer change or an unfreeze can be final elsewhere.** Like a top-up, it turns the 422 into a 503, but only for the accounts that an unfinalized block changes. A rule for any such block was rejected: one rotation in each slot would have made every refusal retryable for part of that slot.

## Released clients

The released Rust client fails on an unknown error code in a batch, as its follower does on an unknown `reason`. So a payment to a frozen account is refused as `insufficient_funds`, and `decline_code` has the truth. Only the new route has new codes.

A look-up reads the payment anyway, to confirm its id, so returning its fields costs no read. They would about double each item of a batch of statuses, which the clients use under load, so only the single routes have them. That difference broke two tests that compared the answers of both kinds of route. A status in memory grew too, and the lease for one id rose from 400 to 640 bytes, by an estimate from the sizes of the types.

## Checking

The load is open-loop, so a job cannot read a lane or a signer set. Long lanes were rejected: after one expiry, every later transaction would be declined, and the run would test nothing. Each job has a lane of its own and competes with itself, and it guesses signers and freezes. The checker decides each outcome again with rules that it does not share with the ledger.

A block lists only rows. On real nodes, the generator therefore finds its other transactions by their statuses, and takes the operations and the order from receipts.

Version 6 changes the chain id, and with it the proposers of every seed. So random scenarios get transactions only with `--transactions`, and the seeds of earlier bugs keep their timing.

| Run | Result |
|---|---|
| `scenarios/quick/transactions.toml`, simulated, seeds 1 to 3 | 236 to 269 paid; 31 to 41 `lane_conflict`, 4 to 22 `frozen`, 8 to 10 `unauthorized`, 0 to 4 `insufficient_funds`; no violation |
| The same file on 4 processes, 4 runs on a busy machine | No violation; p99 of its 1,200 plain payments 5.6 to 6.2 s |
| `simulate --random --transactions --seeds 100..160` | 60 of 60 pass |

No job reaches `supply_overflow`; only unit tests do. The pool's CPU time for a plain payment was not measured before and after this change.

A transaction of more than half a block does not fit after the half that the origins share. With `max_block_payments` of 100 and a flood, one of 64 entries that the proposers had not granted waited until the fifth block, when the backlog had drained. One that was granted before the flood was included within three blocks. Putting large due batches first changed nothing in the first case and was not needed in the second, so selection was left unchanged. This needs a block limit below about 128 entries. Random scenarios then [showed that it matters](bug-large-transaction-starved.md).

## The rules in full

| Mechanism | Rule |
|---|---|
| Size | A batch, window or share with any capacity takes one whole transaction. A proposer's limit is at least 64 entries, and a block *omits* only what would fit half the voter's limit. |
| New accounts | All accounts and records of a transaction must fit `max_accounts` and the sender's allowance. A transaction of only freezes is exempt. |
| Authorization | Peers check it on their finalized state. Unauthorized entries count against their origin, never against the named sender. They cause no penalty and are proposed, because admission may precede a signer change. |
| Roles | The issuer and compliance have the best rank and need no account. The issuer has no allowance, and its balance does not count as money. |
| Activation | A node drops batches with transactions, without a penalty, until its epoch has version 6. Repair then fetches them. |
