# A full terminal block dropped a payment in its expiry slot

**Found by** a tester of the core (a model), with no fault: an acknowledged payment expired in each of three changes under full blocks.

**Cause.** The change counts toward `max_block_payments`. The pool selected a whole block by priority, and the ledger then cut the last payment by position.

**Fix.** The ledger passes the block's true capacity to the selection. That also covers a limit that the epoch has lowered before the pool knows it.

**Cost.** None.

**Test.** `a_full_terminal_block_keeps_the_payments_that_expire_in_its_slot`.
