# Clients exhausted a node's memory in four ways

**Found by:** the API tester (a model).

**Symptom:** Peaks of 2,056 MiB (invalid HTTP/2 requests), 1,756 (a burst of valid ones), 648 (idle HTTP/2
connections) and 822 (unread HTTP/1.1 responses), against a formula of 411 or 511. The same cases now reach
30, 79, 86 and 154 MiB.

**Cause:** `h2` read without bound while its resets queued, and decoded all input before any lease. Its tables
never shrink. HTTP/1.1 responses had no lease.

**Fix:** An HTTP/2 connection has a read credit of 4 KiB for each poll, which only written bytes renew while
writes stall. A client is charged 128 bytes for each byte of its peak of unprocessed input,
 up to 512 KiB a connection, before `h2`
sees it. Responses over 8 KiB have a lease on HTTP/1.1 too. A finite limit on resets was rejected, because it
counts over a connection's life and would close a proxy's. The first version missed the first read, which
holds far more than the preface.

**Cost:** On 1 GiB, one client holds about 120 busy HTTP/2 connections of its own. When the memory is full,
the largest client loses a whole such connection.

**Test:** `http2_limits::a_client_that_reads_no_resets_cannot_send_invalid_requests_without_end`,
`http2_limits::connections_that_have_carried_a_burst_count_toward_the_memory`,
`memory::an_unread_http1_response_counts_toward_the_memory`.
