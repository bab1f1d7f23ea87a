# Sharing block space, ids and accounts without fees

On 6266c6c every sender had an equal share, and senders are free. One wallet funded 10,000 others, which
flooded. After 100 s, 84% of payments to new accounts were refused, and after 6 minutes half of all payments.
Money is the only thing that a sender cannot multiply, so shares now follow balances, much as in Nano.

## Block space and ids

A strict share does not work. The busiest of two million equal wallets sends 1.2% of our payments, which is
2^14.5 times its share, and it must be served when nobody else needs the room. The options:

| | Problem |
|---|---|
| Sort a queue by rank | A request must be answered in 850 ms, but a block is filled over 4 s, and ids over minutes. |
| A controller that adapts a rank threshold | It lags each burst, and nodes would disagree. |
| **Refuse at a fill level that falls with the rank's logarithm** | No state, and a flood stops at its own level. |

The slope follows from two cases. That busiest wallet must pass with a full block waiting, and dust at 2^21 must
leave room in the same block for the 9,000 tx/s burst. A 45th for each doubling gives 1.0 and 0.8 blocks.

The plan divided by a sender's lowest recent balance, which needs a history for every account. Counting use only
between two finalized blocks has the same effect, because no finalized balance changes in that time.

Dust can still fill blocks to 0.8 until it has used its part of the ids. An attacker whose wallets each have the mean
balance cannot be told from busy honest wallets, and shares their level.

## New accounts

The target was that 0.1% of the money pays 10,000 new accounts in 8 s, and at most 30,000 in a day.

| | Problem |
|---|---|
| An allowance from the balance at the start of the day, or the day's lowest | An employer who funds a new payroll account gets nothing until tomorrow. Nodes that started at different times credit the same money twice. |
| Each payment carries its part of the sender's debt | Soon every account has a debt, and every payment costs a write. |
| **Only debt that the remaining balance cannot cover moves** | Ordinary payments move nothing. |

Two details were needed, both from argument. The move needs the balance at that point of the block: with the balance after
the block, money that arrives later hides half of the debt. And a creation is judged only on balances of the height that
the debts have reached. In the few milliseconds between, moved money would have an allowance twice, in every slot.

The allowance of 10,747, its refill, and the common reserve add up to at most 24,800 a day. The rest is slack for
simultaneous submissions at several nodes. A test moves the money every hour between 1, 50 or 4,000 wallets, and
stays below 30,000. Our first reserve ignored the room left, and one wallet took all 800 free accounts of a small chain.

In `scripts/bench-wallets` with all abuses for 150 s, the flooder created 10,000 accounts in 4 s and then 512 more. No
payment of a genesis wallet was refused, and their p99 was 5.7 s.

## What is left

- A wallet below a fifth of the mean balance has no allowance for a whole account, and depends on the reserve. The target
  forces this: if such wallets had one each, 0.1% of the money would make more than 10,000 of them.
- Debts are not stored, so each restart of a node grants the allowance again at that node.
- Peers do not enforce allowances on each other's batches, since one such payment would block a whole honest batch. A
  faulty member is bound only by `max_new_accounts_per_slot`.

## The levels

Payments have no fees, so block space, unexpired ids and new accounts are shared by balance. A sender's
*rank* is its use of a resource since the last finalized block, at all nodes, divided by its share of
all money. Each doubling of the rank lowers the fill level at which the sender is refused by a 45th,
down to an eighth, but for block space only to 15/16 of a block. A flood thus stops at its own level, and splitting or moving its money gains nothing.
With two million equal wallets:

A wallet of any balance may pay once a minute from a bounded reserve, up to three quarters of a
resource. A node that has used less than half of its share by stake sees a lower fill level, so a flood
at other nodes closes it only to the flood's own sender.

## The present reserves and levels

With the default limits, senders beyond their allowances share two reserves of new accounts:

| Senders | At once | More in each day |
|---|--:|--:|
| All senders beyond their allowances, together; an eighth of it for the smallest | 4,096 | 2,700 |
| In addition, all senders together, for one account of each in a day | 4,096 | 2,700 |

Payments have no fees, so block space, unexpired ids and new accounts are shared by balance. A sender's
*rank* is its use of a resource since the last finalized block, divided by its share of all money. The higher the rank,
the lower the fill level at which the sender is refused. A flood thus stops at its own level, and splitting or moving
its money gains nothing. With two million equal wallets:

| Sender | Is refused from a backlog of |
|---|--:|
| A wallet's first payment in a slot | 1.4 blocks |
| A wallet's 3,000th | 1.0 |
| One wallet's money in 10,000 wallets that flood | 0.94 |

A wallet of any balance may also pay once a minute, from a bounded reserve.
