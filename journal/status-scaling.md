# All-to-all statuses stay

A node sends about four control messages to each peer in a slot: two statuses, and its share of probes and answers. That is the one cost that is linear in the node count. The question was whether it keeps a node's upload, CPU or memory from being nearly flat.

## Measured

4,096 validators under the customer's load, `reference` profile, b58497f, one run each. The 16 nodes share a machine; the others have one each. The 256 ran the first 100 s, which has the longer burst.

| Real nodes | Cores | Most MiB | Peak upload, Mbit/s | p99, s |
|--:|--:|--:|--:|--:|
| 16 | 0.78 | 279 | 72 | 5.79 |
| 64, in five regions | 0.54 | 292 | 153 | 6.63 |
| 256 | 0.46 | 298 | 148 | 5.84 |

CPU falls because the same proofs are spread over more lanes.

| Simulated nodes | Control messages in a slot | Control KiB | All KiB |
|--:|--:|--:|--:|
| 16 | 538 | 48 | 7,416 |
| 1,000 | 4,177 | 361 | 8,737 |
| 4,096 | 16,132 | 1,396 | 10,138 |

With 256 times the nodes, the mean upload grows by 37%, and half of that is control messages. The same runs (`slotfin simulate scenarios/customer.toml --nodes N --duration-s S`) had lag 1 and these totals, as the mean (and the busiest node). The last took 10 to 20 minutes and about 11 GiB.

| Nodes | S | Finalized after | Messages | KiB |
|--:|--:|--:|--:|--:|
| 16 | 200 | 1,676 ms | 1,004 (1,865) | 7,416 (10,875) |
| 1,000 | 16 | 1,659 ms | 4,252 (10,180) | 8,737 (12,578) |
| 4,096 | 8 | 1,771 ms | 16,202 (32,934) | 10,138 (22,010) |

## Options

None of these was built, so their gains are arithmetic.

- **Gossip or sampled statuses** would serve pulls and the failure detector, but not R6. Each node must hear from two thirds of stake, bound to its own nonce, before it signs.
- **Witnesses aggregated over a tree** would make that logarithmic. A relayed status needs a signature, as [the audit](aggregation-audit.md) showed. Checking 2,731 signatures costs more than receiving the messages, and combining them costs a proof (R10) on the critical path. It would also change R6.
- **No status for a new finalized round** saves a quarter of the messages, stays linear, and delays the pulls of a node that missed a confirm round.

The statuses stay. Real processes were not run above 256 nodes. The simulator does not model connections, of which a node has four for each peer, so memory and CPU at 4,096 real nodes are unknown.

## Probes, statuses and pulls as built

Nodes probe each other, and notice within about 600 ms plus four round trips that a peer they wait for is silent; with 1,000 nodes, 250 ms later. Only backups probe a proposer that often. With digests, the periodic probes of other peers wait for the slot's finality, for up to a slot, and repeated probes are limited to 250 a second. A peer is *live*, and gets duties, if it answers with a round trip of at most 1 s, can sign, is not behind, and has sent nothing invalid for 8 slots. A mistake costs only time.

A node sends its status to every peer when it changes, a new lock alone through [digests](../docs/protocol.md#digests) where they apply, and a new finalized round alone to a few peers. A reported lock or finalized round has no effect until the node has pulled and verified its certificate. A node that has counted part of a round of this or the previous slot is sent only the pieces that it lacks, if those are at most 12. Pulls use a bounded share of the verifiers and yield the uplink to votes, so catching up cannot starve the current slot.
