# Three ways to lose an acknowledged payment

All three were found on 6266c6c, and fixed in f044387. In each, the payment was on enough disks, and
still reached no block. Replication alone does not keep the promise: the payment must also have a place
in a block that no faulty node controls.

## A resubmission rested on a flooder's batch

A node acknowledged a resent payment if a peer's batch held it and that peer was within its share of the
next block. The peer could start to flood a moment later, and its batches then waited until they expired.
Seeds 6 and 13 of `flood-resubmission.toml` showed it. Any test of the peer's present state has this
flaw, so a node now acknowledges only on a batch of its own. Seeds 1 to 40 then passed.

That made a second fault easier to reach. The new copy skipped admission, so resending a flooder's
unfunded payment to an honest node put it in an honest batch. Peers then held that node to be faulty, and
did not propose the batch. A copy now passes the same checks as a new payment. If it fails them, the
answer is 504, since a pending payment may not be refused.

The copies have a price. On congested uplinks, timeouts make clients resend, and every node copies.
`customer-30-mbit.toml`, sampled 1 in 500, collapsed to a p99 of 57 s with overdue payments. A congested
node now answers 504 without a copy if a peer within its share has sent the payment. Together with a
lower floor of the sampled send window, that gave 7.1 s.

Reading the rebuilt pool found one more: after a disk loss, repair returns a node's own earlier batches,
and those counted as confirmed. A test showed an acknowledgement with two holders of seven.

## Leaving nodes held the only copies

An acknowledgement from before a change was accepted has holders only in the old set. The runbook let
those stop at the new set's first finality, which does not wait for repair.

| Option | Why not, or why |
|---|---|
| Wait until the leaver's pool is empty | It never is, while clients or peers still send to it. |
| Every leaver seals all its payments anew | 16 leavers would send the backlog 16 times. |
| Wait until each earlier batch is finalized or replicated in the new set | Members refuse some batches for good, such as a second one at a position. |
| **The same, and after two blocks seal what remains** | No extra traffic in the usual case, and it ends. |

Pools also kept the previous epoch's keys only in memory, so a restarted joiner could not authenticate a
leaver's batches. We tried 56 simulated schedules of kills and partitions of the joiners during a backlog, and
none lost a payment on 6266c6c. The test is therefore one of the pool alone, with the links cut by hand.

## A batch larger than the block

A manifest named whole batches, so one of 1,000 payments fitted no block of 500. Taking the oldest batch
first, cut off at the block's end, would let a faulty origin own every block. Limiting each batch's part of a
block to a quarter would take eight blocks. A manifest can now name a prefix of a batch, and selection
treats a large batch as several small ones with the same shares. Admission also follows the block size of an
accepted change, so that the backlog at the handover fits the smaller blocks.
