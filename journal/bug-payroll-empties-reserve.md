# A payroll within its allowance emptied the reserve of every observer

**Found by** a tester (a model). An employer paid its whole balance to 4,200 new accounts. Observers then refused a small wallet's second new account for half a day, and members admitted it.

**Cause.** A node that has not stored a block's batches charges the new accounts from the block. It took the sender's balance after the block, which has no allowance, so each account went to the shared reserve.

**Fix.** It takes the sender's highest balance during the blocks, which is what admission saw. The balance before the blocks would be too low for a sender that is funded in one of them. The final balance plus all debits could be inflated by payments in a circle.

**Cost.** One more pass over such a block.

**Test.** `a_payroll_of_a_whole_balance_uses_no_reserve_at_a_node_that_missed_its_batches` in `slotfin-mempool`.
