# A lane writer reported applied or funded rows as rejected

**Found by** a tester (a model), as two faults of both libraries.

- A repeated signer change exited with 1 and "finalized 0 of 1 rows", although it was final. The node refused the old signers as
  `unauthorized`, and a follower that lagged by one block then confirmed that the lane had not moved. A repeated payment of the whole balance did the same.
- A mint and 100 transfers in one call stopped at operation 62 with `insufficient_funds`.

**Cause.** A refusal says something about the operations only if the node's state had the lane at their position. The writer assumed that.
In the first case the node was past it, and in the second before it: a node checks a transaction without its unfinalized predecessors.

**Fix.** A refusal is lasting only for a round's first transaction, and the lane is then read at the refusing nodes' height or later.
The client already fetched a node's status after each refusal, and now keeps its height.

Rejected: a height in the error response, which released nodes do not send.

**Cost.** A rejection in the middle of a payroll takes one more round, at most a quarter of a slot. A listed node that overstates its height turns a
rejection into "undecided".

**Test.** `clients/lane-writer-cases.json`, which both writers run. Three of its cases failed in each.
