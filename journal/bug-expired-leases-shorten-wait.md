# Two processes of one node could vote in one slot after a handover

**Found by** a review of the leases (a model), and confirmed by the extended model check. It was not seen on real processes.

**Symptom.** A process recovers with nodes 1 and 2, and is cut off before it is ready. Another process of that node gets leases of nodes 2 and 3, and votes in the next epoch. The first then repeats its recovery with nodes 1 and 3, which has restarted, and votes in the same slot.

**Cause.** The wait of R19 counted from the first quorum that had ever known the process. Node 2 had answered the other process since, but its old contact still counted. The model of that wait ended the earlier process at the first quorum, and the lease model had no repeated recovery.

**Fix.** Only leases that last until the nonce of the repeated recovery shorten its wait.

**Cost.** A node that is not yet ready at a handover waits up to 2 s plus a slot again, if its quorum needs a peer that it has only just met.

**Tests.** `a_repeated_recovery_waits_from_the_answers_of_its_own_quorum`, and the ablation `ExpiredContacts` of the lease model.
