# A stale node refused an id that it had acknowledged

**Found by** the check of the clients' record (a model): 7 times in two runs of commit e07008f.

**Cause.** The submission route answers `no_finality` before it asks the pool. Its look-up of known ids then turned `pending` into the same refusal, as a status query must. Every such payment was finalized.

**Fix.** That look-up ignores staleness, so a pending payment gets 504. A 202 would say `pending`, which a stale node cannot know.

**Cost.** A batch with such a payment gets 504 with `results`, instead of 200.

**Test.** `a_stale_node_leaves_the_retry_of_an_acknowledged_payment_undecided`.
