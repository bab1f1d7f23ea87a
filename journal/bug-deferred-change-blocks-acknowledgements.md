# A deferred change left every submission undecided

**Found by** a tester of validator changes (a model): every payment got 504 and was finalized, while each node was healthy and had no diagnosis.

**Cause.** While an accepted change is pending, an acknowledgement needs holders in the next set. Proposers [defer a change](bug-handover-to-set-that-cannot-finalize.md) whose nodes are down, so that wait could last until the change expired.

**Fix.** Once a node reaches too little of the next set, and has finalized a block of a later slot without the change, the current set's quorum suffices. The requirement returns with the nodes. Payments from that time are in the position of those from before the acceptance: the joining nodes fetch them, and leaving nodes hand them over before `may_stop`.

Rejected by argument: a diagnosis alone would make every node of a finalizing network unhealthy. Dropping the requirement as soon as the nodes are unreachable is unsafe, because the terminal block may be proposed already.

**Cost.** Up to two slots of 504s remain. If the joining nodes return, and every holder then leaves and crashes before they have fetched a payment, it expires.

**Test.** `a_deferred_change_does_not_prevent_acknowledgements`.
