# After an outage, a lone holder spread acknowledged payments too slowly

**Found by** a tester of the core (a model): 6,000 of 22,000 expired beside blocks 21% full.

**Cause.** A restarted holder proposes a batch only once peers hold it, and repair fetched an eighth of a block in each slot.

**Fix.** For 5 slots after finality was over two slots behind, repair fetches a whole block in each slot. A lasting higher budget was rejected, because a faulty member could spend it on an honest holder's uplink. Limited uplinks keep the low budget, so the delay remains there.

**Cost.** Up to 80 Mbit/s of repair after an outage.

**Test.** `one_restarted_holder_spreads_a_full_backlog_within_five_slots`.
