# Payment pool: named batches, sealing and admission

## Manifests

A proposal must describe up to 262,144 payments inside the propose interval. Sizes by arithmetic,
for 12,000 payments from 256 origins:

| Manifest lists | Size | Drawback |
|---|--:|---|
| Payment ids | 384 KB | 8 MB for a full block |
| Salted 6-byte short ids | 72 KB | every node rehashes its pool on the vote path |
| Batch hashes (about 10 batches an origin) | 82 KB | grows with the sealing rate |
| **Ranges of batch names** | 3.6 KB | a name does not authenticate its contents |

Ranges won, because `payments_root` authenticates the body anyway and a mismatch only costs a fetch.
The first design added exclusion lists for duplicate and expired payments. They turned out to be
unnecessary: proposer and validator run the same filter over the same batches.

Unauthenticated names would let a member occupy another origin's future names. So the origin's own
copy replaces a second-hand one, and a batch that blocks keep omitting is sent again under a new
random epoch. Signing batches would close this fully, but with 256 origins it costs one more
signature check for every five payments.

## When to seal

Only the last batch before a slot boundary matters for latency, and the best cut-off depends on a
network delay that the origin does not know. A fixed 25 ms period wastes up to 25 ms there and sends
160 batches a slot. A batch now stays open for at most a third of the rest of the slot: for any
delay, waiting adds at most half of that delay, at the cost of about ten more batches a slot.

The first version acknowledged a payment while its batch could stay open for 40 ms more. If the entry
node then stopped for the 60 s of the default expiry, the payment expired. The driver now seals before
each group commit. Acknowledged payments that expired in `slotfin simulate` (one run each, scaled
traffic; other parts of the node also changed between the two builds):

| Scenario | Before | After |
|---|--:|--:|
| third-down | 4 of 24,776 | 1 |
| long-pause | 1 of 17,530 | 0 |
| bad-disks | 3 of 59,847 | 1 |

The remaining two were not traced; the simulator still sends 1 ms after it acknowledges. The cost, by
arithmetic, is up to 67 batches a second from each origin in place of 25. To contain it, small group
commits went from every 5 ms to every 15 ms, and networks of more than 32 nodes do not seal early.
The CPU cost was not measured.

## Admission

One backlog limit lets the fastest sender take all the capacity that each block frees. Fixed rate
limits refuse a busy sender while blocks are half empty. Three thresholds (1, 1.25 and 1.5 blocks)
refuse nobody until the next block is full, and then refuse the busiest first.

In the simulator, capacity.toml had no refusals and a p99 of 6.2 s. In overload.toml the admitted
payments had a p99 of 8.0 s and none expired.

One run of capacity.toml on real processes **failed**. It shared the machine with builds (load
average 110 to 160 on 32 cores) and each node got 0.68 cores: lag reached 11, 82% of the payments
were refused and 481,003 expired. No payment was left unresolved, and a node peaked at 1,029 MiB.
It says nothing about the capacity of an idle machine.

## Margins of admission

A new payment needs a valid signature, an expiry slot within 150 slots, and a finalized balance that
covers it. Payments that exceed a balance only together are admitted, and declined in their block.
The pool never refuses a known id; a node that is not ready, and the [HTTP limits](../docs/api.md#limits), refuse requests unread.
A pending id gets 504 at a [stale node](../docs/api.md#stale-nodes), within 1.5 s of its expiry slot, or if it has another
signature than the stored one and the node has no time to verify that.

| Refusal | When |
|---|---|
| `overloaded`, replication or queue | The request waited 300 ms for the [send window](../docs/mempool.md#flow-control) or for verification, 425 ms for [grants](../docs/mempool.md#grants), or 65,536 payments wait. Clients are served in equal shares, and the busiest is refused first. |
| `overloaded`, expiry | The expiry slot starts within 1.5 s and is not finalized yet. The margin is a slot longer under congestion, and 3 slots longer behind half a block of backlog, or at an observer after a block that was half full. An accepted change adds another slot. A retry gets a status or `expired` once that slot is finalized. |
