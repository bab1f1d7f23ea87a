# A node of another chain reported a finalized payment as expired

**Found by.** The client review (a model).

**Symptom.** `slotfin status` exited with 1 if such a node answered first. So did a long-lived client
after one took over its URL.

**Cause.** The record was matched by the id's text, and a node's chain was checked only until its first
answer.

**Fix.** The id of a stored payment is recomputed for the nodes' chain. The chain is checked again after
each answer that may deny a payment. An age limit for the check was rejected, because a proxy can switch
at any time.

**Cost.** One status request after `expired`, a refusal, a balance, a block or a page. Concurrent calls
share it.

**Test.** `a_node_of_another_chain_that_takes_over_a_url_decides_nothing` and its neighbours in both
libraries, and `a_mistyped_id_or_one_of_another_chain_is_not_reported_as_expired`.
