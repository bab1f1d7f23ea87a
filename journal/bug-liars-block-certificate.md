# Liars could block a certificate with valid proofs

**Found by.** The second safety review (a model), by reading. The last three rows were found while fixing the first. Tests of the tally and of the aggregators show them; none was run on processes.

| Attack | Cause | Rule | Test |
|---|---|---|---|
| With 65,536 validators, overlapping proofs of single honest signatures exceed the limits. | Each ranks just above the honest leaves in a greedy set cover. | If both greedy selections fail, a third covers each host's validators by ranges. | `overlapping_proofs_do_not_block_a_certificate` |
| At the customer's size, 120 small proofs of such signatures left the round without a certificate. | Honest nodes saw their votes covered, and never fell back. | After a failed selection, only a single counted superset covers a piece. | `a_quorum_of_too_many_proofs_does_not_suppress_the_fallback` |
| Five proofs with repeats do the same. | The same. | A superset with repeats does not count. | `proofs_with_repeats_do_not_suppress_the_fallback` |
| 120 proofs that each add one signer delayed finality from 1.3 to 3.7 s. | Verification went by claimed depth and whole stake. | It goes by added stake, weighted 1, 8 and 32 for raw votes, leaves and merged proofs. | `proofs_that_add_one_signer_do_not_delay_the_verification_of_leaves` |

The rule on repeats [had a regression](bug-counted-proofs-suppress-collected-votes.md) above 65 nodes.

**Later runs.** A reviewer (a model) ran seven `misbehavior` settings beside kills on processes, with up to 2,048 validators on 7 and 10 nodes. All five scenarios passed, and none of those settings builds the proofs above. With 13 and 24 nodes, which saturated their four cores, the lag reached 5 and 11; the first reached 7 before this fix, and both pass in the simulator. No run violated safety, and 400 random seeds have the same verdicts before and after it.

**Why ranges.** Set cover has no efficient exact solution, so a liar can defeat any ranking. But the planner splits a host only into consecutive ranges of one order, and the greedy cover of an interval is optimal. So the result has at most as many pieces as the honest quorum has ranges.

**Rejected by reasoning.** Taking each origin's largest proof: honest nodes forward up to six proofs of a liar's choice. Removing the smallest pieces first: a liar pads its proofs with covered signers.

**Cost.** No rule of validity changed, so earlier receipts verify as before. The third selection runs only on an oversized quorum, on the replica's thread, and is linear in pieces times validators. Each liar can still cost 24 verifications in a round; with 85 liars, honest pieces that add no signer can wait behind those.
