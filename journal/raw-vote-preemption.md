# Raw votes that preempt a working tree

## Problem

In `equivocators-regions.toml`, 3 of 40 slots were justified on merged proofs. We assumed that the
equivocators broke the tree. A trace showed every merge ending as planned. The equivocators also
broadcast their raw votes, which completed a quorum about 150 ms before the last top proofs. Every
node then verified 1,200 raw votes, and no root was built in time. Any node with stake could do that.

## Steps

| Rule | Slots on merged proofs |
|---|--:|
| The first quorum in any form wins | 3 of 40 |
| Less merged partials wait while the owed top proofs can still give a quorum | 38 (2 had split votes) |
| The same, after the planner had changed the tree | 5 |
| They also wait if they show a double vote | 40, with 38 roots in time |

The second row was luck. Once an early top proof contains one of an equivocator's votes, its raw
votes for the other block are verified as evidence. Its raw votes for the winning block then look
like a double vote too, are verified, and count. Evidence is now collected after the certificate.

## The length of the wait

- Counted from the node's own vote, it let a node that voted 700 ms late miss the round. It now also
  counts from the first top proof.
- Honest mergers forward late leaves, so leaves wait only about 200 ms beyond the plan. Raw votes
  wait until the tree counts as failed, because provers on shared cores run up to 1.5 times slower.
- In confirm rounds the wait cost 120 ms and bought no root, so they take the first quorum.

The wait costs about 35 ms in this scenario. If all provers slow down at once, that one slot is
justified about 500 ms later (`slow-provers.toml`).
