# A wallet could use its allowance of new accounts several times

**Found by** the pool review (a model): 841 accounts instead of 281, through two observers. Restarts were a known case.

**Cause.** Debts were charged only for stored batches, and were only in memory.

**Fix.** Debts also follow finalized blocks, and are saved in `debts.{0,1}`.

**Open.** Simultaneous requests at several nodes each get the allowance, and a faulty member is bound only by the rate. Dropping such batches would let any wallet stall honest origins. A complete fix needs debts in the ledger, with excess creations declined, which changes the state root. It was not built.

**Cost.** A new file, written at most once for each block.

**Test.** `an_allowance_is_used_once_whichever_node_missed_the_batch_or_restarted`; `known_issue_simultaneous_requests_multiply_an_allowance`.
