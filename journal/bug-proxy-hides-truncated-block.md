# The proxy passed a truncated block on as complete

**Found by:** the tester of the API's fixes (a model), as a regression of [a fix](bug-stalled-http2-readers.md).

**Symptom:** A reader at 30 KB/s got 3 of 4 MB without a transport error.

**Cause:** The send timeout now applies behind the proxy, and Caddy 2.6.2 ends a chunked body normally when the
node aborts it.

**Fix:** A forwarded request's block has a `Content-Length`. A direct one stays chunked, because Python's
`HTTPResponse.read(size)` reports an aborted chunk but no short body; behind the proxy such a client must check `length`.

**Cost:** One more rendering of a block each time it is loaded for this route.

**Test:** `memory::a_block_declares_its_length_so_that_a_proxy_cannot_hide_its_truncation`.
