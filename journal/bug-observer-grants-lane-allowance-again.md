# Open: each observer grants an allowance again for lanes

**Found by** a tester (a model). A wallet with an allowance of 280 accounts opened 840 accounts' worth of lanes, through a member and two observers in turn.

**Cause.** A node that has not stored a batch charges what the block created. `AdmissionScan::read_state` finds only new accounts in the state, so lanes and signer sets are never charged. [The fix for accounts](bug-allowance-granted-again.md) preceded those records.

**Fix to try.** List the state's new records as well. A block's entries do not suffice: they do not show whether a signer set was created or replaced. An allowance in the chain's state would end all differences between nodes, but needs a new protocol version.

**Test.** `known_issue_an_observer_grants_the_allowance_for_lanes_again` in `slotfin-mempool`.
