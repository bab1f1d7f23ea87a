# Restarted peers let a replaced process sign beside its replacement

**Found by.** The [design of the boot id guard](boot-id-guard.md) (a model), which documented it.

**How it showed.** A node is cut off and replaced. Its peers restart, and the original reaches them first. It signs at once, also for the slot in which the replacement has voted.

**Cause.** Only the peers' lists of refused boot ids kept the original from signing, and they are in memory.

**Fix.** Each answer names a *lease*, which ends when the peer restarts or answers another process of the asker. A new lease counts for R6 and R9 only once a quorum of valid ones has answered after it began, which shows that no other process has recovered. Without such a quorum, the node repeats R7. The repetition takes effect only when its wait ends, so it costs nothing if valid peers were merely slower to reconnect. A lease from before a handover is valid after it, so no slot is lost there.

**Found by a tester of the fix (a model).** The repetition first needed over a third of intact stake, as a start does. Three nodes with one dead link then halted when the middle one lost its disk, because it keeps its flag until it finalizes. Dropping the condition let a replaced process recover from two wiped peers, and surround a vote of its replacement. Instead, a flagged peer now counts as intact once it has completed its own recovery. So does the node itself; a second tester (a model) found the same halt without that.

The same tester found that one liar could halt four nodes after any restart. The repetition started only if the *reachable* valid peers were no quorum, and a liar stays reachable by answering old nonces, which confirm nothing. It now starts whenever a quorum has answered a nonce and an earlier lease is still invalid.

Rejected by reasoning:

- Storing the refused ids. It fails when peers lose their disks in turn or the list overflows, puts an fsync into the handshake, and makes a wrong refusal permanent.
- Repeating R7 after every loss of the quorum, which adds up to 6 s to each healed partition.

**Limits.** Two processes of a node with a third of stake or more can each have a quorum with disjoint peers. Each then sees exactly what a single process sees while the other peers are down, when it must sign, so no rule prevents that. It is outside the fault model. A process that no peer refuses, or that has two thirds of stake, [does not exit](bug-large-node-never-exits.md); the peers that could tell it are few enough to be all liars.

**Open.** A returning process beside a wiped node can [fork the chain](bug-replaced-process-counts-as-intact.md), and R19 can let two processes [vote in one slot](bug-expired-leases-shorten-wait.md).

**Cost.** 8 bytes in each answer. If a peer that the quorum needs restarts, the others wait as it does. A node that returns from an absence waits 2 to 6 s if its quorum needs peers that restarted meanwhile.

**Test.** `replica::tests::leases` in `slotfin-replica`, and the model `leases`. Its first version had no locks, flags or liars, and so missed the testers' finds. It now has those, R6, R19, and a check that a remaining process signs again from every state, with nine ablations. Beside lost disks it excludes only double votes, and at a handover it holds only for processes that were `ready`: the two open bugs are its expected failures. It has no pre-votes, and repeats the replica's use of the real rule types instead of running the replica. With four nodes it cannot show the halt by a node's own flag, which only the replica's test covers.
