# The Rust client split a lane's group into two requests

**Found by** a tester (a model). With a frozen recipient in row 5, the transactions from row 125 on were admitted, declined, and used up the payer's allowance.

**Cause.** A node refuses the successors of a refused transaction only within one request. A batch waited for further items with `yield_now`, which ends at its second
poll. The batch is a shared future, so the second caller's poll ended it, and each first request had two items.

**Fix.** The yield is polled again only after the runtime has woken it. A call that submits a whole group would also keep hedged requests together, but would
repeat the failover logic.

**Cost.** None.

**Test.** `the_concurrent_items_of_one_task_share_one_request`.
