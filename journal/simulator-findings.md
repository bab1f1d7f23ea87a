# What random simulation found

All figures are from `slotfin simulate`, `reference` profile. A seed is tied to the commit named.

## A large host's upload never drained

In the first 5,500 seeds, all but one of the liveness failures inside the fault model had one shape:
one host with about 63% of the validators, on 200 Mbit/s. Seeds 2407 and 2510 never recovered after
all faults had ended.

The first guess, from one trace, was that the host's raw fallback broadcast was too large. The
per-topic counters showed otherwise: in seed 2407 it sent 79 MiB of certificates in a slot and 14 MiB
of pieces. Each lagging peer repeated its pull after 500 ms, each repeat queued another raw
certificate of several megabytes, and that class precedes the blocks that the peers needed.

| Change, cumulative | Of 11 such seeds, failing | Lag in 2407 |
|---|--:|--:|
| None | 11 | 38 |
| Certificate pulls paced at 100 Mbit/s, no repeat in a slot (c535082) | 3 | 34 |
| With the changes to raw confirm votes and proof recipients made meanwhile (b711aad) | 2 | 5 |
| Piece pulls limited to 8 MiB in a round (90a05f1) | 0 | 1 |

Also tried: shrinking the fanout of fallback broadcasts after 12 MiB or 32 MiB in a round. It fixed no
further seed, and relays that withhold then delay the fallback: the aggregation failover test missed
its deadline (4,008 ms against 3,900 at 12 MiB). It was dropped.

## A short partition cost two slots

Seed 15827 was the only violation in 20,000 seeds at 90a05f1. A 3.5 s partition split one vote. In the
next slot, the nodes that had seen both sides applied the rule for splits and voted for the earlier
head, while the others voted for the proposal. The rule assumes that all nodes saw the same votes, so
it is now skipped after a peer rejoins (71a31db).

That has a cost, probably because lossy peers rejoin all the time: over the same 20,000 seeds,
violations inside the fault model fell from 1 to 0, and late runs outside it rose from 6 to 10.

## Flap damping made moderate loss worse

At 30% loss a proposer alternates between live and dead, and splits the vote. Commit 247af30 ignores
a peer for three slots after two probe timeouts; a10e589 removes that. 30 seeds of
`scenarios/loss.toml` each, `--payment-scale 1000`:

| Loss on all nodes, then on a third | Damping | Runs with lag 1 / 2 / 3 / 4 | Mean p99 latency |
|---|---|---|--:|
| 1%, 30% | no | 0 / 18 / 11 / 1 | 11.7 s |
| 1%, 30% | yes | 7 / 18 / 5 / 0 | 9.3 s |
| 5%, 10% | no | 30 / 0 / 0 / 0 | 6.4 s |
| 5%, 10% | yes | 2 / 21 / 7 / 0 | 10.0 s |

Any local threshold has a loss rate at which nodes disagree about a proposer. Moderate loss is the
more common case, so heavy loss keeps its occasional lag of 4.

## Limits, not bugs

- Seeds 1186 and 1784 (d060dc3) move a *quorum's* clocks an hour ahead, in one case for 133 ms. In
  seed 1186 the quorum certifies that future slot, and nodes sign nothing more until it comes. R9
  compares clocks only with each other. Random scenarios now limit large skews to a minority.
- Seed 880 restarts a third of stake and cuts off another third 101 ms later. R7 makes the restarted
  nodes wait, but the checker counted them into the quorum at once. It now allows them 3 s.

Two false alarms came from the simulator: it stopped before a wiped payment had expired, and a
retransmission back-off outlived its connection.

## Would it notice a broken rule?

200 seeds with one mechanism removed:

| Removed | Seeds with a safety violation |
|---|--:|
| The fsync of the double-buffered files | 50 |
| The fsync of block files | 56 |
| R7's raising of the watermarks | 1 (a double vote) |
| R6's wait for witnesses | 0 |

The failure that R6 prevents needs three precisely timed wipes, which these seeds do not produce.
The model check covers it.

## What a seed draws

A seed draws 1 to 48 nodes with 1 to 450 validators each on average, equal or Zipf stake and
placement, up to 5 sites, and up to 8 overlapping faults of any kind in 100 s. Kills, pauses,
partitions and slow links may affect any share of stake. Byzantine behavior, disk loss, second processes and clocks
more than 2 s off are limited to one set with less than a third of stake. Some seeds instead wipe or roll back four different minorities, one after another. A few have
another slot duration. One seed in seven has slow uplinks: 25 to 100 Mbit/s on all nodes, 5 to 25 on a
minority, or 20 or 50 on a small fleet with a burst that saturates them.

With `--changes`, a seed also has 1 to 3 [changes](../docs/epochs.md), which may replace all nodes or all keys,
and sometimes a kill of all nodes during one. The faulty minority is one in every epoch.
`--search --changes` puts one handover in the middle of each run. The checks need a
quorum of the old set until the new one has finalized, and of the new set from the handover on.

With `--transactions`, a seed also has [transaction jobs](../docs/scenarios.md), an issuer and blocks of at most 1,000 entries,
and a third of the seeds activate version 6 under load. A scenario with jobs has payment scale 1.
