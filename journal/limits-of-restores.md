# What no program can tell about a restored directory

**Question.** Four known issues concern restores, pruned headers and gaps. Which can lose, reverse or misread a payment, and
which could any program fix? Each is judged by two histories that give the program the same input, and need different answers.

| Case | The two histories | What the node does in both |
|---|---|---|
| A backup of format 1 lacks a snapshot or an intake segment | The file was removed, or the node had none yet. The bytes are equal, since that format has no manifest. | The commit record lists every block, so a missing block is refused. The state is replayed. Intake holds only unfinalized payments, which have other holders or expire with that status. |
| `restore` gets another node's backup from before this node's keys | The keys are the owner's rotated ones, or a joiner's. The change that tells is in no input. | The blocks are the same on all nodes. The `data_loss` flag keeps the lock and the watermarks from being relied on. |
| A returning node finds no peer with the headers above its tip | The chain continued from that tip, or operators restarted it from older backups. Only those headers link two blocks, and a release before format 3 deleted them everywhere. | It serves none of its old blocks, so it never shows both chains. It exits with 4 if the headers appear and conflict. |

In the third case the payments were reversed by `accept-checkpoint`, which says so. The node could refuse to continue, and at
first [did](bug-headers-lost-with-replaced-disks.md). That undoes no reversal, and it halts every honest return.

These three are now limits in the manual. Their expected-failure tests demanded what no program can do, and were replaced by
tests of the last column:

- `backup::a_backup_of_format_version_1_without_its_snapshot_keeps_every_block_and_the_flag`
- `foreign_files::a_backup_that_is_restored_with_unknown_keys_serves_whichever_node_they_belong_to`, which existed
- `ancestry::a_node_serves_no_block_of_a_fork_below_headers_that_no_peer_has`

**The fourth stays a known issue.** [A file below such a gap](bug-returned-files-below-gap.md) that vanishes and returns is not
served again. A program could fix that, by storing which former tips it once served. But it loses and misreads nothing: the
file stays, backups include it, and each query that needs it gets 503, never `expired`.

## Review

A tester (a model) tried to refute the table. Its three rows hold: in each, the inputs are equal.

That `accept-checkpoint` must reverse payments is true only if no copy exists. It also reversed those that a configured archive held, without a word, and [now refuses](bug-checkpoint-accepted-below-archive.md). It could also [not keep an intact last block](bug-lost-commit-record-discards-lock.md) whose commit record was lost. Two things remain that a program could do. A node could continue from an archive's higher blocks, which have finality proofs; today it only backfills from them. And the command could ask followers, which the operator must now compare by hand.
