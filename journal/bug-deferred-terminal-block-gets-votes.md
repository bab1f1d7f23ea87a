# A deferred change could take effect anyway

**Found by** the authors (models) of the [activation model](stored-lock-and-activation-models.md) and of the [promise to defer](bug-deferred-change-blocks-acknowledgements.md), by reading.
A faulty proposer could activate a version beside over a sixth of stake without support, or hand over to an unreachable set. A payment that was acknowledged during a deferral could
be left to removed nodes, and expire if those were stopped early.

**Causes.**

1. Voters only *preferred* other blocks. If none arrived, the terminal block got their votes as a last resort, or as the head in the next slot.
2. A promise to defer was not saved, so a restart ended it.
3. A node counted for the next set while it answered probes, even if it reported that it could not sign, for example after the loss of its disk.

**Fixes.**

1. The replica keeps a deferred block out of its fork choice until a third of stake names it in a pre-vote, or it is justified. Faulty stake alone reaches neither.
   A block with a change that the node has never seen is judged by that change's own set. Rejecting the block instead would halt a node whose view differs from the quorum's.
   Withholding it in the chain until a fetch failed on paper: one faulty vote causes a fetch. The rule only delays validation, so the models' safety results hold, and the activation model already assumed it.
2. Each batch that a start restores counts as promised, until it is decided or five blocks have passed. Saving the promise would add an fsync to each grant, and a field to the log.
3. The replica tells the chain which peers report that they cannot sign, and those do not count. A joining node always reports that, which in a first version deferred every large join; its `data_loss` flag decides instead.

**Cost.** A change waits for about one more block after a restart under load. With split views, a slot can end without the terminal block.

## What remains, and why

- **A new set can still fail after the handover.** Over a third of it can pass every check and then stop, or lie about its state. See [why no rule can undo that](bug-handover-to-set-that-cannot-finalize.md).
- **A sixth of stake can defer an activation** by claiming an old version. That looks exactly like honest nodes that the rule must protect. Operators now have a way out: [another change](bug-deferred-change-blocks-all-changes.md) can remove those nodes.
- **A node refuses the earlier release from its vote for an activation on.** That vote can complete a certificate of which the node never hears. A release that cannot import the block
  could then neither follow the lock nor sign below it. A later format change would only move the exit to that moment. The runbook allows no rollback after the submission (`known_issue_a_node_can_roll_back_until_an_activation_is_finalized`).
- **A promise binds honest nodes only.** If a third of stake has not promised and supports the block, or a batch misses its deadline, the payment is left to its holders. They report `may_stop` only
  after handing it over, so it can expire only if they are stopped against that answer.

**Tests.** `a_deferred_terminal_block_gets_a_vote_only_once_a_third_of_stake_names_it`, `a_restart_keeps_the_promise_to_defer_a_change`,
`a_proposer_holds_a_change_back_while_a_needed_node_reports_that_it_cannot_sign`.

## Review of these arguments

By a tester (a model).

- **The models: the claim holds for safety.** A withheld block equals one that arrives later, which the voting model allows, and a restored lock bypasses the rule. The activation model's `may_vote` is weaker than the rule. No model covers the progress of a pre-vote with a withheld block; only the replica's test and the simulator do.
- **The new set's failure, the sixth, and the rollback: not refuted.**
- **The promise: refuted in part.** A crash or a cut of the removed holders has the same effect as an early stop. And the five blocks are a choice: a promise until the batch's expiry would close that case, and let one stuck batch defer the rotation of a leaked key for up to 150 slots. See `known_issue_a_payment_of_a_deferral_survives_a_late_handover_and_an_early_stop`.
- **A lead.** A node counts itself for the next set even with the `data_loss` flag, and one node of three is a third of stake. 738 simulated wipes around a removal gave no halt.
