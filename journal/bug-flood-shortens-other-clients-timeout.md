# One flooding client got other clients' payments refused

**Found by** a tester (a model), in a review of the [shorter timeout in overload](bug-slow-refusals-in-overload.md). No release has the bug.

Four real nodes with uplinks of 20 Mbit/s got 14,000 payments a second from one client, almost all at one node. Another client sent single payments to all four. 31 of its 336 were refused, against 8 of 337 at dd5efdf8 (one run each, on busy cores). In virtual time, a node with one busy core refused 80 of 147.

**Cause.** The fair queue serves a small client first, but only when the window or the signature budget next opens. After a large request, that can take over 100 ms. The timeout of 50 ms applied to every request, and the reserve kept the newest ones, which were the flood's.

**Fix.** The short timeout applies only to a client that has at least an equal share of the queue's cost. The others keep 300 ms. The search covers the 256 oldest requests, so with more small ones than that, a flood waits longer for its refusal too.

Two other rules were considered and not built. A cap that sheds the last request in the schedule would delay the flood's admitted payments. A fixed reserve for each client would grow with their number.

**Cost.** None for one client, or for clients of equal load.

**Test.** `a_flooding_client_does_not_shorten_the_timeout_of_the_others`.
