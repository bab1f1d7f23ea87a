# When to vote, and how to end a split

The [pre-vote](pre-vote.md) has since replaced the voting times and the waits below.

Figures are from `slotfin simulate FILE --payment-scale 1000`, 30 seeds each, `reference` profile.

## Voting for a backup's block

The starting design voted at once only for the top-ranked node's block, and otherwise at 800 ms. With a third of stake down that is a third of all slots, so the 800 ms would be in the p99. A node now votes at 80 ms plus one hop for the best-ranked *live* node's block. The price is that nodes which disagree about who is live can split the vote.

## Echoing proposals

That price showed in `scenarios/loss.toml`: a proposer with 30% loss reaches some nodes before they vote and others after. Damping the failure detector made moderate loss worse ([simulator-findings.md](simulator-findings.md)). The nodes need not agree on who is live if they hold the same proposals. Each node therefore passes a new best proposal to the peers at distances 1, 3, 9, ... in the slot's ranking (6564fb2): 3 small messages at 16 nodes, 8 at 4,096.

| Scenario | Echo | Runs with worst lag 1 / 2 / 3 / 4 | Mean p99 |
|---|---|---|--:|
| 1% loss, then 30% on a third | no | 2 / 17 / 8 / 3 | 11.5 s |
| | yes | 18 / 12 / 0 / 0 | 8.7 s |
| 5% loss, then 10% on a third | no | 30 / 0 / 0 / 0 | 6.4 s |
| | yes | 30 / 0 / 0 / 0 | 6.4 s |
| Five equivocating proposers in a row | no | 0 / 0 / 30 / 0 | 18.3 s |
| | yes | 1 / 12 / 17 / 0 | 13.7 s |
| `delay.toml` | no | 27 / 1 / 2 / 0 | 6.6 s |
| | yes | 24 / 2 / 4 / 0 | 7.1 s |

We had guessed that echoes would make equivocation worse, because some nodes would learn of it just before voting and others just after. They made it better. `delay.toml` became slightly worse; we did not find out why.

## Building on the lock after a stall

In a CPU-starved run of `overload.toml` (1d5ae18), three nodes voted for one branch and five for another, for 31 slots, including 90 s without load. The cap on forks evicted by slot. Abandoned full blocks filled it, so the first block of the other branch was always the oldest leaf, and was evicted as soon as it was imported. A test reproduces that eviction, and eviction is now by insertion order (68b0fc5).

The stall also showed that agreement depended on importing a backlog, just when nodes are least able to. After two slots without a certificate, a proposer now builds on the lock's block, which every voter holds. The orphaned payments are still in the pool. By itself this changes little in the simulator, which does not model slow imports: the mean p99 of `loss.toml` goes from 8.7 s to 8.4 s, and the equivocation and partition scenarios are unchanged.

## The rule for even lock ages

The starting design ignored the new proposal whenever the lock was an even number of slots old. After a heal the nodes share no votes, so that would waste every second first slot. The rule applies only if the node saw a quorum vote and split in the previous slot, and no peer has just rejoined.

## Proposing on a stale lock

Seed 4235 (4b257b6) recovered in 4.23 slots. One node alone had seen a certificate before a partition. After the heal, the proposer started to pull that certificate and, in the same millisecond, proposed on its old lock, so the holder could not vote for the block. Dropping the 800 ms wait of the next slot gave only 4.03 slots. Duties now wait while a stale lock is being replaced, and the seed passes. A liar can cause that wait once, because a peer with an unanswered pull no longer blocks anything.

## The proposal rule as built

Each slot has a stake-weighted ranking of all nodes, drawn from the chain id and the slot. The best-ranked live node without a [slow uplink](../docs/aggregation.md#slow-uplinks) proposes at the slot's start. Backups follow in turn, from 300 ms plus a round trip until 1,600 ms, unless they hold a valid, better-ranked block. So a dead proposer costs nothing, and a silent one costs one turn.

Nodes echo proposals and evidence to a few peers each, so one that reaches any honest node reaches all.

The head is LMD-GHOST from the lock, weighted by stake. A proposer builds on its head, or on the lock's block after a contested pre-vote, after two slots without a certificate, or if the head is a terminal block. If a quorum has pre-voted a block in the previous slot, it builds on that, without waiting for its lock.

A banned proposer's later proposals are ignored while unbanned live peers hold over a third of stake. A proposer is demoted if it had the best-ranked proposal of a slot in which the pre-vote needed a second step and no certificate existed by 3,200 ms plus the extension.

Liars that lead a slot can still split it, at the price of a demotion. The next slot then has a new ranking, drawn from the lock's block, so that holding the next scheduled proposers gains nothing. If that splits too, the third slot ignores proposals and votes for the head among the earlier blocks.
