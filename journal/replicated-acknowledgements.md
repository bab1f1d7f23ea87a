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
