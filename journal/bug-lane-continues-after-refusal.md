# A lane's later transactions were acknowledged after a refusal

**Found by.** Two testers (models). After a `malformed`, `expired` or `lane_conflict` transaction, its successor in the same request got `pending`, and was then declined.

**Cause.** The pool never sees a malformed item. It also exempted the other two refusals, because the lane may have passed the refused position, without checking that it had.

**Fix.** The pool exempts them only if the finalized lane is beyond the refused position. The API refuses the successors of a malformed item whose sender and lane it can read.

**Cost.** A successor is now also refused if another signing of its expired predecessor is still pending, as it was after every other refusal. A malformed item is parsed a third time.

**Test.** `a_successor_follows_an_expired_or_conflicting_transaction_only_if_the_lane_has_passed_that` and `the_successors_of_a_malformed_transaction_are_refused`.
