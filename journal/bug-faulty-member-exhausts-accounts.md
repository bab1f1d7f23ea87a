# Partly open: a faulty member can use up all free accounts

**Found by** the review of the journal (a model), by arithmetic: 2 million accounts in 61 slots. The third way below was found by a developer (a model).

**Cause.** Only the entry node checks allowances. Each of three ways around them gave a nearly empty wallet 10,000 accounts in a pool test:

- A member's batches are bound only by the rate and `max_accounts`.
- Its blocks can hold eight times the rate, in no batch.
- Payments of a sender without an account were checked against no limit, and became proposable once that sender was funded. They could thus pass `max_accounts` again and again.

**Fix, for the third way.** The accounts that such a batch would create count in its check against `max_accounts` and the rate, as they would for a funded sender. A state above the limit therefore takes no more of them. Nothing is reserved or charged, so a node that finalizes a new treasury's funding late treats its payroll no worse than the other nodes do.

**Cost.** One look-up for each payment of an unknown sender. No format changes.

**Failed attempt.** Commit 6e23e69 gave each origin and proposer a lasting *overdraft* for accounts far beyond the allowances, and for those of unfunded senders. A tester (a model) showed that it charged honest nodes: a peer that finalizes 200 ms late sees a new treasury as unfunded. After six requests of 512 accounts, at a rate of 1,000, 10 to 12 of 12 further creations got 504, and the charge would have lasted for days. It was undone.

**Open.** A faulty member is still bound by no allowance. The batches of an unfunded sender can also exceed `max_accounts` together, by what the pool stores of that origin before the limit is reached. Reserving their accounts was rejected by argument: payments that are never proposed would make honest nodes refuse real ones.

**Test.** `a_batch_is_held_to_the_account_limits_before_its_sender_is_funded`; `known_issue_batches_of_a_sender_that_is_funded_later_exceed_max_accounts_together`, `known_issue_a_faulty_origin_exceeds_an_allowance`.
