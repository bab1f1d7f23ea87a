# Relayed bytes had no rate limit

**Found by:** the dependency audit (a model), by reading.

**Symptom:** In a transport test, a relay forwards every 1 MiB control packet of an origin. Control packets
are never paced. It was not shown on processes.

**Cause:** Only the number of an origin's packets was limited.

**Fix:** A relay forwards 8 MiB of an origin's control packets in a slot, 32 MiB of its votes and 128 MiB of
its batches. **Open:** those limits must exceed honest peaks, so within them an origin still delays its
relays' own votes. That needs queueing by origin in the upload scheduler, which was not tried.

**Cost:** Beyond the limit, an honest origin's packets must be pulled.

**Test:** `crates/network/tests/transport/relay_flood.rs`. Expected to fail:
`known_issue_a_relay_s_vote_precedes_the_backlog_of_a_flooding_origin`.
