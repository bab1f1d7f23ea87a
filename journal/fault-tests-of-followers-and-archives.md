# Fault tests of followers and archives

Model-run tests on real processes, from c7050bc on: networks of 1 to 4 nodes with 2 s slots, unless stated, and a mock upstream
that delays, replays, pads or alters a real node's answers. The machine was busy, so delays below a second mean nothing.
No run gave a wrong answer or lost data. The finds were of one kind: an untrusted server could choose a cost.

## Finds

| Trigger | Effect | Control |
|---|---|---|
| An upstream appends 62 MiB to each body and keeps the answer open, beside a good one | 1,251 to 1,718 MiB at a follower with `budget_mib = 256` | 36 to 40 MiB |
| An upstream answers `/v1/sync` after 14 s, beside a good one that once takes 2 s | A block is 11.1 s late (4 s slots); with three late upstreams 14.3 s, and stale | At most 0.4 s |
| `archive.json` has 250 MiB: 4.5 million files, nested brackets, or one string | 419, 544 and 1,050 MiB at a follower; nodes run the same code | 35 MiB |
| The only upstream refuses states, and omits the proofs of blocks | 909 MiB after 338 of 1,030 blocks with 5,000 payments each, and nothing finalized | Complete at 363 MiB |
| An export is killed, or a copy runs beside it | An incomplete file has its final name, although files are called immutable | |
| `last_slot` in `archive.json` is wrong | `archive verify` passes, although look-ups of receipts select files by that field | |

With the padding no longer buffered (a365054), the first run peaks at 55 to 60 MiB.
Once a penalized upstream is asked too, one repetition of the second delays no block by over 0.9 s, except that of the 2 s answer.

**Sync without proofs is open.** Sync limits the blocks in memory only while it writes, and it writes only at a proof that the sender
may omit. 900,000 payments showed little (296 against 216 MiB), because the download window holds 524,288. Stopping at that limit would
also stop a sync from an honest peer that lacks proofs. A fix must store the blocks that headers link to the target without a
proof of their own, as backfill does.

**Late is worse than silent.** The existing test had a silent upstream. A late answer sets that peer's latency, and so its next
timeout to 28 s, while one timeout of the good upstream keeps it from the candidates for 30 s. Among 16 peers another is always
left; among two, none is. I first blamed the false epoch that the same mock claimed. That claim alone delayed four handovers by at most 0.1 s.

**One limit for all reads.** Every read of an archive could have 256 MiB, which the largest block needs. The manual tells all
pruning validators to name the archive, so one server could have ended all of them on 1 GiB machines. The index and a table now
have at most 16 MiB, and a block's records what its header allows. A backfill authenticates that header first. The three indexes then
peak at 60 to 61 MiB. Parsing the index as a stream would not have bounded its list of files. An export refuses to write an index or a
table that no reader accepts; no test reaches those sizes.

**Final names.** Files are now written under `.partial` and renamed. A kill between that rename and the index's still leaves a
complete, unlisted file, which the next export replaces. Closing that window needs a roll-forward or the last height in each name.
I chose neither: the manual now says to copy after a successful export, in the same job.

## From the manual alone

A follower and a follower of it were ready in 0.6 s, and ended waits about 0.1 and 0.2 s after their node. After all four nodes had
pruned, a wiped validator and an old receipt came back from an archive behind Caddy. I had to guess twice: how to export from a follower,
whose configuration was refused (fixed meanwhile), and what "copy `archive.json` last" means while an export runs.

## Without a find

| Run | Result |
|---|---|
| 65,000 altered or constructed requests to `/v1/sync` | No exit |
| 45 starts of followers whose upstream altered 60% of its answers | No exit, and the sampled blocks were right |
| Three handovers, one of them an activation; followers that ran, had stopped, were new or had a checkpoint | Equal statuses and statements; 57 receipts verify, from followers and from the archive; exit code 5 without support |
| Pruned upstreams; an archive with a truncated, a missing and a misplaced file; 25 kills during sync and backfill | 3,400 ids at nine processes in each round: `finalized`, `syncing` or `pruned`, never `expired` |
| Clocks stepped by -30 s, +30 s and a year, or wrong from the start | Stale or not ready, with the right diagnosis, and ready after the correction |
| `pay` and a repeated payroll with such a follower first in the list | Paid once |
| A rolled-back directory, and reports replayed 10 s or 3 s late | Not ready, or ready one block below its earlier height: within the 2 slots of the manual, but weaker than a node's promise 16 ([since fixed](followers.md#readiness-after-a-rollback)) |
| A rotation and a join, while three followers are killed, paused and wiped, and 115 of 343 exports are killed | 67 events without a gap, no wrong status of 4,542 ids, and an intact archive |
| A member started on a follower's directory | Refused |
| 40 clients download states from a member during a handover | The follower is at most 0.4 s late. I expected a stall, because requests for handovers share that queue. |

Not run: a forked network, forgeries by retired keys, TLS, and a flood of recent blocks on a limited uplink. The last
[followed later](followers.md#followers-and-the-uplink).
