# An undetected restore can reverse finalized payments

**Found by** the design of backups (a model), which documented it. A volume snapshot looks like a power loss, and a repeated `accept-checkpoint genesis` like a first start.

**Cause.** A node judged its directory only by the directory itself.

**Fix.** Three sources outside the directory now count. A vote in `audit_log` above the watermarks sets `data_loss`, once for each such vote. `accept-checkpoint` [asks the running peers](bug-outdated-checkpoint-accepted.md). It refuses `genesis` from a day after its time, unless `--late-start` is given.

**Rejected by reasoning, not built.** Raising the watermarks to the audit log's: after a disaster recovery they can forbid every vote on the accepted chain.

**Why the rest has no fix.** Take a quorum that loses power at time T and starts again at U, and one that runs on after T, has all its files returned to T, and starts at U. If every better informed node is absent, both have the same files, clocks and messages. The first must resume without an operator, so the second does too. The same holds for a repeated acceptance of genesis on its first day.

The test review (a model) objected that this needs *all* files to roll back, while the test returned only the data directory. The test now returns `audit_log` too. Without an `audit_log`, the data directory is all that a node writes, and all that the systemd unit or a read-only container lets it write, so there is no location for a further default file. Three other signs were examined by reasoning, and none was built:

| Sign | Why it fails |
|---|---|
| The age of the last write | A long power loss gives the same age. |
| A change time later than the last write | A volume snapshot restores that too. A `chown` of each volume, which container platforms do at a start, would flag every node and halt the network. |
| The node's own vote, above its watermarks, in a peer's certificate | It needs snapshots of different slots. The newest node and up to a third that the certificate omits still look intact. That is over a third, with which the network must resume after the others' marked restores. Counting only the signers as intact would halt it when one node is restored and a third is down. |

So this is a limit of the fault model, and the README lists it as one. Generated configurations and the systemd unit now set `audit_log` outside `data_dir`, which leaves snapshots of whole machines. Below a third of stake, [leases](leases-with-floors.md) make those harmless.

The same holds for two processes of a node with a third of stake. Each can reach a quorum through peers that the other does not reach, and to each side the run equals one in which the other process has crashed. That run must go on.

**Cost.** A network that first starts over a day after its genesis needs the flag.

**Tests.** `recovery::the_audit_log_reveals_a_rollback_until_a_checkpoint_is_accepted`, `recovery::genesis_is_refused_a_day_after_its_time_unless_the_start_is_late`, and the expected failure `recovery::known_issue_a_rollback_of_the_audit_log_too_is_detected`, in the `node_process` suite.

## Review

A tester (a model) tried to refute these arguments, by reasoning. **Only a part is impossible.** [The attempts](rollbacks-after-review.md) followed.

| Case | Verdict |
|---|---|
| A third of stake restored with its machines | The argument holds for files, clocks and messages. It overlooks the hypervisor's [VM generation ID](https://uapi-group.org/specifications/specs/vmgenid), which changes at a restore and not at a restart. A node could record it. Not every platform has one, and whether an unprivileged process on Linux can read it was not checked. |
| Damage to both newest copies of the lock | **Not impossible.** A power loss can tear both only because their fsyncs overlap. With one after the other, two bad copies would prove damage. That costs a fourth fsync in each slot, which [slow disks](slow-disks.md) cannot afford. `audit_log` reveals it, unless a power loss drops its last line too. |
| A replaced process that was killed before it learned that | **Not impossible.** The replacement starts with the flag, so it recovers from two thirds of stake other than its own node. The original's next recovery shares a third with those. If they durably kept the replacement's signed statement of its directory, the original would learn of it before it signs. That needs a new message, an fsync for each such recovery, and a model check. The expected failure is `restores::known_issue_a_directory_that_returns_after_its_replacement_is_flagged`. |
| Two processes of a node with a third of stake | The argument holds: after a partition, the two quorums share only that node. |
| A process resumed from a snapshot of its memory | **The argument does not cover it.** Below a third of stake, it escapes the floors only because a lease belongs to a boot id, which the snapshot keeps. Its sessions cannot survive, so a new floor for each session would treat it like a restart. Each reconnection could then cost a vote. From a third on, it is the first case. |
