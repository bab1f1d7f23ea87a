# A backup update exited with 0 although an old block was damaged

**Found by** a review of the recorded limits (a model). The runbook advised a restore "from time to time" instead. Until then, the node
could prune the only other copy.

**Cause.** An update read only the first and the last block of each old range.

| Option | Verdict |
|---|---|
| Verify all old blocks as `restore` does | It costs as much as a first backup, 2.9 µs a payment, and repeats hashes and signatures that have been verified. |
| Read a rotating share of them | Success would still not mean that `restore` accepts the backup. |
| **Read all checksums and links** | Chosen. It finds any change since the full verification, and decodes nothing. |

**Fix.** A block with a wrong checksum or without a file is not kept, so it is copied again, or becomes a reported gap if the node has pruned it. A
block that does not link to its child ends its range, and the verification of the range's ends then fails the update.

**Cost.** Each update reads the whole backup: 24 GB for each day of history at 3,000 payments a second. It writes no more than before.

**Test.** `an_update_replaces_a_damaged_earlier_block_or_fails` and `a_damaged_earlier_block_that_the_node_has_pruned_becomes_a_reported_gap`.
