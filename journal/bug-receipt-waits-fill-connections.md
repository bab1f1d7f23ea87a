# Waits for receipts behind the proxy got other requests refused

**Found by:** the tester of the API's fixes (a model), as a regression of [a fix](bug-stalled-http2-readers.md).

**Symptom:** Beside 4,000 such waits, status waits and payments got 429.

**Cause:** A receipt can be large, so each wait held an HTTP/1.1 connection of 32 KiB.

**Fix:** They share HTTP/2 again. The node answers 421 instead of a receipt over 32 KiB, and
Caddy repeats the request on HTTP/1.1. Waiting with HEAD was rejected: every receipt of a block would then need a
connection at once.

That still held for large receipts: of 8,000 with a handover of 70 KB, 278 got 429 and 461 got 502. The node now
releases a 421 only while fewer than 256 repetitions are in progress, and all 8,000 arrive within 1.9 s (one run each).
Caddy's `max_conns_per_host` was rejected, because stalled readers would hold all of those connections.

**Cost:** Large receipts queue. Readers that take over a second can still reach `max_connections`, as direct ones do.

**Test:** `test_receipt_waits_share_connections` and `test_a_payment_is_finalized` in `tests/proxy`;
`http2::a_proxy_repeats_more_large_receipts_than_the_node_has_connections`.
