# The proxy answered with an empty 200

**Found by:** the clients tester (a model).

**Symptom:** After a half-close, or with another `Host`, refused payments and a stale node's `/health` got 200
without a body.

**Cause:** Go cancels a request at the end of input, and Caddy then writes nothing. It also writes nothing for
a host without a site.

**Fix:** `flush_interval -1` makes Caddy ignore the cancellation. Only waits and streams on persistent
connections can still be cancelled, so that they end with their clients. `strict_sni_host` gives 421 for
another host; without TLS, the site must have no host name. **Open:** such a wait still gets the empty 200
after a half-close, which Caddy cannot tell from a disconnect.

**Cost:** An abandoned wait with `Connection: close` or HTTP/1.0 lasts until its block or its `wait_ms`, and
such a stream about 20 s.

**Test:** `test_a_client_that_closes_its_sending_side_gets_its_answer` and
`test_a_tls_request_for_another_host_is_refused` in `tests/proxy`. Expected to fail:
`test_known_issue_a_half_close_does_not_end_a_wait_on_a_persistent_connection`.
