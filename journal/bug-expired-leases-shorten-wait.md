# Two processes of one node can vote in one slot after a handover

**Found by** a review of [the leases](bug-restarted-peers-accept-replaced-process.md) (a model), and confirmed by the model check. It has not been tried on real processes.

**Symptom.** A process of node 0 recovers with nodes 1 and 2, and is cut off before it is `ready`. Another process of that node gets leases of nodes 2 and 3, and votes in the next epoch. The first then repeats its recovery with nodes 1 and 3, which has restarted, and votes in the same slot.

**Cause.** R19 counts the wait of that recovery from the first instant at which a quorum knew the process. Node 2 has answered the other process since, but its old contact still counts. The code follows R19, so the defect is in the rule. The model of that wait ends the earlier process at the first quorum, and the first lease model had no R19.

**Attempt.** Only leases that last until the nonce of the repeated recovery shorten its wait. With that rule, both tests below find no violation, and the model of the wait still passes with all its ablations. A node that is not yet `ready` at a handover would wait up to 2 s plus a slot again, if its quorum needs a peer that it has only just met.

It was part of a637ec5 (`crates/consensus/src/recovery_wait.rs`), and ffed126 removed it with the [intact quorum](bug-replaced-process-counts-as-intact.md) of the same commit. No fault of it is known, but it never ran without that rule in the simulator or on real processes. It changes R19, and the rules were frozen for this release.

**Fix.** [Leases with floors](leases-with-floors.md) have no wait. A signature counts a peer only under a lease whose floor is below it, in every epoch.

**Test.** `two_processes_of_a_node_never_get_permits_for_one_slot_after_a_handover` in `slotfin-consensus`.
