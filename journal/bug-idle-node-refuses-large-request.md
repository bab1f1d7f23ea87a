# With small limits, an idle node refused part of a request

**Found by** a tester of admission (a model): 550 of 800 with a block limit of 1,000 and round trips of 300 ms, and 503 of 1,000 new accounts at 62% of `max_accounts`.

**Cause.** An origin admitted one [grant window](bug-concurrent-acknowledgements-exceed-blocks.md) in each round trip, for 300 ms. The window assumes that all origins burst at once.

**Fix.** A request waits for half of its deadline. Once its first part is granted, rival bursts have arrived, and without any it takes the others' windows too. For the state limits, three weaker conditions failed the seeds of `grants.rs`:

| An origin takes more of the free accounts | Failing seeds |
|---|--:|
| in proportion to its waiting payments | 25 of 300 |
| the same, but no observer, which sees no rival | 1 of 500 |
| if it has seen no rival when a quorum has answered | 1 of 500 |
| **if it has seen none when all reachable members have answered** | 0 of 1,000 |

An observer is sent no batches, so it first kept its small share. Each member's confirmation now tells it whether that member has seen a rival, and it takes more only if no reachable one has. A member says so to at most one of two concurrent creators.

**Cost.** Such a refusal takes 425 ms instead of 300. One more kind of message.

**Test.** `an_idle_network_acknowledges_a_request_of_a_whole_block`, `an_idle_member_acknowledges_a_request_for_half_of_the_free_accounts`, `an_idle_observer_acknowledges_a_request_for_half_of_the_free_accounts`.
