# A session under a node's old keys counted for its new ones

**Found by** a tester (a model). Three of four nodes accepted the rotation of the fourth, which kept running with its old keys. One of the three crashed.
The proposers counted three of four, finalized the change, and the chain halted.

**Cause.** A rotated node keeps its index, and each guard had its own sum over reachable indexes. They also counted a joining node that was still syncing,
and the pool counted such a node as a holder in the next set.

**Fix.** `NextQuorum` decides for proposers, the pool, `accept`, `submit` and the stop check. A node that gets a new identity or validator key counts only if it has accepted.

- `accept` counts every connected member, since each may still accept. Otherwise nobody could be the first to accept a rotation of all nodes.
- The pool deferred only below a third of the next stake. It now defers under the proposers' condition, so voters also pass over such a block.
- A later acceptance now matters, but a node ignored a second accepted copy of its change. It merges the copies. A status has no list of acceptances, and adding one
  would change the wire. So a node that defers for lack of an acceptance fetches the signatures of each peer that announces the same change: about one small answer in each slot.

**Cost.** A change waits for a rotated or joining node that is needed and has not accepted. Proposers of 0.2.0 keep the fault, but upgraded voters prefer another block.

**Tests.** `a_node_with_new_keys_counts_only_once_it_has_accepted`, `a_holder_without_the_next_keys_does_not_count_in_the_next_set`.
