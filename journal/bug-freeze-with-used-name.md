# `issuer freeze` with a used name exited with 0 and left the account unfrozen

**Found by** a tester (a model): freeze with a name, unfreeze, freeze with the same name. The account could then pay.

**Cause.** The lane showed the operation as applied, and the command took that for success. `unfreeze`, `set-signers` and `draft submit` did the same.

**Fix.** After its operations have applied, each command reads the accounts, from a node that has reached that height. It exits with 1 if a later
transaction has undone the state, and with 3 if no node answers. Sending the operation again under the used name was rejected: a late retry of an old
command would then undo a newer decision.

A first version read at the height of the lane's answer. A node that lagged behind the unfreeze then still confirmed the freeze. A repetition now waits until a node
has finalized the current slot.

**Cost.** One read, and up to a slot for a repetition. With `--genesis`, the receipt proves the operation, but the present state rests on the node.

**Test.** `a_used_name_does_not_confirm_a_freeze_or_signers_that_were_undone`.
