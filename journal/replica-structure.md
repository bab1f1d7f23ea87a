# The replica's vote rounds, pacer and control plane

**Problem.** A design review (a model) counted 31 fields of `Replica` that 11 files shared. `SlotDuties` had eight flags for one slot, and its `vote_time` meant first the request and then the release. The measured hop entered deadlines in 14 files. `late_rounds.rs` held a deadline, the shedding for slow disks and the duplication of packets. Four parts sent control packets themselves, and three places listed all peers for a broadcast.

Three planned changes each had to touch all of that: leases put a report into statuses, answers and pre-votes; digests send those through collectors; and a transport for lossy links changes the redundancy. The prototype of the digests had edited six files of the replica to reroute two messages.

**Decision.** Three parts, with no change of behavior.

| Part | Owns | Replaces |
|---|---|---|
| `VoteRound` | The phase of a slot's vote (`PreVoting`, `Signing`, `Released` or `Shed`), of its proposal, and of its check for a split | `SlotDuties` and three fields of `Replica` |
| `Pacer` | Deadlines, as pure functions of the clock, the pacing and the hop | The arithmetic in seven files, and both checks of `Pacing` |
| `ControlPlane` | Recipients of announcements, routes, redundancy, and the author of a received message | The sending functions of `Context`, and the sends of the failure detector, the pre-vote and the pulls |

`replica/phases.rs` reads the state that decides a wait, reduces it to a small enum (`RoundProgress`, `HigherLock`), and asks the pacer for the time.

**Options.**

| Option | Result |
|---|---|
| The parts return messages, and the replica hands them to the control plane | Chosen. A part cannot bypass it, and the tests of the pulls no longer decode packets. |
| The control plane inside `Context`, which every part already has | Fewer edits, but any part could still send, and collectors need the failure detector, which `Context` must not own. |
| One `send(message, recipients)` | Digests must know what a message is for: an announcement may go through collectors, but a probe and its answer are bound to one session. So there is one function for each purpose. |
| One phase enum for the whole slot | The proposal, the vote and the split check are concurrent: a backup requests its block while it pre-votes, and a slot can split with or without this node's vote. One enum would have their product as its states. |

The timeouts of the challenges of R6 and R7 stay outside the pacer, because the leases delete them. Probe periods stay with the failure detector, which measures the hop.

**Check.** The simulator's JSON reports, which include each node's traffic and each slot's work, are byte-identical to those of 353a9c9 for the random seeds 0 to 99, and 100 to 199 with `--changes`.
