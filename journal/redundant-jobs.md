# Redundant jobs

**Problem.** When 30% of 1,000 nodes are cut off in the middle of a slot, some planned provers go with them. Their inputs are sent again only after a probe timeout. A prototype (by a model) that ran each job on two provers had lowered the worst slot's finality from 3.75 to 3.34 s over five cut times, and the p99 from 7.1 to 6.8 s. It had digests of pre-votes, and was slower on two cores.

**Built.** With `backups = "redundant"`, the planner gives each position of a round a second prover: one of the same region that has no job in the slot. Senders submit to both. If a region has too few idle provers, or the links are limited, the plan stays as it is. The relay tree of a broadcast now depends on its origin as well as its bytes, because two provers, or two collectors, send equal pieces.

**Figures.** One run each of `stall-200-nodes.toml`, shortened to 16 s, with `--node-weight 5 --cores 4`, with leases and without digests:

| | Median justified | Median final | Slowest slot justified | Slowest slot final | Proofs sent by a node in a slot | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Neither change | 1,520 ms | 2,259 ms | 2,164 ms | 4,220 ms | 18.7 MB | 8.0 s |
| [Subscriptions](subscriptions.md) | 1,518 | 2,254 | 1,945 | 3,706 | 18.9 | 8.5 |
| Subscriptions and redundant jobs | 1,424 | 2,291 | 1,640 | 3,420 | 36.4 | 8.5 |

**First decision.** Off by default. The slowest slot gains about 300 ms, as in the prototype, but every slot pays twice the proof bytes, and the p99 did not move. It rests on about a hundred sampled payments, so it cannot resolve such a gain. Measure again over several cut times once digests exist; if the p99 then follows, make it the default for rosters with four verifier cores.

The prototype drew the second prover anew for each submission, and could give one prover several jobs. Here it is part of the plan, so the limit on backup jobs needs no exception.

## With digests

The same fleet with four cores and [digests](digests.md), one run each. The later median time of finality of the cut's slot and the next, in ms:

| Cut at, ms into the slot | 100 | 500 | 1,100 | 1,600 | 3,000 | Healthy, 3,000 tx/s | Healthy, 9,000 tx/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| On suspicion | 3,193 | 3,460 | 2,885 | 2,711 | 2,962 | 1,871 | 1,934 |
| Redundant | 2,716 | 2,624 | 2,662 | 2,268 | 2,760 | 1,902 | 1,974 |

Every cut gains, by 200 to 840 ms, and a healthy slot loses 30 to 40. The figure that counts includes the faults, so the default `automatic` now selects redundant jobs where they were measured: from 128 nodes, with four verifier cores, and while the doubled proofs take at most 5% of the typical link, which at 4,096 validators means about 700 Mbit/s. Two cores were not measured again.

They [were later](waits-at-a-cut.md), with second provers that broadcast only missing proofs, but [real nodes of two cores](limits-on-many-machines.md#280-nodes-through-a-cut) did not confirm the gain, so `automatic` still starts at four.
