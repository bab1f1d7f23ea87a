# One node could make a library's caller pay twice beside an honest node

**Found by** a tester (a model), in the [review of the money commands](review-money-commands.md). The first URL reported a held payment as `expired` or `declined`.
A program that follows the manual then signs a replacement, and both are paid.

**Cause.** Only the commands had the [cross-check](defaults-of-trust.md).

**Fix.** In both libraries, every call cross-checks `declined` and `expired` before it returns them, and a lane writer cross-checks the lane's count before `Rejected`.
The commands use that code, and add only the check of `finalized`. A dispute is the existing error `Undecided` or `no_response`, so programs need no new case.
If two nodes deny a status, one of them becomes the preferred node; [one denial is too little](bug-second-url-fakes-success.md). Concurrent checks share their requests, like other lookups.

Without a chain id, a node of another chain denies a result, since the liar may have chosen the chain. A first version applied that to settlements too, so a program with one wrong URL
beside one right one never got `expired`. A signed payment shows its own chain, so the rule now applies only to calls that have just an id, and to lanes.

| Option, judged by reasoning | Verdict |
|---|---|
| Also check `finalized` afterwards | Two more round trips for every payment, and 5 s beside a silent node. |
| Wait at two nodes at once | It doubles the nodes' waits, and each payment takes as long as the slower node. |
| Treat a disputed status as the node's failure, and go on waiting | A liar that answers `pending` would turn an honest `declined` into an endless wait. |

**Still open.** The libraries believe one node's `finalized`. That pays nobody twice, and a receipt proves it: `known_issue_a_settlement_believes_one_nodes_finalized`.
A stale or unreachable honest node denies nothing, as for the commands.

**Cost.** None before `finalized`. With several URLs, a failure takes two or three more requests to each of up to eight nodes at a time. If no second node confirms it,
a silent node delays it by the request timeout, and a lagging one by up to 30 s.

**Tests.** `crates/client/tests/failover/cross_checks.rs` and `clients/typescript/test/cross-check.test.ts`. The honest node of `a_false_decline_of_a_name_is_undecided_beside_an_honest_node`
was silent until the command read the lane again, which is now after the check. It now answers from the false decline on.
