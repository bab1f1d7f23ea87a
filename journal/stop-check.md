# Checks before a stop or a change look at sessions

**Problem.** Testers (models) halted the chain twice after checks that had passed.

- Two of four nodes moved, and so had no session with each other. Each still reached 75% of stake. The runbook compared one
  node's live stake with two thirds, and the stop of a third node left both with 50%.
- Three joining nodes reached all members but not each other. `change accept` passed on each, and the new set had no quorum.

Both took "is up" for "is connected to the others".

**The stop check.** A node signs only while it reaches a quorum, so the nodes that go on are the largest set in which each
has a quorum. Such sets are closed under union, so repeated removal finds the largest. The seeded test compares that with a
search of all subsets on 2,000 random graphs of 2 to 9 nodes, in which each node reaches each other one with a probability
of 0.7 to 1. A stop was safe in 599. The old check, even with perfect knowledge of who is up, also passed 768 unsafe ones.
These graphs are far worse than real networks, so that is no failure rate.

| Source of the graph | Verdict |
|---|---|
| The operator asks each node's API | APIs listen on loopback, at different operators. |
| A bitfield in each status | Every change of a session would be broadcast, for a rare question. |
| A query to the members | Chosen. One message each way for each member, at most once a slot. |

The query lives in the chain's state machine, which already knows the reachable peers and answers a similar question for a
removed node. It travels ahead of sync traffic.

A cache for one slot was the first idea for the rate limit. But a script that stops one node and asks the next would get an
answer from before that stop. Requests instead wait for the next query that starts after their arrival, and a silent peer
counts as down. The process test pauses a node directly after a 200, and expects 503.

The design also judged peers without the query by the local view. That was left out, since such peers have another wire version.

**Acceptance.** `change accept` requires sessions with a quorum of the next set, by index, so a rotating node counts under its
current identity. It polls for 10 s first, because joining nodes restart themselves and redial. It uses the transport's
sessions, which exist between joining nodes whether or not they probe each other.

That was not enough. A tester of the runbook (a model) gave two unconnected joiners a third one with a wrong clock. Its
session completed both quorums, it never became ready, and the chain halted. `accept` now also requires a session with each
node that has accepted in the same file, which makes the accepting nodes a connected quorum by themselves. Requiring all
nodes of the next set would forbid every change while one is down.

**Separate copies** escaped that rule. Each copy now records its node's missing sessions, unsigned, and `submit` runs the stop
check's removal on the accepting nodes. A pair counts as unconnected only if both lacked the session: the first to accept often
does so before the other has started. Asking the nodes at the submission was rejected, because joining nodes answer no query
and their APIs are private.

**Against the protocol itself.** The first seeded test compared two statements of one rule. The second runs 4 to 10 simulated
nodes, disconnects each pair with a probability of up to 0.4, takes the verdict from the replicas' views, stops the node, and
looks for finality 12 to 36 s later. Of 200 seeds, 98 stops were allowed, and the chain went on after each. It halted after 101 of the
102 refused ones. In the other (seed 192, ten nodes), node 4 reaches exactly a quorum, which includes node 5. That one reaches none and signs
nothing, so the check removes node 4, and then all others. But node 4 needs only the sessions to sign. 
**The exact rule has two steps, and no fixed point.** A node opens slots while a quorum answers its probes (R9), and signs while it reaches a quorum
that opens slots (L2). Neither needs those peers to sign. The check now applies these two steps, and asks whether the signers are a quorum.
It was exact in seeds 0 to 999, of which 502 stops were allowed. Of 12,000 seeds, 841 are borderline: a quorum of nodes each reach a quorum, but repeated
removal leaves none. It was exact in those too, and 125 of them survive. One step alone would have allowed the other 716, which halt.

Six of those 716 first looked like survivors. They finalized one last checkpoint just over 12 s after the stop, and nothing in the next 70 s: the stopped node's
answers keep clocks plausible for 3 slots. The test now looks for finality from 20 to 44 s. CI runs 24 seeds and five borderline ones.
`change submit` keeps repeated removal, since joining nodes must also recover from each other.

**Refusals just after an outage.** Two of four nodes were paused and resumed. `/health` was 200 on all within 80 ms, and 3 of the next 8 checks
refused: the others notice a return only with their next probe. The answers of peers are as stale as the local view, so waiting for the
local view would not do. A refusal in the first half of the slot is now confirmed by a second query. Then 12 of 12 checks passed, three of them after 2 s.

**Missed votes.** An operator also needs to know who fails at times. Certificates cannot tell: a node stops verifying at a quorum,
so up to a third of honest signers are absent from each. `slotfin_peer_missed_votes_total` counts missing pre-votes instead, in slots in which
a quorum's arrived. In the simulator it counted only a cut-off node and one with a wrong clock, with 7 nodes and with the digests of 132.
A node that pre-votes and then withholds its vote is not counted.

**Limits.** [Concurrent checks](bug-concurrent-stop-checks.md) exclude each other only for half a slot, and a faulty peer can claim sessions that it lacks. An acceptance describes one instant.

**Tests.** `session_graph::tests`, `stop_check_tests` in the simulator, `recovery::acceptances_on_separate_copies_are_submitted_only_by_a_connected_quorum`, `monitoring::the_stop_check_sees_peers_without_a_session_and_a_peer_that_has_just_stopped`,
`recovery::joiners_without_a_session_with_each_other_cannot_accept`,
`recovery::a_joiner_cannot_accept_without_a_session_with_a_node_that_has_accepted`.

## The check as built

The node asks each member which members it reaches. It leaves out itself and the nodes that do not answer within a slot. The answer is 200 if
a quorum of live nodes still signs by the two steps above. A node that is not live only answers probes, and only if its clock is right. A 503 names
the absent nodes, and the pairs without a session.

- It takes up to two slots, because a node starts at most one check a slot and never reuses an earlier answer.
