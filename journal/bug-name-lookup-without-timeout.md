# Name look-ups had no timeout

**Found by:** a tester (a model), by reading.

**Symptom:** Not shown on a process. It is one candidate for the four of 1,000 nodes that [never reached a
quorum](final-runs.md). That run needs many machines and was not repeated. By reading, crossed dials can end a
new session, but both sides then redial with a random delay; no permanent state was found.

**Cause:** A dial waited for `lookup_host`, and failed with it although the last addresses still worked.

**Fix:** A peer has one look-up at a time. After 0.5 s or an error its last addresses are used; without any,
the attempt fails after 5 s. A shared pool of threads was rejected, because hanging names would starve the
others.

**Cost:** An outdated address is dialed while the resolver fails.

**Test:** `address_cache::tests::an_expired_resolution_is_used_while_the_resolver_fails_or_hangs`.
