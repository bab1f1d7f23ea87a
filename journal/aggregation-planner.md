# Planning trees and the root

The planner must give every node the same tree within a few milliseconds of a roster change, for
any fleet. It is a branch-and-bound search over leaf counts and the merge count of each level. On a
loaded machine and an `opt-level = 1` build it took 0.9 ms for 4,096 validators on 16 nodes, 16 ms
for 16,384 on 64 and 61 ms for 65,536 on 256. Plans are cached by roster, and speeds and hop times
are rounded so that noise does not change the roster.

Times below are the planner's predictions from signed votes, under `reference`.

## Time alone is the wrong objective

- At 65,536 validators the fastest confirm certificate was 82 leaves (1,759 ms), which costs every
  node 19 MB and 1.8 s of CPU. A price of 15 ms for each piece gives 21 merged proofs (2,075 ms).
- That price had a side effect at 4,096 validators: to save one piece, the planner spread one host's
  raw votes over the other leaves, which then all waited for that host. Leaves with remote votes
  now cost 30 ms.

## Who builds the root

The root needs two levels, and must not delay the confirm round, which uses every lane.

| Option | Result |
|---|---|
| Two mergers in parallel, then a third | Not built. By the cost model it saves about 100 ms, but the mergers must agree on which top pieces arrived. |
| One node runs both jobs after its confirm leaf | The root is about 540 ms later than below, which is past the deadline with 6 pieces. Used when the quorum needs that node's confirm votes, or when the root is early anyway. |
| **One node that has no confirm leaf** | 2,635 ms. The confirm round then needs 11 of 15 leaves instead of 11 of 16, in the same time. |

Fewer top pieces give an earlier root but a later certificate. The planner first paid up to 200 ms
for a timely root. For 4,096 validators on 64 nodes over regions, the simulator then showed the root
at 3,112 ms instead of 3,804 ms, and every payment 160 ms later. A late root costs nothing that a
merchant sees, so the planner now pays at most 80 ms.

## The planner's rules in full

- Nodes within 20 ms of round-trip time form a *region*, without configuration. Leaves, lower merges
  and relay trees stay inside a region. Only the 8 largest groups count as regions.
- A vote round ends on merged proofs wherever a merge fits in an interval and in time.
- Where verifying the top proofs takes long, they have different sizes, so that the first arrive while
  the last are still being merged. A confirm round then also broadcasts some leaves.
- Votes are proved on their own host where possible. Large hosts are split and small ones grouped.
- Votes that no top proof takes are the *reserve*, which is broadcast if the quorum needs it. It
  holds the votes beyond the provers' capacity, and up to half of the stake beyond a quorum: votes of
  little stake, and those of slow provers or of some mergers. It also holds most confirm votes whose
  leaves would end after the certificate.
- Provers at 2.75 times the modelled time or more get no jobs. If the others cannot prove a quorum
  in time, the plan is raw votes.
- One node builds the root, if that ends within the slot. Otherwise the certificate's pieces stand
  in for it. This is usual from about 8,192 validators, under `leanmultisig`, under interval pacing
  and with 2 s slots.

Each node verifies first the broadcast pieces that add the most stake, with a bounded preference for
merged proofs, and stops at a quorum. The copies of a broadcast
proof leave one at a time at the [measured rate](../docs/network.md#upload), so verification overlaps the upload.

## The present design: a healthy slot

At 4,096 validators on 16 nodes, in the simulator:

| Step | Jobs | Done after the slot's start |
|---|---|--:|
| 14 nodes prove their own 256 votes, from the proposal's arrival | 14 leaves of 459 ms | 0.5 s |
| Pairs of leaves are merged and broadcast; any 6 justify the block | 7 merges of 457 ms | 1.10 s |
| The 11 nodes with only one of those jobs prove their confirm votes meanwhile | 11 leaves of 459 ms | 1.0 s |
| Those leaves are released and broadcast, and finalize the block | | 1.22 s |
| One more confirm leaf follows, in case one of the 11 is missing; the other votes stay raw | 1 leaf of 459 ms | 1.5 s |
| One node merges the 6 top proofs into the root proof | 2 merges | 2.68 s |

A leaf of a node's own votes is proved before the votes are released ([R5](../docs/protocol.md#rules)). It
pays the full cost, stays sealed, and is discarded if the node releases another vote.

Plans, relay trees and timeouts follow the median upload rate by stake. No node counts as faster, so liars with a third of stake can neither force shedding nor attract duties.

These medians are from `slotfin simulate scenarios/FILE --cores CORES`, before the first fault. The last two rows predate the [higher costs of large networks](simulator-cpu.md#large-networks). At 49af36e, 40 s of the first file gave the same times, and of the second 1.38 s and 1.75 s.

| File | Validators / nodes | Cores | Justified | Finalized |
|---|---|--:|--:|--:|
| `customer.toml` | 4,096 / 16 | 4 | 1.10 s | 1.22 s |
| `regions.toml` | 4,096 / 15 | 4 | 1.38 s | 1.80 s |
| `fleet/validators-65536.toml` | 65,536 / 256 | 4 | 1.76 s | 2.98 s |
| `fleet/nodes-1000-validators-4096.toml` | 4,096 / 1,000 | 2 | 1.41 s | 2.33 s |

A node plans once for each change of the roster, on a thread of its own; only its votes wait for that. It takes about 3 ms
at 16 nodes, and up to 40 ms at 1,000: `cargo bench -p slotfin-aggregation --bench planner`, on a busy machine.
