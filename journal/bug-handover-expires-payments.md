# Acknowledged payments expired in the slot after a terminal block

**Found by** a tester of the core (a model): 56 of 629 payments with the shortest expiry, in three changes with `confirm_round = false`.

**Cause.** Without a confirm round, the next slot's vote finalizes the terminal block, so that slot has no block. The expiry margins counted on one.

**Fix.** While an accepted change is pending, admission and grants need one more slot. That holds under any setting, because a confirm round can also fail.

**Cost.** Until the handover, a payment that expires in the next slot gets 429, or 504 at a node that does not know the change.

On real processes, 64 of 589 such payments expired before, and none of 443 after.

**Open.** If two accepted changes race, the winner's joining nodes may have just started again under the other's indexes. The new set then recovers (R19) before it signs, which took two slots of 2 s in 7 of 27 handovers. In those runs 17 of about 14,000 acknowledged payments expired, all with at most two slots left. A margin of two slots was rejected by argument: it ends at the handover, while the new set is still recovering, and no margin outlasts [every outage](bug-outage-outlasts-expiry.md).

**Test.** `an_acknowledgement_allows_for_the_slot_that_a_handover_can_lose`; `known_issue_the_recovery_of_a_new_set_can_outlast_an_acknowledged_payment`.
