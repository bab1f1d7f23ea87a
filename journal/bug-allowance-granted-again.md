# A wallet could use its allowance of new accounts several times

**Found by** the pool review (a model): 841 accounts instead of 281, through two observers. Restarts were a known case.

**Cause.** Debts were charged only for stored batches, and were only in memory.

**Fix.** Debts also follow finalized blocks, and are saved in `debts.{0,1}`. That missed pending payments: after a restart a sender got its 449 accounts again. Restored batches now reserve and charge their accounts.

**Open.** Simultaneous requests at several nodes each get the allowance. A [faulty member](bug-faulty-member-exhausts-accounts.md) is bound by no allowance. The [proof for state limits](bug-two-regions-exceed-max-accounts.md) covers allowances too: no rule of the pool can make them exact. By reading, a node also charges nothing for the blocks that it missed while it was down. These options were rejected by argument, and not built:

| Option | Defect |
|---|---|
| Holders drop or deny such batches | Dropping lets any wallet stall honest origins. A denied batch is still proposed. |
| Each origin admits its share of an allowance in a round trip | A share is at least one account, so wallets with one account left still get one at every node. |
| Reserve at a quorum before admitting | Unsigned reservations let a member block any wallet. With the signed payment, a peer could include what was refused. |
| Proposers omit creations beyond debts that they derive from finalized blocks | Acknowledged payments expire. A node that starts from a snapshot has no such blocks. |
| Debts in the ledger, with excess creations declined | It is the only exact one. It changes the state root, snapshots and state differences from some epoch on. It also declines funded payments, which breaks every client that replays outcomes from balances. |

**Cost.** A new file, written at most once for each block. A restart can charge a pending account twice.

**Test.** `an_allowance_is_used_once_whichever_node_missed_the_batch_or_restarted`, `a_restart_does_not_renew_the_allowance_that_pending_payments_have_used`; `known_issue_simultaneous_requests_multiply_an_allowance`.
