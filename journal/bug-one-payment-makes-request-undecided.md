# One pending payment made a whole request undecided

**Found by** a scenario on 30 Mbit/s uplinks: 3.5 million attempts.

**Cause.** The pool had one answer for a request.

**Fix.** A 504 has `results`, with `null` for each undecided payment. A 200 would be unsafe, because released clients take any item without `error` for an acknowledgement. The load generator, which had been changed to send retries apart, mixes them with new payments again.

**Cost.** None. Older clients repeat the whole request as before.

**Test.** `a_timeout_leaves_the_admitted_payments_undecided_and_a_retry_is_acknowledged` and `unreplicated_payments_get_a_504_without_an_error_key`.
