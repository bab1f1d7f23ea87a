# Two unpruned observers could not repair each other

**Found by** the storage review (a model): the member answered 410, the damaged observer 503 and the intact one 200.

**Cause.** Observers have sessions only with members.

**Fix.** A member passes an observer's request for a pruned block to its other observers, one after another, and passes the answer back. The requester verifies it, and the wire format is unchanged.

**Rejected by reasoning, not built.** Sessions between observers: an observer needs no address, so existing configurations would stay broken.

**Cost.** The blocks cross the member's uplink, as they would if it were unpruned. A lying observer makes the requester ask that member last for 30 s.

**Tests.** `backfill::an_observer_repairs_a_pruned_block_from_another_observer` in `slotfin-chain`.
