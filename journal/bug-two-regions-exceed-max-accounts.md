# Two regions acknowledged payments over the limit of accounts

**Found by** the pool review (a model): half of 2,000 payments expired, or the limit was exceeded by a third.

**Cause.** Each region had over a third of stake and dropped the other's batch. Copies and old pending payments reserved no account.

**Fix.** Grants end a 32nd above a limit and storage a 16th above it, so nodes that deny an acknowledged batch still store it. Origins divide half of the free accounts and ids by stake. No block is passed over for payments that the voter holds.

**Why no limit is exact.** Let one account be free, and let X, Y and Z each have a third of stake. Two entry nodes admit the payments P and Q at once. X gets P first and Y gets Q first, and each must confirm, or a network with a third down would acknowledge nothing. Z confirms one of them, which is acknowledged. Then Z and both entry nodes crash. X and Y are a quorum, and have seen the same messages whichever it was. They must finalize an acknowledged payment, so they must finalize both.

Each way out breaks another promise. A second round trip before the acknowledgement takes 800 ms at the tolerated delay, plus a batch period and two fsyncs, of 850 ms. A ledger that declines the later payment declines one that is funded and acknowledged, which clients that replay balances take for a wrong outcome. A margin below the limit is the same rule under another number, and refuses payments for a limit that is not reached.

**Cost.** Near a limit, a large request is partly refused. That refusal first named the limit, although a tester (a model) got it at 62% of it; it now names replication.

**Test.** `a_quorum_cannot_tell_which_of_two_payments_for_the_last_account_is_acknowledged` runs both cases of the proof. Also `concurrent_requests_exceed_max_accounts_by_at_most_an_eighth` and `a_confirmed_batch_is_not_passed_over_after_another_block_has_reached_the_limit`.
