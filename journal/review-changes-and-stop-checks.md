# Review of the fixes of changes, stop checks and own checkpoints

By a tester (a model), on real processes with slots of 2 s and about 5 payments a second.

**Held.** Each change took effect within 2 slots, no acknowledged payment was lost, and no node exited.

- One node grew to four. Then came a rotation with `next_key_file`, a replaced change, the rotation of a stopped node, and a removal.
- A rolling upgrade from 0.2.0 with stop checks, one rollback, a join beside both releases, and the activation of version 6. A deferred activation was replaced.
- Six rounds of stop checks on all four nodes at once stopped exactly one node each.
- "Most disks are lost" across a change: with backups of the earlier epoch, with one backup and three empty directories, and with one intact node. Payments were not checked here.

**Found.** [A node that was shutting down counted for a stop check](bug-stopping-node-counts-for-stop-check.md), and [a node's own checkpoint blocked recoveries](bug-own-checkpoint-blocks-recovery.md).

**Failed attempts.** By reading: a false exit code 4 from the check of the lock, and a restart that withholds the block of a saved lock. In the simulator: a flagged proposer that counts itself for the next set.

**Edited tests.** `a_split_between_two_changes_ends_in_one_epoch` still requires two rival terminal blocks and one outcome. `damaged_files_are_never_served_and_are_repaired` now allows true
ancestors of the lock, but requires that they link to the tip; with an intact tip it is as strict as before. The other edits follow changed signatures.

The verdicts on the limits are at the ends of [deferred blocks](bug-deferred-terminal-block-gets-votes.md), [stop checks](bug-concurrent-stop-checks.md) and [retired keys](bug-retired-keys-forge-history.md).
