# One flooding client got other clients' payments refused

**Found by** a tester (a model), in a review of the [shorter timeout in overload](bug-slow-refusals-in-overload.md). No release has the bug.

In virtual time, a node with one busy core and one flooding client refused 80 of another client's 147 single payments. With the fix it refuses none.

Four real nodes with uplinks of 20 Mbit/s got 14,000 payments a second from one client, almost all at one node. Another client sent about 330 single payments to all four. The runs shared two busy cores, and their ranges overlap, so they prove neither the bug nor the fix.

| Version | Single payments refused |
|---|--:|
| dd5efdf8 | 8, 20, 3 |
| With the shorter timeout | 31, 72, 11 |
| With the fix | 0, 25 (and 3 undecided), 23 |

**Cause.** The fair queue serves a small client first, but only when the window or the signature budget next opens. After a large request, that can take over 100 ms. The timeout of 50 ms applied to every request, and the reserve kept the newest ones, which were the flood's.

**Fix.** The short timeout applies only to a client that has at least an equal share of the queue's cost. The others keep 300 ms. The search covers the 256 oldest requests, so with more small ones than that, a flood waits longer for its refusal too.

Two other rules were considered and not built. A cap that sheds the last request in the schedule would delay the flood's admitted payments. A fixed reserve for each client would grow with their number.

**Cost.** None for one client, or for clients of equal load.

**Test.** `a_flooding_client_does_not_shorten_the_timeout_of_the_others`.
