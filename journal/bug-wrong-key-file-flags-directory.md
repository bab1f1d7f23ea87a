# One start with a wrong key file flags an intact directory

**Found by** a tester (a model), on two real processes.

An operator makes a rotation's new key the `key_file` before the change is in effect, sees that the node does not become ready, and returns to the
old key. The directory now has the `data_loss` flag. If the other nodes hold two thirds of stake, the node recovers by itself. Otherwise, as
with two nodes, the chain halts until `slotfin accept-checkpoint`. Release 0.2.0 resumed.

**Cause.** [`bind_to_identities`](bug-directory-intact-without-proof.md) saves the flag and the new identities at the start. The flag is right for the new
keys, and for the old ones only once the new ones have become ready.

| Option | Verdict |
|---|---|
| Refuse unknown keys on a member's directory | A node that was stopped during the rotation of a lost key starts in the same state. |
| Keep the flag in memory, and the old identities on disk, for any other keys until the process is ready | Keys with an index vote before they are ready, and `watermarks import` raises their watermarks. The proof by the last vote would then clear them without a recovery. |
| **The same, only for keys without an index on a member's directory** | Chosen. Such keys sign no vote, and `watermarks import` refuses them. |

**Fix.** The process has the flag, and the record stays as it was. It saves its identities and the flag before any of these:

- Its keys get an index.
- It sets or clears the flag. So it cannot clear a flag for the old keys, and a loss that it detects stays recorded.
- It raises the target round of the watermarks. That could hide a rollback from the old keys' audit log, or give the new keys the proof by the last vote.

Until then it can only add finalized blocks and raise the lock and the open slot, as the old keys' process would have.

**Cost.** None in speed or format. If the chain runs without the node and peers admit the new keys, the process becomes ready as an observer. The old keys then have the
flag, and recover from the peers that kept the chain running.

**Test.** `other_keys_that_never_become_ready_leave_a_directory_intact`, and `other_keys_that_get_an_index_or_become_ready_take_a_directory_from_its_member`.
