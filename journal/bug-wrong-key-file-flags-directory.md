# One start with a wrong key file flags an intact directory

**Found by** a tester (a model), on two real processes. It is open.

An operator makes a rotation's new key the `key_file` before the change is in effect, sees that the node does not become ready, and returns to the
old key. The directory now has the `data_loss` flag. If the other nodes hold two thirds of stake, the node recovers by itself. Otherwise, as
with two nodes, the chain halts until `slotfin accept-checkpoint`. Release 0.2.0 resumed.

**Cause.** [`bind_to_identities`](bug-directory-intact-without-proof.md) saves the flag and the new identities at the start. The flag is right for the new
keys, and for the old ones only once the new ones have become ready.

| Option | Verdict |
|---|---|
| Refuse unknown keys on a member's directory | A node that was stopped during the rotation of a lost key starts in the same state. |
| Keep the flag in memory, and the old identities on disk, until the process is ready | Not built. If the watermarks reach the new epoch first, as by `watermarks import`, the proof by the last vote clears the new keys without a recovery. That proof must first be limited to records of earlier releases, which nothing marks. |

**Test.** `known_issue_other_keys_that_never_become_ready_leave_a_directory_intact`.
