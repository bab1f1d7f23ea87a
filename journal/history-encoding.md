# Account indexes in history, and writing a payment fewer times

## Problem

At 3,000 payments a second, a year of history took 16 TB on each unpruned node: 171 bytes a payment, of which 64
were account keys and 14 the payment index. A node also wrote each payment about four times its size. A profile at
40,000 payments a second gave 665 bytes: 338 for the intake log, 170 for the block and 157 for snapshots.

A signature (64 bytes) and a random reference (16) cannot be compressed, so the floor is about 88 bytes plus an index.

`scripts/bench-history` measures this on a devnet with Zipf traffic over 2 million wallets, for any release from
353a9c9 on. It reads `write_bytes` of each thread. That counter omits the file system's journal, so the script also
reports the sectors of the whole device, which mean something only on an idle machine.

## Where the keys come from

An index is useless without the table that resolves it, and one table serves years of blocks. The requirement was that
no block decodes to a wrong key, and that no damage which left history readable before makes it unreadable now.

| Option | Verdict |
|---|---|
| The ledger's state alone | A pruned node that lost its snapshots could read no block. `verify-data` and backups would have to load and replay a state. |
| A dictionary in each block | Self-contained, but about two thirds of the parties of 12,000 Zipf payments are distinct (estimated), so it saves only a third of the keys. |
| A dictionary for each 10,000 blocks | It needs a hash table of its own, as large as the state's, and files stop being exchangeable between nodes. |
| One table on disk, and whole snapshots | Safe, but snapshots keep rewriting the keys. |
| **Two tables on disk, the state as a third source, snapshots without keys** | Chosen. It takes 88 bytes an account against 80 before. |

Four rules make it safe, and each has a test in `crates/storage/tests/it/account_keys.rs`.

1. **A chunk has a checksum of the keys that it names.** A checksum in the table is not enough: the intact table of
   another chain, or of a fork that operators abandoned, passes it.
2. **A process names only entries that it has itself compared with its state and fsynced**, in both tables. No
   durable count has to be stored or trusted. The price is whole keys for the first moments after a start.
   The keys of a loaded snapshot [became an exception](national-load.md#the-replay-and-the-key-tables).
3. **A block names only accounts of its parent's state.** The first design let a backfilled block use any index of
   the newer state. That block then held no copy of the keys that it created, so a replay from genesis needed the tables.
   Worse, the recipient of a declined payment could get its index later, on a fork that was then reversed. The account count
   at an old height is unknown without execution, but it has a bound: each entry creates at most one account, so with a
   highest paid index `m` and `n` entries, all indexes below `m + 1 - n` are older. So are those of genesis.
4. **Missing keys are not corruption.** They discard no block or snapshot. The staged blocks are decoded again once the
   start has replayed the state, so the lock survives too. Only if the start leaves that replay for later, or cannot do it,
   the lock is dropped and the `data_loss` flag is set, which is safe.

The first version broke rule 4 outside storage. The start removed every snapshot that it could not load, whatever the reason,
and before this change an unreadable snapshot was nearly always a corrupt one. A tester (a model) started a pruned sole node once
without `account-keys/`, and its state was gone for good although the tables came back. A start now removes only a snapshot that
is proven wrong, and prunes nothing above the state that it has reached. An error on one table also falls through to the other.

## The block file

The prototype reached 92.9 bytes for plain payments, but packed the outcome into one bit and assumed an expiry near the slot.
Transactions made entries arbitrary, so the codec became a general one: a flag byte says which fields are zero or repeat
those of the previous entry, down to 4-byte words of the signature. That costs a plain payment nothing, since the flags replace
the byte of the expiry. References are not compared with their predecessors: the load generator's share 8 bytes, which
would have improved the benchmark and nothing else.

The payment index fell from 14 bytes to 4.1. An entry keeps the position and 14 to 18 bits of the id, and a match is
confirmed against the payment, as before. The Bloom filters of recent blocks are no longer stored, but built from the index.

Files of earlier releases are not converted. A repair can thus replace a file by one of the other format while a cache
still describes the old one. The first version would then have searched the new index with the old page keys, and answered
`expired` for a paid payment. Cached directories now carry their format.

## The intake log

Zero-filling was the suspected cause, and it was about half: each segment was written twice, so that fsyncs would change no
file size. Removing the zeros would have looked as good in `write_bytes`, but each fsync would then commit the journal, which that
counter omits. Instead the file of a decided segment is renamed and overwritten. An end marker follows each record, and a
record holds its segment's number, so that a stale record is never replayed, even if a power loss keeps a record but not its marker.

The log also uses the codec of the blocks. Letting a block refer to its intake records, which would really write a payment once,
was rejected: blocks would depend on files in arrival order that also hold payments which were never included, and a second
copy would be needed later anyway to free them.

What remains above the record is the page that each fsync writes again. It dominates at low rates.

## Snapshots

Chains of differences were rejected. The two snapshots are independent so that one may be corrupt, and differences
against a common base would lose both with it. Keys are the part that never changes, so a snapshot omits them, and
has 8 bytes for an account and 32 for an unexpired id.

The default interval used to let snapshots write as much as blocks. It now allows 40 bytes a payment. With a state of mostly
accounts, the interval is about as long as before: 0.2 payments for each account, against 0.26. With one of mostly ids it is up
to four times as long, 2.2 million payments instead of 1 million at 40,000 a second.

## Results

`scripts/bench-history --nodes 2 --duration-s 120`, one run each, on 4 cores of a machine that was heavily loaded. Of the
offered 40,000 payments a second, 353a9c9 finalized about 27,000 and the new version, under more load, 18,000. A lower rate makes
the rewritten pages weigh more. Each row is the gain of one change, since each has a thread of its own.

| Bytes for each payment | 353a9c9 | New |
|---|--:|--:|
| Retained | 170.7 | **93.5** |
| Written: blocks (the codec and the index) | 214.2 | 108.4 |
| Written: intake log (reused files and the codec) | 284.1 | 118.8 |
| Written: snapshots (no keys, and the interval) | 93.8 | 39.2 |
| **Written** | 592.3 | **266.7** |

Of the log's gain, the codec gives 67 bytes, from the size of a record, and the reuse of files the other 98. Blocks write more than
they retain because the later proof dirties the file's last folio again, and because of orphaned blocks (not separated).

At 3,000 payments a second, `write_bytes` showed 6,858 bytes a payment for the old log, while the whole device wrote less than a quarter
of that. Linux cached each megabyte of zeros as one folio, and charged all of it to each record that dirtied it. The zeros of a new
file are now written in single pages. With that, a run of 1,700 s at 3,000 payments a second retained 93.7 bytes (170.9 before), and wrote 320.5:
95.1 for blocks (173.6), 21.0 for snapshots (83.8) and 202.9 for the log. The target of 280 is thus missed at this rate, because each of the log's
small commits rewrites a page. Longer commit periods would save that, but delay acknowledgements.

Offline commands have no state, and at first read each key with a system call. `verify-data` and backups now load the first 4 million keys.

## Code for earlier releases

The readers of the old block body, payment index and intake records are in `legacy/`, and their writers are deleted, except that of the
index, which a repair needs. An offline conversion would remove them too, but would rewrite years of history at an upgrade. The other
branches in storage each decode one older form of a current record in a few lines, and stay beside it. All of them serve stored data, and none an old program.
