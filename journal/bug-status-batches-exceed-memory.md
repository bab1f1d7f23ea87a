# Batches of statuses took a node far beyond its memory formula

**Found by.** A tester (a model). 2,400 clients each polled 1,000 statuses. The node took 730 MiB, against 394 by its formula.

**Cause.** A batch leased memory only while it waited for a block. During its look-up it held its ids twice, 63 queued reads
and its results, and only each client's batches were limited, to two.

**Fix.** A batch leases 112 bytes an id from its parsing to its answer, and 288 more during a look-up. Both come from the
memory for open requests, so all batches share one limit, and a smaller client evicts the largest. A single status still leases nothing.

Rejected: a global queue of a few batches. Batches of old ids, which wait for the disk, would fill it, and delay a merchant's batch
that memory can answer. With leases that happens only once the memory is full.

**Cost.** Beyond the limit a batch gets 429 at once. Before, it waited 5 s for the disk, and then got `overloaded` for each id.

**Test.** `the_status_batches_of_all_clients_share_the_memory_during_their_look_ups`.
