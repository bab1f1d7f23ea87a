# Light HTTP/2 clients were reset

**Found by:** the tester of the API's fixes (a model), as a regression of [a fix](bug-http-memory-exhaustion.md).

**Symptom:** Of 400 clients with one small request a second, over 140 lost their connections.

**Cause:** A connection was charged for all input of its life, so each soon cost 512 KiB.

**Fix:** It is charged for the peak of its unprocessed input, its open streams and its unfinished head.

**Test:** `http2_limits::connections_with_one_request_at_a_time_take_little_memory`.
