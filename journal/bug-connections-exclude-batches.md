# A small node with a full table of connections refused every full batch

**Found by.** A tester (a model), before a release had the [leases of items](bug-batch-items-exceed-memory.md). With `memory.budget_mib = 128` and 1,000 clients' event streams, each batch
of 1,000 payments got 429. Release 0.2.0 admitted them.

**Cause.** Items were leased only from what connections leave of the memory for requests. With a full table, a client's share of that is 1.1 MiB at this budget. Such a batch takes 1.2 MiB,
and a request of 4,096 entries at least 2 MiB.

**Fix.** If that lease is refused, the items are leased from the memory for bodies, which connections cannot take. That lease can be evicted too.

Rejected: the reserve for responses and monitoring, which many clients' small batches could fill.

**Cost.** A client that floods batches fills its own share of the memory for bodies, and `slotfin_http_buffered_body_bytes` then includes items.

**Test.** `a_batch_is_admitted_while_streams_hold_all_connections`.
