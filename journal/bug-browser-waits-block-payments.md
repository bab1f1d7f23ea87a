# In a browser, open waits blocked the page's payments (partly open)

**Found by.** The second API review (a model).

**Symptom.** After 8 waits that started 300 ms apart, a payment took 13 s instead of 5.

**Cause.** Only waits within 100 ms shared a request, and a browser opens 6 connections to a host without
TLS.

**Fix.** A fourth small request aborts the open ones, whose waits continue in one request. The first
version did so everywhere, every 200 ms. Its review (a model) found that answers from 250 ms away then
never arrived, and that each payment opened a connection. Merging now happens only in a browser on
`http:`, where wait requests start 500 ms apart.

**Open.** Another review (a model) showed the same starvation in such a browser from a round trip of 1 s:
waits take up to 8 s instead of 2. Leaving the oldest request open was tried, and did not pass that case.

**Cost.** There, a wait can start half a second later. Each follower still needs its own connection, so six
of them need the HTTPS proxy; that limit is the browser's.

**Test.** The two tests of "12 separate waits" in `waits.test.ts`, and "known issue: six followers leave a
browser a connection for payments".
