# Waits for receipts behind the proxy got other requests refused

**Found by:** the tester of the API's fixes (a model), as a regression of [a fix](bug-stalled-http2-readers.md).

**Symptom:** Beside 4,000 such waits, status waits and payments got 429.

**Cause:** A receipt can be large, so each wait held an HTTP/1.1 connection of 32 KiB.

**Fix:** They share HTTP/2 again. The node answers 421 instead of a receipt over 32 KiB or with handovers, and
Caddy repeats the request on HTTP/1.1. Waiting with HEAD was rejected: every receipt of a block would then need a
connection at once.

**Cost:** That still holds for receipts with handovers, so thousands in one block can get 429. `from_epoch` avoids it.

**Test:** `test_receipt_waits_share_connections` and `test_a_payment_is_finalized` in `tests/proxy`.
