# A liar can steer a ranking

**Found by.** Reviews (models), by reading. A test shows it in one component; it was not run on a network. **Open; no fix was attempted.** It does not affect safety.

| Attack | Cause | Left to try | Test |
|---|---|---|---|
| A proposer chooses who leads after a split. | That ranking is drawn from its block's root. | Tickets that each node signs, carried by the pre-votes of a contested slot. A seed without the block would not help: liars could compute it, and wait for a slot that suits them. | `known_issue_a_proposer_cannot_steer_the_ranking_after_a_split` |
