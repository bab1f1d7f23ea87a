# Partly open: a faulty member can use up all free accounts

**Found by** the review of the journal (a model), by arithmetic: 2 million accounts in 61 slots. The third way below was found by a developer (a model).

**Cause.** Only the entry node checks allowances. Each of three ways around them gave a nearly empty wallet 10,000 accounts in a pool test:

- A member's batches are bound only by the rate and `max_accounts`.
- Its blocks can hold eight times the rate, in no batch.
- Payments of a sender without an account were checked against no limit, and became proposable once that sender was funded. They could thus pass `max_accounts` again and again.

**Fix, for the third way.** The accounts that such a batch would create count in its check against `max_accounts` and the rate, as they would for a funded sender. A state above the limit therefore takes no more of them. Nothing is reserved or charged, so a node that finalizes a new treasury's funding late treats its payroll no worse than the other nodes do.

**Cost.** One look-up for each payment of an unknown sender. No format changes.

**Failed attempt.** Commit 6e23e69 gave each origin and proposer a lasting *overdraft* for accounts far beyond the allowances, and for those of unfunded senders. A tester (a model) showed that it charged honest nodes: a peer that finalizes 200 ms late sees a new treasury as unfunded. After six requests of 512 accounts, at a rate of 1,000, 10 to 12 of 12 further creations got 504, and the charge would have lasted for days. It was undone.

**Second fix, for the third way.** Each such batch was checked alone, so ten of them created 990 accounts where 168 were allowed. Reserving their accounts had been rejected, because payments that are never proposed would make honest nodes refuse real ones, and refusing them had failed, because a late peer takes a new treasury for unfunded. The pool now reads the [unfinalized blocks](bug-top-up-refused-at-another-node.md), which separates the two cases:

- If one of them funds the sender, the accounts are reserved and charged like any others. The reservations last while the batch does, even if that block is orphaned.
- Otherwise the batch is not stored. An honest origin's batch is then repaired once the peer has the block.

**Open.** A faulty member is still bound by no allowance, only by the rate and by `max_accounts`. These were examined again, and not built:

| Option | Defect |
|---|---|
| An overdraft for each origin, now with unfinalized balances | It no longer charges honest origins for late peers. But a wallet that races its allowance at all nodes uses up every honest origin's overdraft, and from then on takes other clients' payments down with its batches. It also leaves the member's own blocks, which create four times as many accounts. |
| Passing over a block that exceeds an allowance | Each node derives the usage from what it has seen, so voters disagree, and a node that started from a snapshot knows none. A wallet could split every vote. |
| The same without history, by balances alone | Voters agree, but each block gets a whole allowance again. By arithmetic it lowers 262,144 accounts a block to the two reserves, 8,192, plus that allowance, which only postpones the exhaustion. |

So no rule of the pool suffices, but a program could: [usage in the ledger](bug-allowance-granted-again.md), with excess creations declined. That needs a new outcome, which released clients cannot parse, and so a protocol version that is activated by a change.

**Not in version 6.** We looked for a ledger rule without new state, and there is none. A sender can pay a new account and be paid back, after which the state differs only in the number of accounts. So a rule that reads only
balances and that number admits the same creation again, until it refuses every wallet of that balance. Only two kinds of rule remember the first creation:

| Rule | What it changes for honest users |
|---|---|
| Usage for each account, which follows the money | Every payment from such an account writes two records, in order. An acknowledged and funded payment can be declined, depending on a history that no client can read from balances. |
| A minimum balance that stays locked in each account | No wallet can pay out its whole balance, and a first payment needs that minimum. |

Both cost every user something, against a member whose blocks name it, and whom the change that raises `max_accounts` can also remove. Its attack moves no one else's money, and payments between existing accounts go on.
Neither was built, so the row stays open, and closing it needs a version 7.

**Test.** `a_batch_is_held_to_the_account_limits_before_its_sender_is_finalized`, `batches_of_a_sender_that_is_funded_later_do_not_exceed_max_accounts_together`; `known_issue_a_faulty_origin_exceeds_an_allowance`.
