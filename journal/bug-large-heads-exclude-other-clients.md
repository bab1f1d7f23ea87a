# 70 idle connections made a node drop every large request head

**Found by.** A tester (a model). After one client had sent a head of 9 KB on 70 connections, another's head of that size got no response.

**Cause.** The grown read buffer took 128 KiB from a plain semaphore, without shares or eviction, for the life of the connection. Large
response chunks used the same semaphore.

**Fix.** The buffer is leased through `ConnectionMemory`, like those of TLS and HTTP/2, so the largest client loses a connection.

**Cost.** None for heads below 8 KiB.

**Test.** `large_request_heads_are_bounded_and_the_largest_client_gives_way`. It replaces a test that asserted the refusal of the third large head.
