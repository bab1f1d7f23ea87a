# After a slow read of whole blocks, a payroll signed payments that had expired

**Found by.** The second API review (a model).

**Symptom.** Through a node without the account index, over a link as fast as the chain's growth, one row
was still unpaid after 168 s.

**Cause.** The expiry slot follows from the slot at which the read began, and each read outlasted it.

**Fix.** Before it signs, the command reads on for as long as its lag falls. If that stays at 15 slots or
more, it stops and asks for an observer.

Such a link then paid nothing without an observer, while 51dd9d3 did. But a payment is safe once its
command knows that the row's ids with all earlier expiry slots are in no block, and those ids can be derived.
So a command whose lag stays above 4 slots now asks for their statuses, one for each row and 15 slots, and
reads no further blocks. Everything up to its start, and through a wait for payments in transit, is still
read whole.

The second client review (a model) measured a related cost: a statement has credits too, so one row after
150,000 credits downloaded 60 MB. The statement's `credits=false` now omits them. It filters a page after
reading it, so a request's work stays bounded, and the index keeps its format.

**Open.** If the lookups too stay 15 slots behind the node's clock, nothing is paid. Signing from that clock
instead of the slot that was read gives up the rule that prevents second payments: the row's id with the
previous expiry slot could still be in an unread block. Signing from the slot that was read is the original bug.
Expected to fail: `known_issue_a_payroll_is_paid_over_a_link_that_stays_20_slots_behind_the_chain`.

**Cost.** After the change to lookups, a payment of another program or `--repeat` name that is finalized
while the command runs is not noticed; that was never certain. Each 1,000 credits still take a request.

**Test.** `a_payroll_that_cannot_catch_up_with_the_chain_signs_nothing`,
`a_payroll_is_paid_over_a_link_that_is_slower_than_the_chain`,
`a_payroll_over_a_slow_link_finds_a_payment_above_the_blocks_that_it_has_read` and
`a_payroll_downloads_none_of_the_payer_s_credits`.
