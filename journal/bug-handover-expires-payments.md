# Acknowledged payments expired in the slot after a terminal block

**Found by** a tester of the core (a model): 56 of 629 payments with the shortest expiry, in three changes with `confirm_round = false`.

**Cause.** Without a confirm round, the next slot's vote finalizes the terminal block, so that slot has no block. The expiry margins counted on one.

**Fix.** While an accepted change is pending, admission and grants need one more slot. That holds under any setting, because a confirm round can also fail.

**Cost.** Until the handover, a payment that expires in the next slot gets 429, or 504 at a node that does not know the change.

**Test.** `an_acknowledgement_allows_for_the_slot_that_a_handover_can_lose`.
