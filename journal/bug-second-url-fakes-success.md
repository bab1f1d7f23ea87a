# A client's second URL could turn a decline into a success

**Found by** a tester (a model), in the [review of the cross-check](review-answers.md). The first URL was a healthy node, and the second reported `finalized` for `declined`.
The TypeScript client, with one repetition after `Undecided`, settled two payments of nearly the whole balance as `finalized`. The client of 0.2.0 never asked the second URL, and was right.

**Cause.** The [cross-check](bug-libraries-believe-one-node.md) made a denying node the preferred one. With two nodes, nothing shows which of them lies, and the libraries believe one node's `finalized`.

**Fix.** The preferred node changes only if two nodes deny. Rust's lane writer ends with `Undecided` at a dispute, because no later round resolves it. TypeScript's ends so at its timeout.
Checking `finalized` after a dispute was rejected by reasoning: the liar would still serve balances, lanes and streams.

**Cost.** With two URLs of which the first lies, a payment stays undecided until that URL is removed or listed second.

**Tests.** `a_second_node_cannot_turn_a_failure_into_a_success`, and `a repetition goes to a denying node only if two nodes deny`. Earlier tests required `finalized` from two nodes that contradict each other.
They now require `Undecided`, or have a third node.
