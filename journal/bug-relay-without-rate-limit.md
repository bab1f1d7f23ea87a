# Relayed bytes had no rate limit

**Found by:** the dependency audit (a model), by reading.

**Symptom:** In a transport test, a relay forwards every 1 MiB control packet of an origin. Control packets
are never paced. It was not shown on processes.

**Cause:** Only the number of an origin's packets was limited.

**Fix:** A relay forwards 8 MiB of an origin's control packets in a slot, 32 MiB of its votes and 128 MiB of
its batches. Those limits must exceed honest peaks, so within them a relay's vote still waited for the whole
flood, and for ever behind one that claimed a later slot. The scheduler now orders forwarded frames by their
origin's backlog, in levels of 512 KiB, and caps their slot at the current one. Exact fair queueing was
rejected: it would reorder honest proofs too.
The filter of duplicates is selected by topic, because a relay could replay a packet on another connection.

**Cost:** Beyond the quota, an honest origin's packets must be pulled. A forwarded proposal over 512 KiB is
paced. Each faulty origin can still put one level ahead of a vote, as an honest one can. The verifications
that a faulty origin causes have quotas, which are unchanged.

**Test:** `crates/network/tests/transport/relay_flood.rs`, and
`own_frames_and_other_origins_precede_the_backlog_of_a_flooding_origin` in `crates/egress/tests/egress.rs`.
