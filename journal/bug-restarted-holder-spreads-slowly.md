# After an outage, a lone holder spread acknowledged payments too slowly

**Found by** a tester of the core (a model): 6,000 of 22,000 expired beside blocks 21% full.

**Cause.** A restarted holder proposes a batch only once peers hold it, and repair fetched an eighth of a block in each slot.

**Fix.** The first fix fetched a whole block in each slot, on fast uplinks, after finality was over two slots behind. It missed limited uplinks, and outages of under two slots: on real processes with fast links, two thirds of the payments then took over 5 slots. Its budget also shrank with the block limit, to 0.6 Mbit/s at 16,384.

The budget is now at least 10 Mbit/s under any limit. For 5 slots after any loss of the quorum it is half of the typical uplink, up to 80 Mbit/s. On limited uplinks that begins only when finality has resumed, because [repair can delay it](bug-batch-repair-delays-justified-block.md). A lasting higher budget was rejected, because a faulty member could spend it on an honest holder's uplink. The 22,000 now take at most 3 slots, at 10 Mbit/s too.

**Open.** A holder can receive faster than it sends, or come back with a slower link. A backlog of 1.2 default blocks is 49 MB, or 10 slots at 10 Mbit/s, so no schedule keeps the deadline then.

**Cost.** Up to 80 Mbit/s of repair after an outage.

**Test.** `outages.rs` in the pool; `known_issue_the_only_holder_of_a_backlog_can_be_too_slow_to_upload_it`.
