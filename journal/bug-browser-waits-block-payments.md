# In a browser, open waits blocked the page's payments

**Found by.** The second API review (a model).

**Symptom.** After 8 waits that started 300 ms apart, a payment took 13 s instead of 5.

**Cause.** Only waits within 100 ms shared a request, and a browser opens 6 connections to a host without
TLS.

**Fix.** A fourth small request aborts the open ones, whose waits continue in one request. The first
version did so everywhere, every 200 ms. Its review (a model) found that answers from 250 ms away then
never arrived, and that each payment opened a connection. The second version merged only in a browser on
`http:`, 500 ms apart. Another review (a model) showed the same starvation there from a round trip of 1 s:
waits took up to 8 s instead of 2. Leaving the oldest request open did not pass that case. Six followers
also still took all connections.

Now no request is aborted. In such a browser, all clients of a page keep at most two waits and two streams
open at an origin. A client's further waits share one request that the node ends after 500 ms. Further
followers poll the node's status, and open a stream only for blocks that are finalized.

**Cost.** Beyond those limits, a wait can take a round trip longer, and a block a sixteenth of a slot and
three round trips.

**Test.** In `waits.test.ts`, the two tests each of "12 separate waits" and of "new waits keep a wait whose
answer is in transit"; those for Node.js fail with the first version. And "six followers leave a browser a
connection for payments".
