# Batches of malformed items took a node to 2.5 GiB

**Found by.** A tester (a model). 6,000 HTTP/2 requests of 2.4 KB, each with one expired payment and 999 times the item `0`, took a
node or a follower to over 2.3 GiB, against 491 MiB by its formula.

**Cause.** A request was charged for its bytes, but it holds a result and an error message for each item while it awaits the pool:
400 KB. [The same mistake](bug-status-batches-exceed-memory.md) had been fixed for one route only.

**Fix.** Every route that holds something for each item across a wait leases it with `lease_item_memory`: batches, transactions, statuses
and allowances. The lease precedes the submission, so a refusal has no effect. A batch that a smaller client evicts gets 504, because
the pool may still admit it. Also:

- The body is dropped once it is parsed. A complete body's lease cannot be evicted, so two clients could keep all memory for bodies.
- An item counts toward the client's rate as at least 300 bytes, because `0` costs as much time as a payment.
- A block no longer builds the statuses of all waits at once (240 bytes an id, against a lease of 112). A waiter gets a reference
  to the block, and builds them when it runs.

Rejected: leasing the items only from the memory for bodies, which would have cut the payments that one client can have in progress to a quarter.

**Cost.** None for a single payment, which leases nothing. A batch takes one more lease. On a machine of 1 GiB, one client can have about 58 full
batches in progress instead of 30, and [11 while connections take all of their share](bug-connections-exclude-batches.md). A node holds 22% fewer awaited ids.

**Test.** `each_item_of_a_batch_counts_toward_the_memory_however_short_it_is`.
