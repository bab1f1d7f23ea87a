# The command line took a failed request for a verdict

**Found by.** The third client review (a model), and by reading.

| Symptom | Cause |
|---|---|
| The repetition of a `pay` with `--expiry-slot` exited with 1 while its node was down, although the payment was finalized. | The request for the chain id precedes the submission, whose errors alone counted as undecided. |
| `status ID` exited with 1, as for `expired`, if no node answered. | Only `--wait` reported an error as undecided. |
| `status` printed `finalized` for a recorded id that had an equal command's signature. | A failed request for the receipt counted as a matching signature. |

**Fix.** A command about a payment that an earlier command may have sent exits with 3 unless a node has
answered.

**Cost.** A first `pay` with `--expiry-slot` that reaches no node exits with 3 too. The state directory
cannot rule out an earlier command with another one.

**Test.** `a_payment_of_an_earlier_command_is_undecided_while_no_node_answers` and
`a_payment_whose_signature_no_node_shows_is_undecided`.
