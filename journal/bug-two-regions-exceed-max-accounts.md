# Two regions acknowledged payments over the limit of accounts

**Found by** the pool review (a model): half of 2,000 payments expired, or the limit was exceeded by a third.

**Cause.** Each region had over a third of stake and dropped the other's batch. Copies and old pending payments reserved no account.

**Fix.** Grants end a 32nd above a limit and storage a 16th above it, so nodes that deny an acknowledged batch still store it. Origins divide half of the free accounts and ids by stake. No block is passed over for payments that the voter holds.

**Cost.** Near a limit, a large request is partly refused. That refusal first named the limit, although a tester (a model) got it at 62% of it; it now names replication.

**Test.** `concurrent_requests_exceed_max_accounts_by_at_most_an_eighth` and `a_confirmed_batch_is_not_passed_over_after_another_block_has_reached_the_limit`.
