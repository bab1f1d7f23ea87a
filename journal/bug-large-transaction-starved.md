# A transaction of over half a block was left out until it expired

**Found by** `simulate --random --transactions --changes`: 5 of the seeds 4003000..4003400 had an overdue acknowledgement, and in two it was never finalized. All had `max_block_payments = 100`, and all passed with 200 and with 1,000.

**Cause.** The first half of a block is shared between the origins, and the second goes to the oldest batches. A transaction of 64 entries fits neither while smaller ones arrive, so only a grant, which makes it due, got it in. Members that join by a change have not granted it; that part is inferred.

**A wrong guess.** Putting large transactions first among the due ones changed none of the five runs.

**Fix.** The oldest transaction of over half a block precedes both halves. That concerns only limits below 128. A flood of such transactions can now take 64 entries of each block ahead of the shares, but not ahead of due batches.

Of the seeds 4010000..4011500, 487 have that limit. 20 of those had an overdue acknowledgement before the fix, and 7 have one after it. In each of the 7, the first is finalized late, by 0.7 to 25 s. They are not traced. Grants count entries, although a block of 100 holds only one such transaction; a least limit for version 6 would remove the case.

**Tests:** `scenarios/regressions/starved-large-transaction.toml`, and `known_issue_acknowledged_transactions_meet_their_deadline_in_small_blocks_under_faults` for the rest.
