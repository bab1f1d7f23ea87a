# Connections without keys kept a restarted node out

**Found by:** the API tester (a model).

**Symptom:** With 1,500 silent connections a second, a node was not ready after 60 s. It now takes 7 s.

**Cause:** The listener dropped the oldest handshake, whatever its source or progress.

**Fix:** It drops the least advanced handshake of the source with the most, and spares the addresses of peers.
A quota for each source alone fails against many sources, and against a flood from a peer's own address.

**Cost:** Each accepted connection scans the peers' addresses.

**Test:** `crates/network/tests/transport/handshake_flood.rs`; the unit test of `pending_handshakes.rs`.
