# A gap that no peer can fill stopped the repair of every lower block (partly open)

**Found by** an operator tester (a model), after both unpruned nodes had been down beyond their peers' retention.

**Cause.** Backfill followed only the highest missing range.

**Fix.** A range whose top no peer has served for 1 s yields to the next lower one, and the lowest to the highest.

**What stays open.** Adjacent missing blocks are one range, which fills from the top. So a block directly below one that no peer has is not fetched. That needs the range's headers first, and a commit record that can split a range.

**Cost.** With several ranges that no peer serves, each is tried less often.

**Tests.** `backfill::a_block_that_no_peer_has_does_not_stop_the_repair_of_a_lower_one`, and the expected failure `backfill::known_issue_a_block_that_no_peer_has_stops_the_repair_of_its_parent`, in `slotfin-chain`.
