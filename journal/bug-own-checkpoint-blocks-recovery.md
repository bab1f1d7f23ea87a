# A node's own checkpoint blocked recoveries from backups of an earlier epoch

**Found by** a tester (a model), in the review of [that file](bug-retired-keys-forge-history.md). All disks were lost after a change, the audit logs were not, and the backups were older than the change.

1. `accept-checkpoint` on a directory that had not been started since its restore succeeded. The node then entered the later epoch, and never finalized. `genesis` passed too.
2. The nodes showed `history_unavailable`, whose advice and runbook section did not lead to `reject-handover`.
3. A node that returned after the recovery with an empty `data_dir` stayed in the reversed epoch. It advised emptying `data_dir`, which changed nothing. With 0.2.0 it joined.

**Cause.** Only the node's start read the file, and the manual knew handovers only in `data_dir` and `checkpoint_file`.

**Fix.** `accept-checkpoint` reads the file through the same function, so it refuses and names the terminal block. The diagnosis and the runbook name `reject-handover`.
The third case stays a step for the operator: a node that dropped a handover because a quorum of the earlier set continues would be misled by retired keys again.

**Cost.** None.

**Test.** `a_node_that_loses_its_data_dir_still_knows_that_the_first_keys_are_retired` checks the refusal.
