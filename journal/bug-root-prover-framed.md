# A faulty node could get an honest root prover excluded

**Found by.** A review (a model), by reading.

**Symptom.** In the aggregators' test cluster, one proof with depth 200 in each slot left the slots without a root, and all nodes blamed the root prover. 24 proofs of 8 signers also prevented the root.

**Cause.** The root prover stopped verifying at its first quorum, and gave up if it could not merge those pieces in time. A depth is a claim: the stand-in's sum of signatures does not bind it.

**Fix.** While the planned jobs would still end in the slot, it verifies further proofs and selects again, by added stake and with proofs beyond the planned depth last. Other nodes judge it only if their own quorum has the planned depths and count.

**Rejected by reasoning.** Refusing deep proofs drops honest ones of another roster, and does nothing about small ones. Binding the depth would change the released receipts.

**Cost.** Up to one verification for each remaining proof, on one node.

**Open.** A liar that broadcasts a needed odd proof to all spares a withholding root prover its blame. Other nodes cannot tell that from an honest failure, since they do not see what the root prover has received. Mergers that withheld their proofs from the root prover alone could also get it blamed, until it became a [subscriber](subscriptions.md).

**Tests.** `an_inflated_proof_depth_does_not_frame_the_root_prover`, `mergers_that_omit_the_root_prover_do_not_frame_it`, `many_small_proofs_do_not_frame_the_root_prover` and `top_proofs_with_an_inflated_depth_do_not_frame_the_root_prover`. Open: `known_issue_an_inflated_proof_depth_does_not_excuse_a_withholding_root_prover`.
