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
