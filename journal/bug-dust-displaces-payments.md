# The rejected dust of censors displaced payments from an honest block

**Found by** a developer (a model), on 40 real nodes with censors that fill their blocks with dust. Voters rejected every such block. But after four censors in a row, the next honest block was full, and omitted 60 payments that were up to 3.4 s old.

**Cause.** The rejected dust stayed in the pools with its grants, and became due after two blocks. `select_batches` gave the whole block to due batches, before any origin's share.

**Fix.** The first quarter of a block is shared by stake. Only a batch in its last timely block precedes that quarter, so the deadlines of grants still get whole blocks. The rule is off while a transaction of over half a block waits, which may need all of it.

**Cost.** A due backlog can lose a quarter of one block to newer payments. A flood that reaches its last timely block, or holds such a transaction, can still delay new payments by a slot.

**Test.** `a_backlog_of_dust_displaces_no_payment_from_an_honest_block` in the simulator, where three seeds had delayed 52 to 88 payments, and `a_due_flood_leaves_a_quarter_to_the_shares_until_it_is_urgent`. [censor-check.md](censor-check.md) has the runs on processes.
