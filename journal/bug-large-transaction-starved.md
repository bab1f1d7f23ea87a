# A transaction of over half a block was left out until it expired

**Found by** `simulate --random --transactions --changes`: 5 of the seeds 4003000..4003400 had an overdue acknowledgement, and in two it was never finalized. All had `max_block_payments = 100`, and all passed with 200 and with 1,000.

**Cause.** The first half of a block is shared between the origins, and the second goes to the oldest batches. A transaction of 64 entries fits neither while smaller ones arrive, so only a grant, which makes it due, got it in. Members that join by a change have not granted it; that part is inferred.

**A wrong guess.** Putting large transactions first among the due ones changed none of the five runs.

**Fix.** The oldest transaction of over half a block precedes both halves. That concerns only limits below 128. A flood of such transactions can now take 64 entries of each block ahead of the shares, but not ahead of due batches.

Of the seeds 4010000..4011500, 487 have that limit. 20 of those had an overdue acknowledgement before the fix, and 7 have one after it. In each of the 7, the first is finalized late, by 0.7 to 25 s. They are not traced. Grants count entries, although a block of 100 holds only one such transaction; a least limit for version 6 would remove the case.

## A least limit for version 6

Nodes grant 1.75 blocks, and shares of 1.33 more, and promise them within four blocks. A transaction is not split, so a full block can leave 63 entries unused: 4 × (B − 63) ≥ 3.08 × B needs B ≥ 274. Genesis, changes and the activation now need 300.

| Option | Verdict |
|---|---|
| Charge each transaction the space that it can waste | Every count in the pool would depend on the block limit, for limits of 25 to 75 entries a second that no network needs. |
| A least limit of 1,000 | The simulator's loads would no longer fill any block with transactions. |
| **300** | Chosen. The selection rule above stays, because a proposer's own limit can fall to 64. |

The former known-issue scenario, which replaces its only node three times, fails with 14 of 200 seeds at a limit of 100, and with 0 of 200 at 300. Those failures are still not traced.

The scenario of the first fault activated version 6 at a limit of 100, which is now refused. Started at version 6, it passed without the selection rule too, and failed with 2 of 40 seeds with it. A test of the selection replaces it.

**Tests:** `the_oldest_transaction_of_over_half_a_block_precedes_the_shares`, `transactions_need_blocks_of_300_entries`.
