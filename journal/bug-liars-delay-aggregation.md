# Liars can block a certificate, steer a ranking and frame a prover

**Found by.** Reviews (models), by reading. Tests now show each in one component; none was run on a network. **Open; no fix was attempted.** None affects safety.

| Attack | Cause | Left to try | Test |
|---|---|---|---|
| With 65,536 validators on 256 nodes, liars that hold the single honest signatures block a certificate. | The greedy selection takes their overlapping proofs, which exceed the limits. | Also select among each origin's largest proof alone. | `known_issue_overlapping_proofs_do_not_block_a_certificate` |
| A proposer chooses who leads after a split. | That ranking is drawn from its block's root. | Draw it from a unique signature. | `known_issue_a_proposer_cannot_steer_the_ranking_after_a_split` |
| An honest root prover is excluded. | A proof's depth is not authenticated. | Refuse depths beyond the plan's. | `known_issue_an_inflated_proof_depth_does_not_frame_the_root_prover` |
