# Review of failed reads, and of the stalled disk

A tester (a model) tried to break the [handling of failed reads](failed-reads.md) and the [limit on unwritten blocks](bug-stalled-disk-exhausts-memory.md), on real processes with a preloaded library.

| Attempt | Result |
|---|---|
| Each of 869 reads, opens, stats and listings of a sole member's start fails once | It became ready or exited with 1. No flag, and every payment stayed `finalized`. |
| The same for 2,359 accesses of `backup`, `restore`, `verify-data`, `export-balances`, `archive export` and `watermarks export` | No source changed, and each success had the usual output and files. |
| A lasting failure of each file, with one member and with four, and then the manual's way out | Two faults, below. With four members, an unreadable block was replaced from peers. |
| At 6,500 payments/s, a node's fsyncs hang for 48 to 88 s, and another node is killed | Finality resumed 2 s after the disk in two runs, and after 22 s with 4 MiB/s and the longest stall. In one of the first two, the chain halted before the node reached the limit. |

**Faults.**

- [A sole member without its newest `tip`](bug-lost-commit-record-discards-lock.md) could not continue. Fixed.
- A bad sector in only the proof of a block that a sole member must replay stops each start, which 0.2.0 survived. Moving that file away, as the manual said, lost the only copy of an intact block. The manual now copies the readable sectors, after which the node started. It still needs an operator.
- A failed `open` of a handover was reported as an absent `epochs/`. Fixed, without a test.
- A failed `stat` of an existing subdirectory is reported as "File exists", with its name. Unchanged.

**The sweep in CI** has one member and four, kills and power losses, epochs, a gap, and all the commands. It calls libraries, so it does not cover exit codes, the audit log, the account index or the replica's start. The runs above did, once.

**Replaced tests.** The scrub's test has all its earlier cases. That of the account index's panics no longer bounds the leaked databases at three, by design, and checks each delay instead.
