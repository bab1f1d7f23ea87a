# A state server could make its requester serve wrong differences

**Found by** the second safety review (a model), by reading. The test reproduces it.

**Cause.** A server may omit a balance that changed and changed back, and every hash is right. The requester recorded that list as the accounts that had changed, so its own differences from heights in between failed verification.

**Fix.** A node records changed accounts only for blocks that it has executed or replayed.

**Cost.** After a state sync, a node sends every balance to a requester whose state is older, 8 bytes for each account.

**Tests.** `differences::a_node_serves_right_differences_after_one_that_omitted_a_reverted_balance` in `slotfin-ledger`.
