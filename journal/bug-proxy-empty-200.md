# The proxy answered with an empty 200

**Found by:** the clients tester (a model).

**Symptom:** After a half-close, or with another `Host`, refused payments and a stale node's `/health` got 200
without a body.

**Cause:** Go cancels a request at the end of input, and Caddy then writes nothing. It also writes nothing for
a host without a site.

**Fix:** `flush_interval -1` makes Caddy ignore the cancellation, for every HTTP/1 request. HTTP/2 has no
half-close, so its requests still end with their clients. `strict_sni_host` gives 421 for another host;
without TLS, the site must have no host name.

The first fix kept waits on persistent connections cancellable, and so kept their empty 200. No
configuration gives both properties: only a write tells a half-close from a disconnect, Caddy reports no
failed write before the status line, and an early status line would rule out a later 503.

Two more attempts failed on Caddy 2.6.2, with a mock node. A cancellable request with a second proxy in
`handle_errors` still gave a half-closed client the empty 200. Repeated `102` responses, as writes that could fail,
ended the upstream request after 1.5 s for a disconnect and a half-close alike, and the latter got no answer.

**Cost:** An abandoned HTTP/1 wait lasts until its block or its `wait_ms`, within its client's share of
memory, and such a stream up to about 20 s.

**Test:** `test_a_half_close_does_not_end_a_wait_on_a_persistent_connection`, `test_a_half_close_does_not_end_a_stream`,
`test_a_client_that_closes_its_sending_side_gets_its_answer` and `test_a_tls_request_for_another_host_is_refused`
in `tests/proxy`. Expected to fail, for the cost: `test_known_issue_an_http1_wait_ends_with_its_client`.
