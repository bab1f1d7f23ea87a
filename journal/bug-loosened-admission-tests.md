# Tests of admission had been loosened

**Found by** a review of the commit history (a model).

| Test | What became of it |
|---|---|
| The black-box checker excused refusals before any block that was 90% full. | The original, which excused none, contradicted the promise to refuse under overload. Now the block must lack less than one batch and less than a tenth of its limit, and a reference queue of all offered payments, drained by whole blocks, must exceed the limit too. A backlog that the network caused excuses nothing. |
| The load generator sent retries in requests of their own. | Restored. It reads the [results of a 504](bug-one-payment-makes-request-undecided.md). |
| A repeated request for a batch was served 192 times. | Restored to once. The pool now sends a peer a batch once in 100 ms. |
| A sender got 12 more new accounts at a second node. | Restored to 0: a node's reserved share no longer hides a sender's own use. `one_sender_cannot_use_the_whole_creation_rate_through_any_nodes` is back with its 1,000 wallets, where one sender gets at most 50 of 100. The 96 belong to a sender with a quarter of all money. Other senders can still exceed a slot's rate by a node's reserved share, so that a flood cannot close that node. |
| Each client's share of the backlog | Not restored. That rule was replaced by [sharing by balance](fairness-by-balance.md), because a proxy is one client. `a_flooding_client_is_shed_first_and_a_pending_id_is_never_refused` covers the shares of clients in the queue. |
| Both checkers excused a payment if lost disks and absent nodes had over a third of stake, and the black-box checker accepted an acknowledgement by a third. | Both now take a quorum, up to 128 nodes. No replication survives the loss of all its holders, so that much remains. |
| The quick overload scenario let payments expire. | Every acknowledged payment must be included. Including every offered one contradicts the promise to refuse under overload. |
| `expired` was accepted during the expiry slot. | The old rule was wrong: the block of that slot decides the payment. The `expiry` check demands that the node had finalized such a block, and `admission` that no block holds the payment. |
| An outage of 1 ms gives 4 unchecked slots. | Kept. It is the promise, and the `recovery` check covers those slots. |
| Black-box runs have no `flood` or `conflicting_batches`. | `--misbehavior` selects them, so earlier seeds keep their schedules. The checker signs each unsent payment as the flood would have, and demands the same id and a time within the fault. CI has them only in scenarios. |

Later, each of these fixes was reverted, and its test failed for its own reason: the deferral of a lower block limit, the tolerance for one burst, the deadline of look-ups, the results of a 504, and the removal of a replaced node's penalties.
