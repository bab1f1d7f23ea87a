# Failed reads

**Problem.** `StorageError::is_data_loss` included `EIO`, so that a bad sector would heal like a wrong checksum. Its callers remove, truncate and flag. Testers (models) injected one `EIO` into real processes, and found six bugs with that root.

**Rule.** `is_data_loss` holds only for bytes that were read, or for an absent file, and alone permits a removal or a flag. `is_unreadable` adds `EIO`, and permits only another copy, or a replacement by verified bytes.

| Option | Verdict |
|---|---|
| Repeat each read a few times, and then call it corrupt | Rejected: an outage of a volume outlasts any retry, and the loss is the same. |
| Exit at every `EIO` | Rejected: one bad sector in an old block would keep a node down although peers have the block. |
| Rename the file instead of removing it | Rejected: the next start would still lack the block or the lock, and set the flag. |
| Use another copy where one exists, and otherwise exit | Chosen. |

Blocks become missing, so peers replace them, and the core repeats the local read in each slot. A snapshot is loaded only by a start. Reading it again in the background could cost gigabytes in each slot, so a node whose sync stalls for 15 slots exits instead.

**Cost.** A bad sector in `watermarks`, `lock`, `tip`, `node-record`, `intake/`, `staged/`, `epochs/` or a small value stops each start until an operator replaces the file by its readable sectors. Before, the node continued, and lost that data. A bad sector in a block's proof makes the whole block missing, and `backup` fails on any unreadable file that it used to omit. No format changed.

**The sweep** (`read_faults` in the chain's test cluster) fails each read, `open`, `stat` and directory listing: once, as a bad sector, and as the start of an outage. Beyond the six bugs, it found:

- A node whose only usable snapshot failed once, and whose peers had no state, waited for ever.
- A failed read of a header made `backup` call an update "another history".
- An update dropped a header of the earlier backup whose read had failed.
- `archive export` blamed a lost header, and did not name the file.
- After a failed `open`, `verify-data` reported an intact staged block as absent.

Reading found more, each with a test except the first:

- The readers of earlier formats ran after any error. An `EIO` in one attempt and a mismatch in the other passed for corruption.
- The rebuilding of a lost `tip` skipped a block whose read failed, and so lowered the tip.
- `accept-checkpoint` advised "A damaged last copy", which reverses payments.
- Pruning removed a block without saving its header.
- Unreadable `addresses` or an unreadable rotated audit log counted as absent, and one `EIO` discarded the account index.
