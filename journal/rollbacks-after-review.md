# Three rollbacks that a review found possible to fix

**Problem.** A [review](bug-undetected-restore.md#review) refuted three claims that no program can notice a rollback. Any remedy must obey one constraint: a wrong `data_loss` flag on a third of stake halts the chain, so neither a kill, nor a power loss, nor a lying peer may set it.

Damage to both newest copies of the lock is [fixed, except after a power loss on a slow disk](bug-damaged-lock-copies-roll-back.md). The other two stay open.

## A replaced process that was killed before it learned that

Its directory returns without the flag. Until it has recovered, it counts as a faulty node, so the harm needs a third of stake. These designs were judged by reasoning, and none was built.

| Design | Obstacle |
|---|---|
| A peer names the last boot id that it has answered, and the directory lists its own | One liar could flag every node. |
| The same, from over a third of stake | Peers keep boot ids in memory. And if they are reachable, L4 already regains their position. The harm needs them to be absent or restarted. |
| Each directory has a random id. A flagged process signs it, and its peers fsync that before they answer its recovery. | It is sound, but see below. |

The third needs more than the review counted:

- **The directory must not count as intact before it has asked.** Today it counts at once, also for others' recoveries. So each start needs a first round with a quorum, in which unchecked nodes answer.
- **Statements need an order.** The replacement's directory meets the original's older statement, and must not take it for its successor. Clocks give [no order](bug-replaced-process-displaces-replacement.md), so each statement needs a number above all that a quorum holds, which is a further round.
- **A statement may count only once its process has recovered.** Otherwise an abandoned trial start flags the intact original, and halts the chain if that node has a third of stake.
- A wiped peer must regain all statements, a handover must carry them, and 0.2.0 stores none.

**No fix exists without new stored state at the peers.** Compare two histories: the node was down, or a replacement ran meanwhile and is now gone. In the harmful case, the peers that
the returning directory reaches have restarted, or never met the replacement. Their files record no process of another node, and the directory is the same in both histories, so all its inputs are equal.
A flag in the first history would halt the chain after an ordinary outage of a third of stake. Signed boot ids in the peers' memory would pass the test below, but not cover that case.

The third design is a new rule beside L4, with a message, a file and a model. The expected failure is `restores::known_issue_a_directory_that_returns_after_its_replacement_is_flagged`.

## A process that resumes from a snapshot of its memory

The review proposed a new floor for each session. It was tried on `LeaseProtocol` with four nodes: the three peers discard the node's lease, as they would at the end of a session.

| Case | Today | With a floor for each session |
|---|---|---|
| The snapshot is from before slot 2, in which the process has then voted | A second permit, from a lower source | Refused |
| The snapshot is from slot 2, after the peers' reports and before the vote | A second permit | **A second permit** |
| No snapshot: the node only reconnects in slot 2, before its vote | A permit | **Refused** |

So it is half a fix, at a price. In the second case the process needs no message, so nothing that peers do can stop it. That window is part of every slot. To close it, a quorum must record the block of each vote before it is signed, which is a further exchange in each round. And the third case lets a node's flapping link, or a needed peer that keeps reconnecting, cost a vote in each slot. A remedy without that price: a process repeats L4 when its peers' answers show that they have seen nonces which it has not created. It needs a field in each answer and over a third of stake as witnesses, and it leaves the second case too. Neither was landed.

The expected failure is `known_issue_a_process_resumed_from_a_memory_snapshot_gets_no_permit_for_a_later_used_slot`, in `crates/consensus/tests/lease_protocol.rs`. It shows the first case. No real machine was resumed.

## Review

A tester (a model) tried to refute both arguments, by reading and reasoning. **Both conclusions hold, but two premises are too strong.**

| Attempt | Verdict |
|---|---|
| Peers' files do record a replacement: its votes are in their certificates. A vote above the directory's watermarks proves the rollback, and no liar can forge it. | No fix. A peer with that certificate has a position that L4 regains anyway, and a vote need not be in any stored certificate. |
| They also hold its signed address record, in `addresses.*`. | No fix. It is saved in the background, not before the peer answers. Its sequence is a clock, and an abandoned trial start signs one too. To repair that is the third design. |
| The operators rotate the node's keys with each replacement. | It needs no new state, and the old directory's votes no longer count. But it is a procedure with a change of the set, and detects nothing. |
| A resumed process needs no message to sign, but it needs a new session to send. It could withhold its votes until that session shows no unknown nonce. | It closes the second case among honest peers only. A lying peer can keep the old session's keys, and read the vote. |
| A resumed process reads its watermarks from the disk before each vote. | It covers a snapshot of the memory alone, without new state. It fails if the disk returns with the memory, as in a snapshot of a machine. |
