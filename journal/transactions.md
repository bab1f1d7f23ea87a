# Transactions in the ledger

## Problem

A model that used 353a9c9 as a new customer could not run a payments business on it. Money could not enter or leave. A treasury had one permanent key, and a stolen wallet could not be frozen. In a split, the seller was paid and the fee declined. A repeated refund paid again. Payrolls searched statements to guess which rows were paid, and had paid twice in [every round](bugs.md).

All of these need state and atomicity in the ledger. The constraint was that plain payments keep their bytes and their speed, and that batches, manifests, block files, sync parts and every limit keep working. Most bugs of earlier features arose where they met those mechanisms. [The reference](../docs/transactions.md) has the resulting rules.

## A transaction as entries

| Option | Verdict |
|---|---|
| A second list of variable-length transactions in each block | Not built. Every format and limit would exist twice, and a part of a body would no longer be a subtree of `payments_root`. |
| Entries of 156 bytes, with a header of amount 0 and the kind in the outcome byte | The first design. A row would look like a payment until its block gave the context, so ids, leaves and look-ups would each need the header or the outcome. |
| The same, but each entry identifies itself | Chosen. The last byte of a valid Ed25519 signature is at most 0x10, so a trailer that ends in 0xff is never a valid payment, also in all earlier history. |

With the trailer, `compute_id` and `compute_leaf` need only the entry. The payment index, receipts, backfill and the pool's id tables then worked on entries unchanged. The cost is size: a single transfer takes 3 entries, and 62 take 64.

An entry's id is claimed by its trailer, not computed from its body. Only `decode_entries` ties them together: it parses leniently, encodes again and compares. That makes the encoding unique with one comparison, and a test changes each byte in turn. The routes for plain payments must refuse an entry before they look up its id.

The index of a failed operation is in the outcome byte, which has room for three codes times 64 indexes. Marking only the failed entry was rejected: each status would have had to read its neighbours.

## One table of records

Lanes, signer sets and freezes share one format of 128 bytes, one tree, one index and one kind of chunk. Three tables would have tripled the code for snapshots and differences, to save at most 95 bytes on a rare freeze. A signer set takes one record for each two keys. The tree is the one of the balances, made generic.

A state difference needed no new request, which matters because version 5 nodes must decode it. The server lists the records whose stamps changed, and creations have stamps too. The list is used only where it is shorter than the page, so the length tells the two encodings apart.

Payments test one bit for each party, and a state without signer sets or freezes skips even that.

## What the design had missed

- **A new issuer has no account**, and a sender without one is declined. With a supply of 0, nobody could ever have funded it. The issuer and compliance now create their own. No other key may, or anybody could create records for nothing.
- **The order of the checks is visible.** Statements list declined rows, except unauthorized ones. Had the lane been checked first, anybody could have put a `seize` row into a stranger's statement, by naming a wrong position.
- **A new signer set also has subsets.** A rotation to 2 of 3 that keeps the old key could apply twice without a lane, with any transfer in it. It now needs one.
- **"No freeze binds compliance"** would have unfrozen an account's money by giving it the role. Only its ability to act is exempt.
- **A transaction can span the parts of a downloaded body**, whose signatures are checked part by part. Those that span are checked when the body is assembled. Replay reads past the end of its part instead.
- **A header's receipt did not prove a lane's digest.** It now carries the transaction.

Mint, burn and seize also got a reference, since a row has the field and an issuer must reconcile them.

## Speed

All runs alternated on a quiet 32-core AMD EPYC.

**Plain payments.** `block_path` on four cores, six runs each, as the sum of its six stages in nanoseconds for a payment. The digest of all roots and files was the same.

| | Wall time: median, range | CPU time: median, range |
|---|--:|--:|
| Before (fddf912) | 1,039; 1,019 to 1,186 | 1,821; 1,782 to 1,991 |
| With transactions and the [sharded index](account-index-growth.md) | 1,059; 982 to 1,120 | 1,823; 1,676 to 1,979 |

The 2% are within the noise. That state has no signer set or freeze, so the test of the bits was not timed.

**Transactions.** `large_state -- 2000000 2000000` fills blocks of 262,144 entries, on four cores. At first, the serial loop looked up each record and balance by key. A profile put a fifth of all CPU time there, mostly in cache misses. The lane's record and the parties' bits of the parent state are now read while the transactions are decoded, on all threads. Medians of three runs, in ms:

| A full block of | Build, at first | Build, now | State root |
|---|--:|--:|--:|
| 87,381 single transfers in new lanes | 247 to 259 | 196 to 222 | 14 to 15 |
| The same in lanes that are spread over every page of 2 million | 350 to 475 | 236 to 258 | 63 to 67 |
| 4,096 transactions of 62 transfers | 154 to 162 | 82 to 98 | 12 to 14 |

A full block of plain payments takes about 48 ms. So the worst block of transactions costs five times as much, which is close to the 300 ms after which a backup proposes. The pool's block limit follows measured execution times, but no run has shown that it suffices here. The next gain would be to decode a transaction once, on arrival; the pool and each execution now do it.

## Allowances stay outside the ledger

A [faulty member is bound by no allowance](bug-faulty-member-exhausts-accounts.md) of new accounts. Version 6 removes one obstacle to a rule in the ledger, since it has new outcomes and records. So a program could enforce one. It was not built, for these reasons, all by argument:

- Usage must follow the money, or a sender moves its balance to a fresh account and starts again. Each payment of a sender with usage would then read and write records in order. That puts the cost of a transaction on the path of plain payments, and an attacker chooses how many take it.
- A record of usage has 128 bytes, and the account whose creation it limits has 40. Usage that follows money creates further records, none of which can be removed.
- Wallets beyond their allowance share a reserve, without which a small wallet could pay no new recipient. In the ledger, a faulty proposer would take it first, and honest payments that were acknowledged would then be declined. Today they are refused before that.
- A rule without history needs no records, but only slows the exhaustion down.

The harm stays bounded by `max_accounts` and the rate, and a change can remove the member and raise the limit.

## Tests

`every_path_to_a_state_agrees_with_the_reference_ledger` builds random blocks on random forks from shuffled, repeated and cut candidates. It compares selection, outcomes and state with a naive ledger that tries each transaction on a copy. Building, both imports, replay, snapshots and differences must give one root. It fails if the freezes of unfinalized parents are ignored.
