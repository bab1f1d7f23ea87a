# A removed node that stayed an observer acknowledged nothing

**Found by** a tester of the core (a model): every payment got 504, and after a further change expired.

**Cause.** Its batches named its former index, while peers gave its session an observer's. Batches were also verified against only two epochs.

**Fix.** A node that is no member seals as an observer. Batches are verified against every epoch that may still have a pending one.

**Cost.** A leaving node cannot use relays.

**Test.** `a_removed_node_gets_confirmations_under_an_observer_s_index` and `a_pending_batch_is_repaired_two_epochs_after_the_removal_of_its_origin`.
