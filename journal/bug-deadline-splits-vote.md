# The vote deadline split a pre-vote that was about to agree

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** Where blocks imported late, nodes signed different blocks at 2,800 ms.

**Cause.** Each signed its last choice. A node that waited for a signed block had also used up its 12 steps in half a second, because final lists count as heard in every step.

**Fix.** A step's timeout counts from the node's own entry. The deadline gives no vote while a quorum has been heard and nobody has signed, nor against a block of over a third. R1 and R5 still approve every vote. Withholding lone votes while the previous round may end gained nothing (17 of 24 in `false-pre-votes-and-skew`, as without it).

**Cost.** A slot that never agrees has no votes. By reading (a tester, a model), distant nodes then wait for the whole extension, also after the last step.

**Attempt, undone.** In 577e45e, the pre-vote stopped counting as converging after the node's last step, so that it signed at the deadline. A unit test passed with it, and was not run without it. It changed step 4 of the pre-vote without a model check or a tester, so c62f8a7 removed it. No scenario is known in which the wait exceeds a limit.

**Test.** `a_contested_pre_vote_without_a_signer_continues_after_the_deadline`, `the_deadline_gives_no_vote_against_a_missing_block_of_over_a_third_of_stake`, `a_node_that_waits_for_a_signed_block_keeps_steps_for_it`.
