# The proxy refused an offered upgrade, and had no body timeout

**Found by:** a tester of the clients (a model).

**Symptom:** `curl --http2 http://…` got an empty 502. A stalled body had no answer after 100 s.

**Cause:** Go's HTTP/2 client refuses the `Upgrade` header. Its server writes no response while a read of the body is blocked (both inferred).

**Fix:** Caddy removes the header, and has a `read_body` timeout, which ends no wait.

**Cost:** The 408 comes after 11 s. A higher `api.body_timeout_ms` needs a higher `read_body`.

**Test:** `test_an_offered_upgrade_is_ignored` and `test_the_body_timeout_ends_a_stalled_body_but_no_wait` in `tests/proxy`.
