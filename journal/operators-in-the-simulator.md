# Operators' actions in random runs

**Problem.** Testers halted the chain with a rotation beside a crash, and with a stop beside an accepted change. Random runs had found neither: every simulated node had its next keys,
acceptances were submitted at once, and nobody asked the stop check. The liveness check would also have excused those halts, since over a third was absent.

**Design.** `--operators` draws, for each change, a deferred change before it, rotated nodes without keys, a crash after an acceptance, and up to three simultaneous stop checks.
It has its own random stream and is an option, so earlier seeds keep their scenarios, and no scenario file has keys that a run on processes would ignore. Two checks
fail a run if a handover, or an allowed stop, costs a quorum where the nodes could have known. With the [rotation bug](bug-rotation-defeats-quorum-guard.md) restored, 10 of the 24 seeds in CI fail.

| Nodes | Seeds | Failed |
|---|--:|---|
| Drawn | 200 | none |
| 3 | 2,100 | 4215, a halt; 4847, a false alarm |
| 4 | 1,900 | 1718, a false alarm |
| 5 | 800 | 2988, a false alarm |

These 5,000 seeds ran after the [first find](bug-change-proposed-without-quorum.md), and before the second was fixed. The false alarms blamed a stop for the later crash of a second process,
so the two checks now leave duplicated nodes out. Earlier, runs ended before their third change had had its time.

**The second find** (seed 4215). A wiped member had recovered and signed, but was not ready yet, so it still had the `data_loss` flag. It counted for the next set, of which it had over a third.
After the handover it had to recover again, without two thirds of intact stake, and the chain halted. A flagged node now never counts for the next set, which delays a change until that node is ready.
A flagged proposer still counts itself, and relies on the voters' deferral. The test is `a_change_waits_until_a_needed_member_has_cleared_its_flag`.
