# A second change disconnected the first one's removed node

**Found by** the epochs and history reviews (models): `may_stop` never came.

**Cause.** The peer set had only the members of the previous epoch.

**Fix.** It has those of every epoch that ended within the last 32 blocks. A node that is behind counts from its latest handover, so an empty disk does not admit every former member.

**Cost.** None.

**Tests.** `epochs::a_removed_node_stays_a_peer_for_32_blocks_across_further_changes` in `slotfin-storage`, which has the fixtures for handovers.
