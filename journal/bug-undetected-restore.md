# An undetected restore can reverse finalized payments (partly open)

**Found by** the design of backups (a model), which documented it. A volume snapshot looks like a power loss, and a repeated `accept-checkpoint genesis` like a first start.

**Cause.** A node judged its directory only by the directory itself.

**Fix.** Three sources outside the directory now count. A vote in `audit_log` above the watermarks sets `data_loss`, once for each such vote. `accept-checkpoint` [asks the running peers](bug-outdated-checkpoint-accepted.md). It refuses `genesis` from a day after its time, unless `--late-start` is given.

**Rejected by reasoning, not built.** Raising the watermarks to the audit log's: after a disaster recovery they can forbid every vote on the accepted chain.

**Why the rest has no fix.** Take a quorum that loses power at time T and starts again at U, and one that runs on after T, has all its files returned to T, and starts at U. If every better informed node is absent, both have the same files, clocks and messages. The first must resume without an operator, so the second does too. The same holds for a repeated acceptance of genesis on its first day.

**Cost.** A network that first starts over a day after its genesis needs the flag.

**Tests.** `recovery::the_audit_log_reveals_a_rollback_until_a_checkpoint_is_accepted`, `recovery::genesis_is_refused_a_day_after_its_time_unless_the_start_is_late`, and the expected failure `recovery::known_issue_an_unmarked_rollback_without_an_audit_log_is_not_detected`, in the `node_process` suite.

**The test review (a model) objects:** the argument holds if all files roll back. The test rolls back only the data directory, which a configured `audit_log` reveals.
