# Tolerated delay and loss stalled finality

**Found by.** The consensus review (a model), on real processes.

**How it showed.** With 2 of 7 nodes down, 200 ms of delay and 5% loss, the lag reached 4 to 13.

**Cause.** A bare quorum waits for every link, so nearly every exchange waits for a retransmission. The certificate came after its slot, which lost the confirm vote. R6 then pushed the next vote past its cut-off, so no two rounds were consecutive.

**Fix.** A round [may end in the next slot](../docs/protocol.md#late-rounds). R5 has no clock, and the voting model already allows any delay. After a late slot, pre-votes and the messages of R6 travel on three connections. Simulated runs of 40 slots that exceed a limit:

| Rules | 7 nodes | Also ±950 ms | 7 nodes, 3,000 tx/s | 4,096 validators | Also 3,000 tx/s |
|---|--:|--:|--:|--:|--:|
| Late rounds | 22/100 | 32/50 | 10/10 | 10/10 | 5/5 |
| And votes as the witness of R6 | 4/100 | 29/50 | 8/10 | 10/10 | |
| Late rounds, two connections | 0/30 | 0/30 | 0/10 | 0/10 | 3/5 |
| **Late rounds, three connections** | | 1/50 | | | 2/25 |

Rejected:

- Votes of over a third as the witness of R6. A cut-off process can then confirm, and its replacement signs a surround vote. Also requiring a quorum's later answers would restore the round trip that it saves.
- Moving the pool's control packets to the payments connection: 1/25 in the last column, within chance, and acknowledgements would queue behind batches.
- An unconditional wait for the late round: liars cause lag 9.
- Late confirm votes on limited uplinks, which delay the next round.

With 4,096 validators, payments and ±950 ms of skew, a round and R6 still took over a slot. Failing runs of `delay-and-loss.toml`, with the rules added in turn and no false fall of the upload estimate:

| Rules | Failures |
|---|--:|
| None | 22/24 |
| [A converging pre-vote](bug-deadline-splits-vote.md), [proposals before the lock](bug-late-lock-leaves-no-proposal.md) | 19/24 |
| [Pulls of single pieces](bug-raw-certificate-loop.md) | 10/24 |
| Steps end once all live stake is heard and follow the leader sooner; a node stays in a round that began late | 4/24 |
| Redundancy from the first late vote | 1/48; 6/72 with the real estimator |
| **Votes on two connections** | **1/72** |

Later pulls were worse (13/24 against 5/24). Omitting the tree's submissions gained nothing.

**What remained.** That one run in 72, and 200 ms between sites on top of the injected delay. Lateness then accumulates until a round is lost. [Two further attempts](bug-remaining-lag-failures.md) failed, and [coded datagrams](coded-datagrams.md) then helped.

**Cost.** A change of the wire protocol. For 8 slots after a late one, control traffic triples and broadcast votes double. A failed round can delay the next by a slot.

**Test.** `testing/simulator/tests/liveness/late_rounds.rs`, and `relayed_votes_do_not_witness_the_source_of_a_cut_off_node`. Distant sites: `a_loaded_bare_quorum_in_distant_sites_tolerates_delay_loss_and_skew`.

## Late rounds as built

A vote from an older source ends a node's part in finalizing a late round (R5). So a node takes part in one vote round at a time. In slot `s+1` it stays in the round of slot `s`:

- while it writes that lock;
- until a quorum has pre-voted: for the extension, counted from its lock of slot `s-1`;
- if a quorum has pre-voted: for a slot plus the *extension*, counted from its vote if the quorum agreed, and otherwise from the start of slot `s`. The extension is `25 * (hop - 25 ms)`, at most a slot.

It leaves at once if two nodes have signed different blocks, which signers announce at 3,200 ms, or if the round is contested and follows a failed one. A late confirm vote needs links that can carry raw votes and are not limited. On such links, a node whose last vote took over an interval to sign leaves out the slot after a late one.

For 8 slots after a late one, nodes spend bytes to save round trips:

| Hop | Measure |
|---|---|
| From 25 ms, with up to 128 nodes | Statuses, pre-votes, the challenges of L3 and answers travel on three connections, so none waits for a retransmission. This starts as soon as a vote is not signed by 800 ms. |
| From 100 ms, on links that allow a late confirm vote | Votes are broadcast at once, without waiting for the tree. Those of a vote round travel on two connections, unless they are relayed. |
