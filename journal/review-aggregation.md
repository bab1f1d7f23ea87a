# Review of absences, demotions and the waits at a cut

By a tester (a model), of [absences](bug-withholders-keep-leaves-and-relays.md), [demotions](bug-cut-off-node-demotes-proposer.md) and [the waits at a cut](waits-at-a-cut.md). All runs are simulated, with one seed unless stated.

**Found.** [A split pre-vote could end a liar's demotion](bug-later-step-lifts-demotion.md). No change touches a rule that `testing/model` checks.

## The upgrade

38c8c277 has since restored the default of 0.2.0, so this applies only to nodes that differ in `backups`.

From 128 hosts of two or three cores, only new nodes plan second provers. Plan ids and positions are equal. A second prover that lacks the old hosts' votes broadcasts a smaller proof.
On 140 nodes of two cores with a cut of 30% of stake, `backups = "on_suspicion"` stood for the old release. No old binary took part.

| Old nodes | Partials sent by a node in a slot | The cut's slot is final at, ms | The next |
|--:|--:|--:|--:|
| 100% | 6,244 KiB | 2,506 | 2,077 |
| 85% | 8,718 KiB | 2,471 | 2,096 |
| 50% | 9,182 KiB | 2,468 | 2,099 |
| 0% | 6,429 KiB | 2,516 | 2,085 |

Each slot was final in time, on merged proofs, and no node was excluded. With half of the nodes old, most nodes finalize up to 70 ms later, and the last up to 200 ms. Among 200 bare aggregators, the bytes grew by up to 71%, and some first quorums held an unmerged leaf.
No upgrade step is needed. The test is `hosts_with_and_without_second_provers_finalize_together`.

## What held

- **Absences.** 32% of stake on 30 nodes with a forced size, for 160 s: withholders, faulty provers, faulty collectors, false pre-votes or 8% loss. Also faulty collectors with 3% loss on 90 nodes. No honest host was absent at a slot's start or was demoted, and no liar gained a turn.
- **Deferred probes.** A cut-off node of 140 notices its state after 3.4 s instead of 1.0, or 3.6 instead of 2.4 if only its outgoing packets are lost. It stops and resumes signing at the same times as before.
- **Tests.** Each new test that had not been seen to fail does so without its rule. The changed tests are as strict as before, or assert the new rule.

## Open leads

- Among hosts on 10 Mbit/s, up to 9 honest ones of 33 were absent for a few slots. That is seed 1398 with `--forced-size 140`. It exceeds the lag limit for 0.2 s after 15 nodes restart, and passes without absences. But only one host, which was down, was absent then, and its scenario passes with eight other seeds. Slow uplinks were busy with certificates. The cause is not established.
- Seed 1233 with that size fails the inclusion limit: a burst on 20 Mbit/s beside a faulty relay. It also demotes two honest proposers, so saturated links still cause demotions.
- By reading: an absent honest host proposes at the same time as the next one, and a split is blamed on the better rank. A liar that publishes its own votes just at the cut-off time might exploit that. No adversary does so yet.
- By reading: a node whose clock is behind can take a pre-vote of last resort for an early one, and end a demotion.
- By reading: a split slot probes all peers in the middle of a late round, at any size.
