# A paced response had two `content-length` headers, which HTTP/2 clients reject

**Found by.** A tester (a model), before a release had the [rate of readers](bug-readers-have-no-total-rate.md). At a member on a link of 50 Mbit/s, `curl --http2-prior-knowledge` got
`PROTOCOL_ERROR` for `/openapi.json`. Each response to GET above 8 KiB that is not streamed took the same path.

**Cause.** `pace_body` appended the length with `HeaderMap::extend`, but the router had set it already. `hyper` merges equal lengths only in HTTP/1.1, which the test used.

**Fix.** It replaces the header.

**Cost.** None.

**Test.** `a_paced_response_declares_its_length_once`.
