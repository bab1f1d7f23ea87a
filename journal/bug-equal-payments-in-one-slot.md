# Two equal pay commands in one slot paid once

**Found by.** The client review (a model).

**Symptom.** Two runs with one `--reference` both exited with 0 for one payment. So did two equal
transfers of `signPayments`.

**Cause.** Equal fields and an equal expiry slot are one id.

**Fix.** `pay` raises the expiry slot until neither the node nor the locked state directory knows the id.
That left commands of two state directories racing: 3 payments for 6 commands. With `--wait`, a command
now compares the finalized signature with its own unique one, and signs again if it lost. Without
`--wait`, exit code 0 never meant that money moved, and such commands print the same id. `signPayments`
refuses equal transfers.

**Cost.** With `--reference`, one lookup and one receipt. If no node serves the receipt, the payment
counts as the command's own.

**Test.** `equal_commands_in_one_slot_each_pay`, and "equal transfers, which would be one payment, are
refused".
