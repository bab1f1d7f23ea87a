# Models of the stored lock and of an activation

**Problem.** Two rules had changed with only an argument: the [saved lock as a watermark](slow-disks.md), and the [activation of a version](protocol-versions.md). The first
argument had already been wrong once, about damage to one file.

## The stored lock

A model with a value for each file would have repeated our reading of the storage code, which is where that fault was. So this one runs the real `DataDirectory`, `ChainStore`,
`Signer` and `LeaseProtocol` on a disk in memory. A state holds the files at the last start and the steps since then, and each transition replays them.

- One node has all stake. Among peers, leases hide whatever one disk forgets.
- A stop within a step leaves each written file old, new or torn, in every combination. A start that discards a lock is killed at each disk operation.
- The lock's [duplicate](bug-damaged-lock-copies-roll-back.md), which has no fsync, is lost, torn or kept at each stop.
- Any one copy of the watermarks, the lock or its block can be damaged before each start. `accept-checkpoint` may follow the loss of the block.
- No vote may conflict with a released one, and damage to the lock's copies alone may not block a vote.

CI explores two slots with one stop and one slot with two: about 2,000 states each, and 2.4 core-seconds with the omissions.

| Finding | Effect | Fix |
|---|---|---|
| A start read the lock from its one intact buffer, and left the other behind. | Damage to that copy before the next lock allowed a surround vote. A directory of an earlier release began in that state too. | A start repairs the other buffer, unless the disk is full. |
| `accept-checkpoint` compared the source watermark with the lock, and then opened the chain, which discards a lock whose block is lost. | It cleared the flag of a node that could never vote. | It compares them again afterwards. |

| Left out | Counterexample |
|---|---|
| The mirror; its repair; the limit of one damaged file | a surround vote |
| Saving the source before a discard | a surround vote after `accept-checkpoint` |
| The lock before the source watermark | a halt after a power loss |

**A failure.** The first version never ended: each repeated start of a flagged node wrote another sequence number, and so was a new state.

**Limits.** Proposals and finalization are not modelled. Damage to the watermarks and then to the lock's block makes `accept-checkpoint` an unmarked rollback, as the fault model says.

## Activation

Five nodes with stakes 1, 2, 2, 3 and 4 are upgraded, rolled back, stopped and started at any time, and a faulty proposer offers the block from the start. The thresholds are the chain's own function;
the rest is abstract, and the chain's tests show that the code follows it. There are 7,381 states, and no violation of these:

- No release without support runs on a directory that may hold the block. So a rollback is a restart that keeps its lock, and the handover model still excludes forks.
- Until the first vote, any node may be rolled back and a third may be stopped, and an honest proposer's block has a quorum.
- After it, the supporting nodes stay a quorum while a sixth is stopped or rolled back.

Each of seven omissions has a counterexample. The threshold of two thirds is not needed for the last property, which follows from the sixth. Without it, proposers
keep offering a block that has no quorum, and lose their slots.

**What the promise is not.** A node that was unreachable at the first vote counts toward the sixth even after it returns, because it may return without support. And a block that is passed over
still gets votes if no other arrives, which the model leaves out: a faulty proposer can then activate beside more than a sixth without support, until those nodes are upgraded.
