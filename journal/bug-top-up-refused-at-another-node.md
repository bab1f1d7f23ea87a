# A finalized top-up was refused as `insufficient_funds` at another node

**Found by** a tester (a model): a wallet spent directly after its top-up was `finalized`, and 9 of 24 payments at the other nodes got the final 422.

**Cause.** Admission read only the node's own finalized state. Nodes finalize a block some milliseconds apart, and a node may lag by 3 slots before it counts as stale.

**Rule.** A refusal is final only if no block that another node may have finalized contradicts it. The ledger publishes the effects of its unfinalized blocks, of all forks, to the pool's tasks. A submission then has a *highest possible balance*:

| The node | Highest balance | Answer if only that covers the amount |
|---|---|---|
| has a block for the latest slot that began over an interval ago | the maximum over its finalized state and those blocks | 503 `syncing` |
| lacks one | unbounded | 503 `syncing` |

The same balance decides whether a refusal for an [allowance](bug-allowance-reported-as-transient.md) is lasting.

| Option | Why not |
|---|---|
| A new error code | Released clients cannot parse one, and take the whole batch for undecided. They retry `syncing`. |
| Admit the payment | It would be declined if the block is orphaned, and peers restrict origins that send for unknown accounts. |
| 503 until the current slot is finalized | It needs no ledger change, but delays every true refusal in the first half of each slot. |
| Count pending payments too | It needs an index by recipient on the hot path, and a pending top-up is not finalized anywhere. |
| Hold the request until the block is finalized | It would save the wallet one retry, but delay the rest of its batch by up to 425 ms. Not built. |

The table's first row was [too weak for a node that is cut off](bug-cut-off-node-refuses-funded-payment.md).

**Cost.** One binary search in each unfinalized block, for a payment that exceeds the balance or creates an account.

**Test.** `a_payment_that_another_node_may_have_seen_funded_gets_a_retryable_refusal`, `a_top_up_on_a_dropped_fork_makes_no_refusal_retryable`.
