# One client of the proxy ended all other clients' waits

**Found by:** the API tester (a model).

**Symptom:** A query with a Latin-1 byte ended 40 of 40 waits and streams. So did one-byte uploads during a
pause of the node.

**Cause:** Clients share Caddy's HTTP/2 connections. `h2` closes a connection for a `:path` that is not UTF-8,
for about 2,000 unconsumed small DATA frames, and (by reading) for a head of four times its limit.

**Fix:** Only targets that match an ASCII pattern use the shared connections. The node decodes 4 KiB of a
connection and then lets its streams' tasks run, and reads a body before it yields to answers, so small frames
are consumed in time. A proxy's head limit is 64 KiB. A larger frame budget was rejected: it only moves the
limit.

**Cost:** More read calls on HTTP/2; not measured.

**Test:** `test_an_invalid_request_ends_no_wait_of_another_client` in `tests/proxy`;
`http2_limits::a_burst_of_one_byte_frames_does_not_close_a_proxy_s_connection`.
