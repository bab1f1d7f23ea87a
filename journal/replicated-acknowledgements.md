# Replicated acknowledgements

The slowest payments were the acknowledged ones. A node answered 202 after its own fsync, so a payment
waited for its entry node whenever that node was cut off. On real processes at eacad40, p99.9 was 25 to
43 s, and 1,205 acknowledged payments expired in `entry-node-faults.toml`. An acknowledgement now needs
holders with more than a third of stake, so that every quorum contains one.

## Forms of the rule

Simulated with every payment (`--payment-scale 1`) at 3,000 tx/s, one run each, before receipts waited
for an fsync. The forms differ by one condition each, which was switched in a build of e47bd34. Message
counts are means for a node and slot over the whole run, idle slots included, so compare them within a
network. "Control" is receipts, reports and requests.

| Network | Form | Batch messages | Control messages | Acknowledgement p50 / p99, ms | Finality p99, ms |
|---|---|--:|--:|--:|--:|
| 16 nodes, one site, 24 s | exact, a receipt for each batch | 1,272 | 1,425 | 21 / 40 | 5,220 |
| | **exact, cumulative** | 1,272 | 1,419 | 21 / 40 | 5,220 |
| | sampled | 1,272 | 1,419 | 21 / 40 | 5,220 |
| 15 nodes, 120 ms RTT, 24 s | exact, a receipt for each batch | 1,206 | 1,357 | 155 / 252 | 5,706 |
| | **exact, cumulative** | 1,206 | 1,306 | 155 / 252 | 5,706 |
| | sampled | 1,206 | 1,306 | 155 / 252 | 5,706 |
| 1,000 nodes, 120 ms RTT, 8 s | exact, cumulative | 1,660 | 1,669 | 301 / 523 | 6,061 |
| | **sampled** | 1,660 | 225 | 333 / 572 | 6,059 |

- Cumulative receipts were expected to halve the count, and save at most 4%. An origin rarely has two
  batches in one of a receiver's groups. They cost nothing, so they stay.
- A sample of 128 points contains all of 16 nodes, so it changes nothing there.
- At 1,000 nodes sampling removes 87% of the control messages. It costs 49 ms, because it waits for 53%
  of the nodes instead of 33%. Both forms stay, and the node count selects one.

A sample of 32 was the first plan. With a threshold of half it errs 2 to 4% of the time in each
direction. When 30% of 1,000 nodes are cut off, 300 origins each draw a sample, so some would acknowledge
falsely in every such run. 68 of 128 gives about 3 in a million. The sample is stratified and not
systematic, because a fixed step can align with nodes that are assigned to sites in turn.

Receipts that relays aggregate up the tree would be exact and cheap, but a relay could lie for its
subtree unless each receipt were signed. That was not built.

## Holders must write to disk

The first version (2b4bd5a) kept replicas in memory, as planned. 14 of 2,000 random simulations then
failed the inclusion check. The shrunk ones had one shape: an outage kills the holders, they return, and
the origin fails before repair. Since 6159689 a node fsyncs a batch before it confirms or reports it,
and the four shrunk schedules pass.

This also simplified the code. The intake log holds sealed batches, so a restarted node needs no
rebroadcast, and the group commit no longer keeps a map of payment ids. The cost is that every node
writes every payment once more, and a few milliseconds for each acknowledgement. Segments are deleted as
soon as their batches are decided.

A node no longer adopts the payments of a downloaded block that is later orphaned (the old wording of
R14). Acknowledged ones have their holders, and adoption charged a faulty proposer's payments to honest
nodes. No consensus rule depends on it, so the model is unchanged.

## Latency

Receivers verify peers' batches in groups, which used to wait 30 ms. That wait is now inside the
acknowledgement. All origins therefore seal at multiples of 25 ms, and their batches arrive together.

The first version verified at 6 ms past each multiple. The simulator gave a p99 of 36 ms, but 16 real
nodes on four machines gave 36 ms at p50 and 80 ms at p99. The likely causes are batches that missed the
phase by a few milliseconds, and the low priority of the verifying threads. A group now starts 3 ms after
its first batch, and those threads keep the normal priority while their work is light. The two changes
were not measured separately.

## Released clients

The 504 has no `error` key. With three of four nodes stopped, the TypeScript client of eacad40 got seven
504s and then 503s, and threw `UndecidedError`. The payment was finalized after the nodes resumed.
`slotfin pay` of eacad40 exited with code 3.

## The rules of holders and grants in full

Every quorum contains a holder of an acknowledged payment, and holders distribute and propose it
without its entry node. Only a lost or restored disk removes a holder. One node is never the sole
holder unless it has two thirds of stake. The payment can still be `declined`. It expires if no quorum signs a block that holds it until its
expiry slot, as in an outage or while a new validator set recovers, or if the uplinks of its remaining holders cannot carry it by then.
The client libraries leave 15 slots for that. Above 128 nodes, disk losses and absent nodes that together exceed a third of stake can
remove all holders before repair has spread it. While an accepted [change](../docs/epochs.md#a-change) is pending, the holders must also have
more than a third of the next set's stake. If too many of its joining nodes are down for that, a quorum instead promises to pass over
terminal blocks until the batch is decided. Payments get 504, and are still finalized, until the first slot after that failure is final.

An entry node, the *origin*, seals its payments into batches. A batch's id is a hash of its payments
and of the origin's previous id, and the origin signs it. Its memory and block space count against the
origin, whoever delivers it. A receiver verifies every payment, and *confirms* the batch once it is in
its [intake log](../docs/storage.md). It keeps the batch until all its payments are finalized or expired, so an
orphaned block loses nothing. Nodes report what they hold four times a second, and request what they lack:
10 Mbit/s, or half of the typical uplink up to 80 Mbit/s for 5 slots after a time without a quorum or finality.

An origin's view may be stale, so each holder *grants* a batch only if it fits the holder's own view.
A denied batch is still stored and proposed. Its payments get 504 until they are decided.
Payments that expire within 3 slots have batches of their own.
A quorum may span regions, and [lossy paths](../docs/network.md#lossy-paths).

| Rule | Limit |
|---|---|
| Backlog with the batch | 1.75 blocks, or the origin's share by stake of one block |
| The same, if a payment expires within 3 slots | 0.6 blocks, or the origin's share of 0.3 |
| The share of an observer or a very small member | a quarter of an equal share for as many of them as there are members, a 16th of that for four times as many, and so on |
| Time until the earliest expiry slot, by the holder's clock | at least 1.2 s, and a slot more while an accepted change is pending |
| [State limits](../docs/memory.md#state-limits) | a 32nd above each |
| An origin's payments without a quorum's grants | a quarter of a block, and its share of half the free accounts and ids |
| The same for the rest of a request whose first part is granted, while other origins are nearly idle | at least 1,000 or a block; at a member, half the free accounts and ids |

A granted batch goes first once it has missed two blocks or has two left. One that no quorum can grant
goes last. One that no quorum holds after two slots no longer counts against its origin's windows.
A change that lowers `max_block_payments` is deferred, and its block passed over, while more than one new
block of payments that were granted under the higher limit within five blocks would remain.
