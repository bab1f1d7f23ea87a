# Scenarios that still exceed the lag limit

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** Of 105 failing random scenarios, 45 failed at 6e5e48f, and 45 fail at 6211e52. Some passed and others began to fail, so the fixes between them show no gain on this set. The 47 of the table below fail at 92339bf, on lag, recovery or inclusion. Two of them, changes-105282 and changes-119731, pass at 56adabe and 80e501a by chance: of 12 seeds, 6 and 5 fail at 80e501a, and 4 each at 92339bf. None violates safety. At 7d386be, none of 800 fresh runs failed (600000..600400, with and without `--changes`); at 8ccf17f, seeds 364 and 409 with `--changes` do.

**Cause.** The groups follow trace counters of 51dd9d3. Only the files in the last column were traced again. Each of the 41 files with a slow uplink passes at 1,000 Mbit/s. The other six, and random-119307, pass if their kills and disk losses are pauses.

Each named group has an attempt, or R7's proof, in its entry; single files have none of their own. That proof covers a needed node that restarts while a third is absent. For the handovers and disk losses of that group, there is only the arithmetic in the table.

| Group | Failing files | Cause, and what was tried |
|---|---|---|
| [Socket backlog](bug-socket-backlog.md) | changes-106860, changes-109783, changes-118014, changes-118541, random-101723, random-105348, random-105972, random-116419, random-117479, random-12984, random-323, random-3876, random-4460, random-5613, random-6566, random-6672, random-8150 | See its entry, and the [window on bytes in flight](bug-large-host-late-after-outage.md). |
| [Slow catch-up](bug-slow-catch-up.md) | changes-102701, changes-105200, changes-110193, changes-110895, changes-117623, changes-118752, changes-119216, changes-119731, changes-903296, random-109107, random-110957, random-114106 | See its entry. [Serving a downloaded state](bug-redirect-to-synced-node.md) repairs none of them. |
| [R7's wait](bug-restart-wait.md) | changes-107416, changes-1619, random-115455, random-116075, random-119307, changes-116687 | In 1619 a wiped node waits 4 s after its sync, and the next slot starts up to 2 s later, of 8 s allowed. 115455 is alike. In 116687 a needed node repeats R7 after a handover. |
| [Raw certificates](bug-raw-certificate-loop.md) | changes-106181, random-108409, random-110358, random-115312, random-19252 | 108409 pulls 5 MB at 25 Mbit/s. 110358 is a [regression](bug-withheld-leaves.md). |
| [Large proposals](bug-proposal-overload.md) | changes-100316, changes-108206, changes-114036, changes-114059 | In 100316 no block is imported within its slot. 108206 is a slow catch-up. In 114059 a locked terminal block gets its child only after R7's wait. |
| Not traced | changes-105282 | Uplinks of 20 Mbit/s and no fault: clock lag 4, and one overdue payment. No attempt. |
| Liars on slow uplinks | changes-110939, random-14705 | In 110939 liars show a large host a quorum. Its votes then delay the block that the needed nodes fetch from it. 14705 recovers in 4.2 slots. Tried: [withholding lone votes](bug-deadline-splits-vote.md) and [local proving](bug-withheld-leaves.md). |

Seeds with `--changes` that pass at 51dd9d3:

- 500276 passes again, perhaps by chance: 30 other seeds of its file never failed. A needed node waited 7.5 s for the last part of a justified block; the cause was not found.
- 501480 still fails. All links fall to 25 Mbit/s while idle, and nodes queue 40 MB before they measure that.
- 500742 now applies its change, and still exceeds the lag by a slow catch-up. Its "safety violation" was the kind `incomplete_run`: most nodes were still catching up when the run ended. No node forked.

At 7699567, 14 runs of 700000..705000 fail, all on liveness. A star marks those that pass at 51dd9d3.

- Without `--changes`: 703221, 703386\*, 703573\*, 704276, 704374, 704650\*.
- With it: 700199\*, 700207\*, 700242, 700639\*, 701341, 701658\*, 701965\*, 702750\*.

Only two of them have fast links, both with slots of 2 s, in which R7's waits do not shrink:

- 703386: restored nodes that the quorum needs first sign 7.9 s after their start, and the round takes 1.8 s, of 8 s allowed.
- 702750: a quorum reconnects after 1.9 s, a needed node repeats R7 for 5.3 s, and the round takes 1 s.

The other twelve, and 364 and 409, have uplinks of 5 to 50 Mbit/s. They are not traced.

At 92339bf, 50 of the 20,000 runs of 800000..810000 fail, all on liveness. 51dd9d3 failed 90 of 40,000 other runs, so the rate has not improved. Of the 50, 27 pass at 51dd9d3, and have a star; the seeds that fail only there were not counted.

| Uplinks | Without `--changes` | With it |
|---|---|---|
| Some of at most 100 Mbit/s | 800102, 801759, 804195, 805082\*, 805372, 805794, 806764, 808281, 808906, 809015 | 800022\*, 800041\*, 800628\*, 800874\*, 801449\*, 801568, 801750, 802180\*, 802573\*, 803204, 804158\*, 804311\*, 805082, 805372\*, 805473\*, 806378\*, 806606\*, 806721\*, 807037\*, 807180, 807359, 807677, 807785\*, 808758, 808895, 809195\*, 809516, 809645 |
| Fast, with slots of 2 s | 806386, 807219, 808618\* | 800811\*, 802938\*, 804058\*, 804507\*, 804860\*, 807341, 807861\* |
| Fast, with slots of 4 s | 805122\* | 806225\* |

806225 is [fixed](bug-joiner-is-no-holder-of-its-log.md). The others are not traced, and have no proof. All on fast links have a kill, a wipe or a rollback, so R7's wait is the likely cause.

Further attempts, none kept. They ran beside 58aa5d3, which was undone later.

| Scenario | Attempt | Failing seeds, without and with it |
|---|---|---|
| `proposal-overload` (a flood beside a bare quorum) | No backup proposes while the blocks of over a third of stake are being imported. | 2 and 2 of 10 |
| `delay-and-loss`, 200 ms between sites | Turns always count from a quorum's clocks, since opposite skews often split step 0. | 17 and 15 of 20 |
| The same | A node that has not voted by a slot's end leaves out the next. | 10 and 10 of 10 |

`false-pre-votes-and-skew` then failed 5 of 10 seeds at 25 Mbit/s, and none of 20 at 1,000.

**Fix.** **Open.** `uplinks-of-5-mbit` and `overloaded-nodes` are not traced.

**Test.** The `known_issue_` tests of `slotfin-simulator`.
