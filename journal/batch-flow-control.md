# Batch ids, flow control and fair blocks

At eacad40 one burst on a 20 Mbit/s uplink gave lag 5 to 10 and 22,836 expired payments, with nothing
refused. A member could also reuse a batch name, or have its batches charged to the node that served them.

## Ids without large manifests

Manifest sizes by arithmetic, at 3,000 tx/s:

| Manifest lists | 16 nodes | 1,000 nodes | Commits to contents |
|---|--:|--:|---|
| Ranges of names (before) | 0.2 KB | 14 KB | no |
| A 32-byte hash for each batch | 77 KB | 150 KB | yes |
| **The last id of each run in a hash chain** | 0.5 KB | 30 KB | yes |

The id hashes the Merkle leaves that a node computes anyway. The origin's signature is verified only when
another node serves the batch, because the transport has authenticated the origin otherwise. Verifying
all would cost about 3% of a core at 16 nodes.

Requests name sequence numbers and not ids. Successive reports end in different ids over the same gap,
so requests by id would overlap, and conflicting batches would spread to every node.

## The send window

A window that grows from a small start would refuse a payroll of 10,000 payments at 120 ms RTT. It
therefore starts wide, closes while the oldest batch is 200 ms late, and then restarts from half of the
measured capacity. Each later rule came from a failed run:

| Failure | Cause | Rule | Result |
|---|---|---|---|
| `uplink-restart.toml`, simulated: not ready after 60 s, p99 35.7 s from the acknowledgement | The returning node received each payment as a batch and again in a block. The spare bandwidth equalled the load. | Keep proposals whose batches are held, and download only the other blocks. | passes, 5.8 s |
| `uplink-overload.toml`, simulated: 456 expired | Retries were admitted just before their expiry slot. | Under congestion, refuse a payment within 1.5 s of it. | 0 on real processes |
| Both files on real processes: one node at clock lag 5 to 7, p99 20 to 26 s | A node requested batches that were only queued. The answers queued behind them, and then it downloaded the body too. | Ask no congested peer for a queued batch. | both pass; 1 body download in place of 13 |
| Random seed 24: lag 4 | A node with 62% of stake and a full uplink proposed batches that nobody could fetch. | Over a stalled uplink, propose only what peers hold. | passes |
| Seed 643: overdue payments | A node with 47% of stake was its own replica. | An acknowledgement needs a second holder. | passes |
| Seed 3747: a node lagged for 75 s | A node that is a quorum alone confirmed its own batches, so it had no window. | The window waits for one peer. | 40 s: still fails, because the node admits freely while no peer is reachable |

The simulator passed the third case, so real processes remain necessary for congestion. Releasing all
earlier batches with each confirmation, as TCP does, was a wrong guess: new batches then took the uplink
that the repair of lost ones needed.

## Admission by the measured rate

With `max_block_payments` at 2^20 and 150,000 tx/s offered to 16 real nodes, 98,781 tx/s were finalized,
but 1.6 million acknowledged payments were overdue. Blocks above about 450,000 payments were validated too
late and lost to small backup blocks, while admission still allowed a backlog of 1.5 full blocks. Admission
now counts in the payments that recent slots finalized while others waited. A large block that loses also
sets a ceiling on the block limit, which regains 3% in each slot. Both rules have unit tests only; the
simulator charges no time for execution.

## Fair blocks

The plan shared a whole block by stake. A busy honest origin may have admitted 1.5 blocks when a flood
begins, and at a sixteenth of each block those acknowledged payments would wait 24 slots. Half of a block
therefore goes by age. This is an argument; the pure form was not built.

## Floods

Fair shares and memory quotas gave honest payments a p99 of 5.9 s under `flood` in the simulator, which
charges nothing for payment signatures. On 16 real nodes with two cores each it was 16.0 s, with lag 7:
every block was full, and that alone exceeded the CPU. A fixed rate limit by stake would also limit an
honest gateway. Nodes now restrict an origin only after it has broken a rule of admission.

That gave 7.50 s on real processes, and two overdue payments. By their times they were retries, and the
code allowed this: an honest node acknowledged a payment because a flooder's batch with it was replicated,
and that batch then waited in the flooder's queue. A node now sends its own copy unless the other origin
is within its share. `censor` gave 6.58 s on real processes, and `conflicting_batches` 6.55 s.

A member that floods with funded payments and obeys admission cannot be told from a busy entry node. It
causes the latency of an overload. A member can also provoke the restriction at some nodes only, which
then fetch its batches from the proposer. Neither was measured.

## Omissions

Without a rule, four censoring proposers in a row occur in over 1% of slots. A voter flags a block only
for batches that two thirds of stake reported 600 ms before the slot, which leaves an honest proposer time
to repair a batch that its origin withheld. `censor` alternates between empty blocks and omitting only the
last 850 ms. With just under a third of stake, honest payments have a simulated p99 of 5.6 s.

## The rules in full

A node admits payments only while its unconfirmed ones fit a window. The window shrinks when
confirmations take 200 ms longer than the shortest round trip. That covers a slow uplink, peers that
lack CPU time, and a partition. A batch counts as confirmed once a quorum and another node hold it; a slow node needs two others, so its relay's uplink counts too. On congested uplinks of up to 30 Mbit/s, a node admits nothing while a
vote round has outlasted its slot.

Payments yield to consensus. While the prover and the verifiers need a core, a node verifies at most 5,243 payment signatures
a second for each of its cores, and otherwise as many as it can. A node that this delays admits nothing while its confirmations take over 850 ms.

A proposal carries a *manifest*: 30 bytes for each run of consecutive batches of one origin. Voters
rebuild the body from their own batches and request the missing ones. They download the whole body
only if those stop arriving. Above 64 members, the block's root selects 64 *distributors*, which ask the
proposer. Every other node asks a distributor of its region, which answers as the batches arrive.

- **Fair shares.** Half of a full block is shared between origins by stake, and unused shares go to
  the others. The other half goes to the oldest batches. The oldest transaction of over half a block precedes both.
- **Little to fetch.** Batches that most peers have not reported make up at most a quarter of a block,
  or a 64th of the block limit. Batches that the best-supplied quorum still lacks after 400 ms make up at most 4,096 payments, or what an
  uplink sends to those voters in 400 ms; due ones that a quorum holds are exempt. After a failed slot, and at a lag of 3 on limited uplinks, that limit covers
  whatever any reachable member lacks, and the block may omit payments. Above 32 nodes, only the second case applies, to batches without a quorum.
- **No omissions.** The [pre-vote](../docs/protocol.md#faulty-proposers) passes over a block that is under half of the voter's
  limit and omits a payment that two thirds of stake reported 600 ms before the slot. A backup then
  proposes. This never makes a block invalid. A proposer can thus delay only the payments of about the
  last second, by one slot, unless it fills half a block with others.

| Behavior | Effect |
|---|---|
| An invalid signature, or a cut transaction | The sender's batches are ignored for 2 slots. |
| Two batches under one sequence number, or batches far beyond the backlog limit | The origin is restricted for 150 slots. In the first case, only its batches that a quorum holds are proposed. |
| Payments of senders without an account | The same, and the batch is neither repaired nor proposed. One that also pays a new account is not stored, unless an unfinalized block funds the sender. |
| Different batches for different peers | Once one fails to spread, the origin's batches are proposed only after peers report them. |
| Filling the pool | Half of its memory is reserved for origins within their share by stake, also after a change has lowered that memory. |

A member that floods within the rules of admission is treated like a busy entry node: blocks are full,
and other origins keep their shares. Batches beyond their sender's share of 32,768 payments a second are verified on separate threads.
