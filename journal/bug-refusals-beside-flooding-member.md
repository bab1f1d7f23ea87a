# Open: a flooding member keeps payments refused, and cannot retire

**Found by** [black-box runs](black-box-runs.md), seeds 203 and 205. With blocks of two to three slots of load, valid payments got 429 until they expired. A removed flooder never reported `may_stop`.

**Cause,** not traced to the end. A flood fills the backlog and half of each block, so honest nodes admit only their reserved shares, by the senders' ranks. A removed flooder's backlog takes more than the 32 blocks after which its peers disconnect it, and it then cannot hand over the rest.

**Fix to try.** Leave the payments of an origin above its share out of the backlog that admission reads. Let a removed node stop once only batches remain that no quorum has granted.

**Tests.** `known_issue_valid_payments_are_refused_until_their_expiry_beside_a_flood` in `slotfin-simulator`, and `known_issue_a_removed_flooder_never_reports_that_it_may_stop` in `slotfin-mempool`.
