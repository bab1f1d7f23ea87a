# After a disaster recovery, the updates of every new backup failed

**Found by** a tester (a model), on real processes: "its key at index 201 differs from that of another table".

**Cause.** A restored node keeps the keys of reversed accounts at the end of its tables, and overwrites one with each new account. Each backup copied
them, and its next update took the first overwritten key for a foreign table.

| Option | Verdict |
|---|---|
| The node truncates its tables to its accounts | Intake records of a restored node name later accounts, and existing backups stay refused. |
| Compare only the keys that the backup's tip can name | A backup does not know its number of accounts without a replay. |
| Overwrite the backup's keys in place | A foreign table would destroy the backup before the verification fails. |
| **Write new tables into the update, and verify every block with them** | Chosen. |

**Fix.** Tables still grow in place while they agree. At the first difference, the update writes both to its subdirectory, and verifies all old blocks
in full, whose checksums cover the keys that they name. A foreign table fails that, and the backup stays unchanged. Where a node's own two tables
differ, as between its two writes, the first counts.

**Cost.** Such an update takes as long as a verification of the whole backup.

**Test.** `an_update_follows_a_node_that_overwrites_the_keys_of_reversed_accounts`, which also interrupts it at each operation. The foreign table
of `a_refused_update_changes_nothing` is still refused, with the verification's message.
