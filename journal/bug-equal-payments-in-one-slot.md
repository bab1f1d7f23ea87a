# Two equal pay commands in one slot paid once

**Found by.** The client review (a model).

**Symptom.** Two runs with one `--reference` both exited with 0 for one payment. So did two equal
transfers of `signPayments`.

**Cause.** Equal fields and an equal expiry slot are one id.

**Fix.** `pay` raises the expiry slot until neither the node nor the locked state directory knows the id.
That left commands of two state directories racing: 3 payments for 6 commands. With `--wait`, a command
now compares the finalized signature with its own unique one, and signs again if it lost. `signPayments` refuses equal
transfers.

Without `--wait`, both commands still printed one id. `--reference` without `--expiry-slot` now implies
`--wait`. A missing receipt used to count as success, and is now undecided. If a command ends before the
comparison, `status` makes it from the state directory's record, provided that a node serves the receipt.

Rejected by reasoning: a random expiry slot collides once in 135 pairs. An acknowledgement cannot name the
winner, because two nodes can each acknowledge one signature.

**Cost.** With `--reference` alone, `pay` takes until finality, and one lookup and one receipt. `status`
reads the receipt of a recorded, finalized payment.

**Test.** `equal_commands_in_one_slot_each_pay`, `equal_commands_without_the_wait_flag_each_pay`,
`a_payment_whose_signature_no_node_shows_is_undecided`, and "equal transfers, which would be one payment,
are refused".

## The same fault in transactions

A tester (a model) ran two equal `pay --split --reference R` from two state directories: both exited with 0 for
one transaction, in 3 of 3 runs. The path of transactions without a lane had copied the search for an unused id, but not the
comparison of signatures. Both paths now share `confirm_signature`. It covers `--split`, `--from`, `freeze` and `unfreeze`;
the other commands require `--name`. A transaction's receipt is unsigned, so the client compares the receipt of its last
entry, which is a signature. That costs one request for each such command, and `status` does the same.

Rejected by reasoning: a random lane makes the id unique, but stays in the state for ever. Requiring `--name` has that cost too.

**Test.** In `equal_commands_without_a_lane_each_send_their_own_transaction`, a proxy replaces the first signature by
another valid one. The earlier binary paid 5 and 6 instead of 10 and 12. A first version froze `/v1/status`, and so
needed three finalizations within 15 slots.

## The command line as built

With `--reference` alone, equal commands can sign one id, as can two of `issuer freeze` or `unfreeze`. A command then always waits, and
signs again if the other's signature is finalized. If it was interrupted before that, `status` says so, with exit code 3.

Exit code 3 is also given if a payment's result cannot be written, if no node answers `status ID` or a `pay` with `--expiry-slot`, and for an id that was recorded for another chain than the nodes'.
