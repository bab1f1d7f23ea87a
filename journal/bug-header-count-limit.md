# A request with 150 small headers got 431

**Found by:** a tester (a model).

**Symptom:** The head was far below the documented 64 KiB.

**Cause:** `hyper` has a default of 100 headers.

**Fix:** The limit is 256, and documented. Each header takes about 100 bytes of the connection's 32 KiB, so it
stays finite.

**Cost:** An allocation for each HTTP/1.1 request.

**Test:** `limits::a_request_may_have_256_headers`.
