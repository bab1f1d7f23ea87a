# Open: a faulty node can force rounds onto their fallbacks

**Found by.** A review (a model), by reading.

**Symptom.** Mergers that broadcast one vote in place of their proofs are never excluded, so each round ends on its fallbacks. In the aggregators' test cluster, with a third of the nodes doing so, each slot is still finalized within itself.

**Why no rule excludes them.** Requiring a proof does not help: the merger then sends its own leaf. That is exactly what an honest merger sends when its children withhold, and submissions are private, so no third node can tell the two apart. Excluding the merger would let children frame it.

Faulty nodes could also spend a peer's two backup jobs, its share for forwarding and its answers to pulls; [subscriptions](subscriptions.md) describes the fixes. A round without a quorum blames nobody, because the observer may be the one that is cut off.

Neither open attack was run on processes. The second needs over a third of stake to be silent.

| Attack | Test |
|---|---|
| A merger broadcasts one vote | `known_issue_a_withholder_that_broadcasts_one_vote_is_excluded` |
| A withholder in a round without a quorum | `known_issue_a_withholder_is_excluded_during_a_stall` |
