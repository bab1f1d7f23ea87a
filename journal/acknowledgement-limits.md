# Which acknowledged payments can still expire, and which limits stay inexact

The known issues had seven rows on these two subjects. Each was examined for a fix, or for a proof that there is none. An expired payment always has the explicit status `expired`, and moves no money.

| Row | Result |
|---|---|
| Batches of a sender that is funded later exceed `max_accounts` | [Fixed](bug-faulty-member-exhausts-accounts.md) |
| A faulty member is bound by no allowance | [Open](bug-faulty-member-exhausts-accounts.md). Only a ledger rule would close it. |
| Simultaneous requests multiply an allowance | A limit, below |
| An outage outlasts the expiry slot | A limit, below |
| A new set's recovery outlasts it | The same limit |
| The only holder's uplink is too slow | A limit, below |
| Less than a quorum holds a payment above 128 nodes | Beyond the fault bound, but a program could do better; below |

**Outages.** The wallet signs the expiry slot, and `expired` is final, so no later block may hold the payment. An acknowledgement comes within 850 ms, before the block. Take two runs that are equal until the acknowledgement, in one of which the quorum then stops signing until the expiry slot. The node cannot tell them apart, so it either acknowledges in both or never acknowledges. A new set that must recover before it signs is such a period: skipping the recovery could sign twice. A larger margin near a change moves the boundary, but the recovery has no upper bound. Payments of the client libraries have 15 slots.

**Uplinks.** If the other holders are lost, `n` payments leave their last holder no faster than its uplink carries 156 `n` bytes, of which the signatures and keys cannot be compressed. A full default block is 41 MB, or 33 s at 10 Mbit/s, against a deadline of 20 s. The uplink can slow down after the acknowledgement, so no rule of admission prevents it.

**Simultaneous requests.** The [proof for `max_accounts`](bug-two-regions-exceed-max-accounts.md) applies to the last account of an allowance: a quorum cannot tell which of two payments was acknowledged, and must pay both. A window that gives each origin its share of an allowance in a round trip was designed again, and dropped. The share is at least one account, so a sender that splits its money into wallets with one account each multiplies it as before, while an honest payroll at 1,000 nodes would start with five accounts in a round trip. The proof assumes that a funded payment is never declined. A ledger that gives that up could be exact.

**Samples.** More than a third of stake holds an acknowledged payment, with an error of 3 in a million, so it survives the third that may fail. It is lost only if disk losses and absent nodes together exceed a third, before repair has reached the others. No sample can show a quorum when little stake is spare. With a fraction `r` of stake reachable, `n` confirming draws bound the error by `(2 / 3r)^n`: 3 in a million needs 32 draws at `r` = 1, 261 at 0.7, and all nodes at 2/3. That load would come exactly during a cut.

An exact rule is possible without it. Each node would sign, five times a second, how far it holds each relay's packets, and collectors would broadcast those statements. By arithmetic, 1,000 nodes would each receive 4 Mbit/s and verify for 70 ms a second, and an acknowledgement would take two more hops. It was not built.

**Test.** The `known_issue_` tests in `crates/mempool/tests/it` show each of these cases.

## Review

A tester (a model) tried to refute these arguments, by reasoning.

- **Outages, and a new set's recovery:** the argument holds. A larger margin at admission would only refuse short expiries.
- **Uplinks: only a part is impossible.** The argument covers an uplink that slows down after the acknowledgement. One that is known to be slow could limit the admission, at the price of throughput. And the keys of existing accounts can be compressed: storage names them by index, and needs 94 bytes for a payment. A full block would take 20 s at 10 Mbit/s, and not 33. The test's 1.2 blocks would still be late.
- **Samples:** not impossible, as the text says. The exact rule is only unbuilt.
