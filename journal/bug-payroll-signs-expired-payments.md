# After a slow read of whole blocks, a payroll signed payments that had expired (partly open)

**Found by.** The second API review (a model).

**Symptom.** Through a node without the account index, over a link as fast as the chain's growth, one row
was still unpaid after 168 s.

**Cause.** The expiry slot follows from the slot at which the read began, and each read outlasted it.

**Fix.** Before it signs, the command reads on for as long as its lag falls. If that stays at 15 slots or
more, it stops and asks for an observer.

**Cost.** Such a link still pays nothing without an observer, while 51dd9d3 did. A payment is safe only if
the command has read through the previous expiry slot, which that link never does.

The second client review (a model) measured a related cost: a statement has credits too, so one row after
150,000 credits downloads 60 MB. The manual now says so; a filter by direction was not built.

**Test.** `a_payroll_that_cannot_catch_up_with_the_chain_signs_nothing`, and
`known_issue_a_payroll_is_paid_over_a_link_that_is_slower_than_the_chain`.
