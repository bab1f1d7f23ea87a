# The stop check ignored an accepted change

**Found by** a tester (a model). A change to two nodes was accepted. One of them got 200 from `/health/stop`, stopped a slot later, and the chain halted.

**Cause.** The check knew only the current set.

**Fix.** If the node is in the set of an accepted change, that set must have a [quorum](bug-rotation-defeats-quorum-guard.md) without it too. The query also goes to joining nodes.
Answers list only members, so the sessions between joining nodes are taken from their acceptances.

That alone still failed in 4 of 4 networks: the check ran 200 ms after the submission at another node, and a member waits 200 ms before it fetches a change.
A peer announces its change before it answers, on the same stream. So an answer now counts only once the node has fetched what that peer announced.
Refusing during every approved change would have needed no wait, but forbids restarts for days.

**Cost.** While a change is deferred for lack of a quorum, all nodes of its set get 503. The message says to [replace it](bug-deferred-change-blocks-all-changes.md).

**Tests.** `a_node_that_the_set_of_an_accepted_change_needs_may_not_stop`, `a_joining_node_counts_for_a_stop_if_it_has_accepted_and_answers`,
`a_session_query_ends_only_once_the_node_has_the_change_that_a_peer_had`.
