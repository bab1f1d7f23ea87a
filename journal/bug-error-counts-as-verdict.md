# The command line took a failed request for a verdict

**Found by.** The third client review (a model), and by reading.

| Symptom | Cause |
|---|---|
| The repetition of a `pay` with `--expiry-slot` exited with 1 while its node was down, although the payment was finalized. | The request for the chain id precedes the submission, whose errors alone counted as undecided. |
| Such a repetition exited with 1 for `insufficient_funds`, while a cut-off node held the first submission, which was later finalized. | The command ignored that `--state-dir` had recorded the id before. |
| `status ID` exited with 1, as for `expired`, if no node answered. | Only `--wait` reported an error as undecided. |
| `status ID` exited with 0 and `unknown` for a recorded id of another chain. | The chain was compared only after `expired`. |
| `status` printed `finalized` for a recorded id that had an equal command's signature. | A failed request for the receipt counted as a matching signature. |

**Fix.** A command about a payment that an earlier command may have sent exits with 3 unless a node has
answered. For an id that an earlier command has recorded, only a status is an answer.

**Cost.** A first `pay` with `--expiry-slot` that reaches no node exits with 3 too. The state directory
cannot rule out an earlier command with another one.

**Test.** `a_mistyped_id_or_one_of_another_chain_is_not_reported_as_expired`,
`a_refusal_does_not_decide_a_payment_that_an_earlier_command_has_recorded`,
`a_payment_of_an_earlier_command_is_undecided_while_no_node_answers` and
`a_payment_whose_signature_no_node_shows_is_undecided`.
