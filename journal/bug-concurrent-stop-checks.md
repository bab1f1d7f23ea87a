# Concurrent stop checks all passed

**Found by** the author of the [stop check](stop-check.md) (a model), who documented it. A script that runs `curl .../health/stop && systemctl restart slotfin` on
all nodes at once got 200 on each, and halted the chain.

**Cause.** A check saw only the nodes that had already stopped.

| Option | Verdict |
|---|---|
| Refuse while another node holds a permission | Asking one node after another, without a stop, would give 503. So would a monitor. |
| Take a lock on SIGTERM | A service manager kills the node after its timeout anyway. |
| The lower index wins crossed queries | With three nodes, each can ignore another one, and only pairs are checked. |
| **Treat each query as a notice, and wait for the notices of needed peers** | Chosen |

**Fix.** A node remembers each peer's last query for three quarters of a slot. A query travels before the sender's later answers, so the last node to ask sees the notices of all others.
It passes at once if a quorum remains without them too. Otherwise it waits until they have ended and asks once more: by then a peer has either stopped, or its permission has lapsed.
A node that sees a competitor with a lower index waits an eighth of a slot longer, so one of several passes. A query that took over a quarter of a slot is repeated, so half a slot of its notice always remains.

The wire is unchanged. A query of 0.2.0 is a notice too, but that release ignores those of others.

**Cost.** A check takes about 0.8 slots longer if a needed node has just asked. A monitor that polls the route on several nodes at once gets some 503s.

## What remains, and why

- **A stop long after the answer.** The node cannot know when, or whether, its caller will act. A permission without an end would block all other stops after one look.
- **A faulty peer can claim sessions that it lacks.** A session counts only if both ends claim it, so it can feign at most its own stake. It could as well answer truly and stop voting
  afterwards. No check can bind it: the node that stops and the faulty stake must together stay within a third.

**Tests.** `permissions_of_competing_nodes_are_at_least_half_a_slot_apart`, `of_two_session_queries_the_later_one_sees_the_other_until_its_notice_ends`,
`a_needed_peer_that_keeps_asking_for_its_own_stop_forbids_this_one`.

## Review of these arguments

By a tester (a model). "Only a late stop is unprotected" was false: a timely SIGTERM was too, beside [a slow client](bug-stopping-node-counts-for-stop-check.md). Both limits hold
for a check that the caller cannot release. `known_issue_a_stop_check_protects_a_stop_that_comes_a_slot_later` shows the first.
