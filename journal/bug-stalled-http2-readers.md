# Stalled readers hung the proxy, and were never evicted on HTTP/2

**Found by:** the API tester (a model).

**Symptom:** 400 unread blocks through Caddy left 0 of 10 other requests answered. Direct clients with a
closed window held their connections for good.

**Cause:** Go buffers 4 MiB of each stream in a connection window of 1 GiB. The node timed only socket writes,
and `hyper` does not poll a body whose window is closed.

**Fix:** Caddy forwards every request whose response can be large over HTTP/1.1, and the node counts such a
connection toward the real client. On HTTP/2 the node tracks each unwritten chunk: after `send_timeout_ms` it
resets the stream, or closes a client's connection if the last chunk is already queued; after 1 s a new
connection may replace it. **Open:** Caddy itself keeps the socket of a client that reads nothing. Version
2.6.2 has only a write timeout for a whole response, which would end streams. In a trial with a mock node, it
also dropped the answer of a longer wait.

**Cost:** Behind the proxy, a stream and a wait for over 14 ids each hold a connection of
the node.

**Test:** `test_a_large_response_does_not_use_the_shared_connections`; the three tests of closed windows in
`http2_limits.rs`; `limits::one_client_of_an_http1_proxy_cannot_occupy_all_connections`. Expected to fail:
`test_known_issue_the_proxy_disconnects_a_client_that_reads_nothing`.
