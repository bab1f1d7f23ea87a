# Authentication of relayed packets

## Problem

Only the first hop of a relay tree could authenticate a packet's origin, so relayed pieces and proposals had a quota for each relay. One Byzantine node could spend all of those, under any origin. The [audit](aggregation-audit.md) estimated 20 s of verification for each round at 64 nodes. Relayed batches had the same fault: an invalid signature blocked only one pair of a relay and a claimed origin.

`one_invalid_piece_blocks_its_origin_on_every_relay` sends 8 invalid proofs through each of 63 relays. It failed before the fix, and a variant with forged origins left the round with **no quorum**.

## Decision

The origin's transport signs each packet that has a tree, and every hop verifies it ([reference](../docs/network.md#relayed-packets)). The cores charge `Packet::get_origin`. That removed aggregation's second quota, its counter of invalid relayed pieces and its list of suspects, and the pool's case for unauthenticated relayed batches.

- **Replays.** A signature alone would let a faulty relay spend an honest origin's quota with copies. Each node remembers the signed digests of the 5 slots around its own, and drops packets of other slots. The lookup precedes the verification, so a replay costs one hash. The set's limit of 4,096 is also the origin's packet quota.
- **Queues.** An origin must leave as much relay capacity free as it occupies. A fixed share for each origin would be smaller than one proof at 256 nodes.
- **Pulls.** A piece can arrive from a relay and again as the answer to a pull. Both now count for the origin, so aggregation deduplicates before it charges.
- **Batches are signed too.** Otherwise a faulty node could have 1,024 invalid signatures verified for each pair of a relay and an origin, and could use the memory quotas of honest origins.
- **Batches go directly up to 32 nodes**, not 17. Such networks seal a batch for each group commit, which would approach one verification for each payment. The number of copies is the same, but the origin uploads up to 31 instead of 16.

Raising the wire version would have ended rolling upgrades for small networks too. A flag in the frame's kind marks the signature instead.

## Measurements

All are indicative: single runs on 12 cores of a busy AMD EPYC, over loopback.

| Run | Unsigned | Signed |
|---|--:|--:|
| CPU for each delivery of 256 bytes, direct against relayed (`cargo bench -p slotfin-network`) | 101 µs | 192 µs |
| The same, on cores shared with builds | 67 µs | 205 µs |
| 40 nodes, 80 validators, 3,000 tx/s, 40 s: cores of a node | 0.25 | 0.25 |
| The same: finality latency, p50 and p99 | 4,625 and 6,785 ms | 4,732 and 6,941 ms |

By estimate, 256 nodes at 3,000 tx/s seal about 600 batches a second, which would cost each node 0.05 to 0.08 cores. That was not run on real processes.

`small-hosts` (24 nodes) passed with a p99 of 6,594 ms. A network of 11 nodes at 73bd2fe and 10 upgraded ones passed the history checks at 3,000 tx/s, with a p99 of 5,805 ms and all 10 slots finalized in their slot. There, the upgraded nodes warn about the older nodes' relayed batches and do not forward them, which leaves them to the pool's repair.

In the simulator, random seeds 0 to 999 passed, and the report of `fleet/regions-64` is unchanged. It models the window of slots, but not the signatures, their cost, the replay filter or the queue shares. The transport's tests cover those.

## Remaining limits

- Relayed bytes have no rate limit, and a tree may have a fanout of 128. A faulty origin can use up its relays' spare upload, and keep a quarter of each send queue full, which delays the packets behind it.
- Up to 12 broadcast pieces are verified at once, so a faulty origin costs up to 12 verifications in a round before it is blocked.
- An invalid proposal does not block its origin, which has 16 verifications in a slot.
- A node whose clock is more than 2 slots off relays nothing, and its own relayed packets are dropped. Pulls and repair replace them.
- With 21 nodes, a proposal above 25 KiB is relayed. During a rolling upgrade, an older node would close the session that carries it, and reconnect.

## Quotas of a relay

| Relayed packet | Reaction |
|---|---|
| Invalid signature | The sender's connection is closed, with a warning. |
| A duplicate, or more than 2 slots from the receiver's slot | Dropped without verification. |
| The origin has 4,096 packets of that class in those slots | Dropped without verification. |
| In this slot the node has forwarded 8 MiB of the origin's control packets, 128 MiB of its batches, or 32 MiB of another class | Delivered, and not forwarded. |
| The send queue is short of space | Not forwarded. Relayed packets fill at most half of a queue, and an origin must leave as much of that half free as it occupies. |

An origin's queued packets beyond 512 KiB, or less with over 8 children, wait behind the relay's own packets and
behind smaller backlogs of the same priority. Such control packets count as votes.

## The present design

A packet may carry a relay tree. A node accepts it only from its parent in that tree, and forwards it
undecoded to its children (at most 128). Pieces are relayed above 21 nodes, batches above 32, and a
proposal if its direct copies would exceed 512 KiB. Pieces and proposals have one tree in each
[region](../docs/aggregation.md#the-planner).

The origin signs the chain id, topic, slot, padding size, body hash and tree with its identity key.
Every hop verifies the signature before it delivers or forwards. Verification quotas and the blame
for invalid contents therefore go to the origin, never to a relay.
