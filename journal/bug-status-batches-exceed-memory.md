# Batches of statuses took a node far beyond its memory formula

**Found by.** A tester (a model). 2,400 clients each polled 1,000 statuses. The node took 730 MiB, against 394 by its formula.

**Cause.** A batch leased memory only while it waited for a block. During its look-up it held its ids twice, 63 queued reads
and its results, and only each client's batches were limited, to two.

**Fix.** A batch leases 400 bytes an id before each look-up, and 112 while it waits. Both come from the
memory for open requests, so all batches share one limit, and a smaller client evicts the largest. A single status still leases nothing.

The first version leased 112 bytes at once and 288 more at its turn. Memory fell to 178 MiB, but only 32 of 19,359 requests got
an answer: each new batch was the smaller client, so it evicted a look-up in progress. Equal batches must have equal leases.
With that, the peak was 214 MiB, and 278 of 31,833 requests got an answer. Each figure is one run of a debug build, on four busy cores
that the clients shared.

Rejected: a global queue of a few batches. Batches of old ids, which wait for the disk, would fill it, and delay a merchant's batch
that memory can answer. With leases that happens only once the memory is full.

**Cost.** Beyond the limit a batch gets 429 at once. Before, it waited 5 s for the disk, and then got `overloaded` for each id.

**Test.** `the_status_batches_of_all_clients_share_the_memory_during_their_look_ups`.
