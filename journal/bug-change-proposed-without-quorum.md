# A node without a quorum handed the chain to a set that had none

**Found by** the first run of `slotfin simulate --random --changes --operators` (seed 2). A change to a set whose largest node never started was pending. A pause and a kill
took the current quorum for a second. The change was proposed in that time, finalized when the nodes returned, and the chain halted for good.

**Cause.** A node deferred a change only while it reached a quorum of the current set, so that it would not [judge the next set by its own isolation](bug-handover-to-set-that-cannot-finalize.md).

**Fix.** That exception is gone. An isolated node loses nothing by proposing a block without the change.

`a_split_between_two_changes_ends_in_one_epoch` relied on it for its two rival terminal blocks. Each of its changes now also makes the proposing side a quorum of the next set; its assertions are the same.

**Cost.** After an outage, a change takes effect one block later at most.

**Test.** `a_proposer_without_a_current_quorum_holds_a_change_back_too`.
