# Faults that a node showed late or never

**Found by** testers of operations (models), who reported the kinds without scripts.

**Reload.** It read the configuration and both key files before it applied anything, and handled one signal at a time. A
key file that is a pipe without a writer, or on a hung mount, thus blocked that reload and all later ones, without a log line.
Reopening the audit log also held the signer's lock during the `open`.

Each read now has a thread and a timeout of 5 s, and its late result is dropped. Peers are applied before any key is read.
A thread in `open` cannot be cancelled, so each kind of file has at most 16 blocked ones. One limit for all kinds would let a
blocked key file stop the reloads of peers after all. `O_NONBLOCK` would cover pipes but not mounts.

**Layouts.** A block is finalized by a rename from `staged/` into `blocks/`. With `blocks/`, one of its segments or `staged/`
linked to another volume, the node connected, voted, and exited at that rename. A link to an unmounted volume, or a file in
place of a directory, can fail as late as the first change of the validator set.

| Option | Verdict |
|---|---|
| Copy when the rename fails | It puts a copy and two fsyncs of each block on the path to finality. |
| Compare device numbers | Two bind mounts of one device also refuse the rename. |
| Try the operations with an empty file before the start | Chosen. It also finds directories that another user owns. |

Both directories together may still be on another volume, and so may each of the others.

**A status that said "signs".** The status came from the recovery and from a detector of stalls, which counts a saved lock as
progress. A node whose watermarks were in a later epoch, or above its lock, thus followed the chain, never voted, and showed no
blocker. The status now tries the vote of two slots ahead on a copy of the signing guard, and shows `watermarks` if that is
refused. The node still announces duties, so its peers count it as live; only its own `/health` shows the fault.

**Height 0.** Block files and peers repair every other header record. That of genesis was written once, so its damage failed
`verify-data` for good. A start now rewrites it.

**Tests.** `stalls::watermarks_that_forbid_every_vote_are_reported`,
`blocked_files::a_blocked_read_of_a_reload_is_logged_and_delays_no_other_setting`,
`refusals::a_layout_of_data_dir_works_or_is_refused_before_the_node_starts`, `repair::a_start_repairs_the_header_record_of_height_0`.
