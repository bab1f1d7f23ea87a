# Rollback detection is on by default

**Problem.** A volume snapshot keeps inodes, so a restored `data_dir` looks like a power loss. Only a vote in `audit_log`
above the watermarks reveals it. A design review (by a model) found that no generated configuration set that key, and that
the systemd unit could write nowhere but in `data_dir`. It also found that a mistyped `audit_log` cut the file that it named
after its last newline, which empties a key file of one line.

**Where the default lives.**

| Option | Verdict |
|---|---|
| A built-in path beside `data_dir` | Its parent is read-only under systemd and in containers, so existing nodes would stop starting. |
| `$LOGS_DIRECTORY` if the key is absent | Offline commands do not see that variable, and a generated relative path would point into `/etc`. |
| `slotfin genesis` writes the key, and the unit sets `SLOTFIN_AUDIT_LOG` | Chosen. An old configuration gets detection with the new unit. |

A log that is on by default needs rotation: with 256 validators a vote's line has about 1.6 kB, or 70 MB a day by
calculation. A rotation leaves an empty log until the next vote, and for good on a stopped node, which would switch
detection off without notice. A start therefore also reads the log with the suffix `.1`, and `deploy/logrotate.conf` keeps
that file uncompressed and never rotates an empty one.

**The content check.** Appending a newline in place of the truncation still damages a key file, and leaves a malformed line
for outside checkers. The file must now be empty, or its last complete line an audit entry, and the rest a prefix of one.
Zeros count as unwritten bytes, since the log is not fsynced. The test tears a line at every byte.

**Limit.** A snapshot of the whole machine restores the log too. No node can detect that.

**Tests.** `audit_log::tests`, `recovery::a_rotated_audit_log_reveals_a_rollback`,
`setup::generated_configurations_and_the_systemd_unit_keep_an_audit_log_outside_data_dir`.

## Writing the log

Lines are appended without an fsync. A file that does not end with an audit line is refused and left unchanged.

## The present format

A line is `{"kind": "proposal", epoch, validators, slot, root}` or `{"kind": "vote", validators, slot,
head, source_round, source_root, target_round, target_root}`. `validators` lists indexes in the
line's epoch, which for a vote is the upper 32 bits of its rounds.

A start reads the file with the suffix `.1` if the current one has no vote.
