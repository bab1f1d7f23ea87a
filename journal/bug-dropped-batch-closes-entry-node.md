# One dropped batch closed its entry node

**Found by** the pool review (a model): a node refused all payments for 146 slots.

**Cause.** The batch held the send window until it was decided. Peers also judged a whole batch by its longest lifetime, and so dropped valid ones.

**Fix.** A batch that no quorum holds leaves the windows after two finalized slots, whatever dropped it, and a retry to an existing account enters a new batch. Peers check each payment's own lifetime.

**Cost.** None.

**Test.** `a_dropped_batch_frees_the_windows_and_a_retry_enters_a_new_batch` and `a_batch_is_judged_by_the_lifetime_of_each_payment`.
