# Fallbacks that do not make things worse

R11 says that overload costs bytes, not finality. The first implementation took that literally: at
the cut-off time every node broadcast whatever was uncovered. Four failures in virtual time showed
its limits.

## Fallback pieces went through the nodes that had caused the fallback

In 300 random uneven fleets with up to a third of stake faulty and hops of up to 100 ms, 9 had a slot
that some node justified after 3,700 ms, the worst at 5,136 ms. All had more than 21 nodes, so they
used relay trees, and the repair timeout assumed three slow hops. Fallback pieces now go directly to
up to 64 peers, and the timeout counts the transfer once. With both changes (not measured apart),
none of the 300 is later than 3,700 ms.

## Only a merger's children noticed that it withheld

The roster comes from the proposer, which is rarely one of those children, so the withholders stayed
in the plan. Now every node checks which planned broadcasts arrived. In `byzantine-withhold.toml`,
slots on merged proofs rose from 12 to 23 of 30. The rest are lost each time an exclusion expires.

## A large host's raw confirm votes ran into the next slot

In random seed 69, one host has 63% of 4,050 validators on a 200 Mbit/s link. It kept sending raw
confirm votes to backups after the slot had ended. (Certificate pulls were the larger part of that
congestion, and were fixed separately.)

A fixed cap of 12 MiB on raw confirm uploads did not fix the seed, and broke `uneven-fleet.toml`:
it dropped votes with two seconds to spare, and p99 was 8,576 ms. A budget from the time left in
the slot gives 5,873 ms.

## A late confirm round delayed the next vote round

At 65,536 validators on 256 nodes over regions, the confirm merges missed their deadline, so their
leaves were broadcast unmerged. The certificate of 82 leaves arrived 1.4 s into the next slot, and
moved that slot's justification from 2,495 to 3,076 ms. The simulation of the slot after it did not
finish in its time limit, and was stopped.

A confirm round is optional, so a large one now starts only if its tree can end in time, and an
unplanned piece is sent only if all missing votes could arrive in the same form.

| 65,536 / 256 | p99 | Pieces sent by a node in a slot | Cores |
|---|--:|--:|--:|
| LAN, before | 9.4 s | 30.3 MiB | 0.85 |
| LAN, after | 10.3 s | 9.2 MiB | 0.49 |
| Regions, after | 10.9 s | 7.9 MiB | 0.33 |

These runs have 6 to 10 slots and about 100 sampled payments each, so the p99 values are rough.
