# After invalid signatures, an idle node refused a client's valid payments for a minute

**Found by.** A tester (a model), before a release had the [weights of clients](bug-invalid-signatures-starve-clients.md). A client sent one batch of invalid signatures, and then bursts of 12 valid batches.
A third of those payments got `overloaded`, against none without the first batch. In virtual time, one invalid signature cut a gateway's 9,000 tx/s to 4,100 while consensus used both cores.

**Cause.** The weight is a prediction, but it also counted toward the queue's capacity and toward the signature budget, which all clients and peers share.

**Fix.** Both count a part as if its signatures were valid. The budget is charged for a bisection once that has happened. The weight still decides the size and the order of the parts.

**Cost.** Beside consensus, a flood can exceed the budget by the bisections that are running. A client keeps its highest weight for as long as it sends one invalid signature a minute.

**Test.** `earlier_invalid_signatures_shorten_no_queue_for_valid_ones`, `valid_signatures_take_only_their_own_time_from_the_budget_beside_consensus`, and for the flood
`invalid_signatures_take_their_whole_time_from_the_budget_beside_consensus`.
