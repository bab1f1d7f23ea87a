# Liars can steer a ranking and evade a demotion

**Found by.** Reviews (models), by reading. Tests show each attack in one component; none was run on a network. **Open; no fix was built**, because each changes a [rule on faulty proposers](../docs/protocol.md#faulty-proposers). None affects safety.

| Attack | Cause | Left to try | Test |
|---|---|---|---|
| A proposer chooses who leads after a split. | That ranking is drawn from its block's root. | Tickets that each node signs, carried by the pre-votes of a contested slot. A seed without the block would not help: liars could compute it, and wait for a slot that suits them. | `known_issue_a_proposer_cannot_steer_the_ranking_after_a_split` |
| A demoted liar takes the blame for a split by its backup. | The best-ranked proposal is blamed, although it had no turn. | Blame the best-ranked proposer that had a turn. Liars could then frame an honest backup by pre-voting the demoted one's block. | `known_issue_a_demoted_proposer_does_not_take_the_blame_for_its_backup` |
| Liars time a certificate so that only some nodes demote. | Each node judges by its own deadline, and any deadline has such a moment. | [Reputation on the chain](pre-vote.md), which needs a new header. | `known_issue_nodes_agree_on_a_demotion_if_the_certificate_arrives_at_the_deadline` |
