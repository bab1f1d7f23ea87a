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

## All fallbacks and limits

| Event | Response |
|---|---|
| A prover dies | Its senders send again to the position's backup, then to the other provers in turn. |
| A live input is late | The position starts 300 ms (plus a round trip) after the planned time, and forwards the input beside its proof. Above 131 nodes, a leaf waits [only as long as the missing votes take to prove](waits-at-a-cut.md). |
| A job cannot end by its deadline | It is not started, and its inputs are forwarded unmerged. |
| A job runs twice as long as predicted, plus 250 ms | Its inputs are forwarded, and the node reports a lower speed. An idle slow prover measures itself again after 800 ms. In a bare quorum of over 131 nodes, a confirm job forwards them after 1.4 times its modelled time. |
| No quorum by the cut-off time | Each node broadcasts its pieces that no broadcast covers: proofs first, raw votes last. Above 65 nodes, small hosts send their raw votes to *collectors* in one of about 16 groups, which broadcast them as one list. The cut-off is 1.35 times the predicted time plus 300 ms, and at the latest the end of the merge interval (of the slot, above 8,192 validators). |
| Raw votes or leaves complete a quorum before the planned proofs | A vote round waits for those proofs while they can still give a quorum: leaves until about 200 ms after the planned time, raw votes until the cut-off time. |
| A piece reaches only some nodes | Those pass it on to their [subscribers](subscriptions.md#the-steps). A host broadcasts its votes itself if the pieces that contain them have repeats or divide them, or if its last collectors fail. |
| The counted quorum exceeds a [certificate's limits](../docs/protocol.md#certificates) | The node verifies every further piece. At the cut-off time, it broadcasts its pieces unless one counted piece without repeats contains them. |
| The counted pieces are too many or too deep for a timely root | The root prover verifies the remaining proofs, and selects again. No node blames it for such a round. |
| Votes are split | The minority's pieces are forwarded unmerged, so every node counts them for fork choice. |
| A relay drops a piece | The origin announces each piece to all nodes; one that still needs it pulls it, from the origin or as a subscriber. Relays are used above 21 nodes. |
| Many nodes fail at once | The first probe timeout of a slot makes a node probe all peers. In a large network, their [silence](../docs/protocol.md#digests) already ends their duties. If over an eighth of a relay tree is dead, its origin sends the piece again; above 131 nodes, only while it has no certificate. |
| A node withholds two planned broadcasts in a row, or sends an invalid piece | It gets no duties for 8 slots. A node that withholds only below the top level is bypassed at the cut-off time, but not identified. On links too slow for raw votes, a host whose votes were withheld proves them itself for 8 slots. |
| Nodes hold different rosters | A piece for an unknown plan is broadcast after 300 ms. |
| A confirm round is late | Raw votes replace it, on fast links also [in the next slot](../docs/protocol.md#late-rounds). Above 8,192 validators, it runs into the next slot. Its mergers are from the few subtrees that the next quorum can omit. If the plan cannot fit it there either, the next vote round finalizes the block. |

A fallback is dropped if, at the measured rates and behind the node's queued proofs, it cannot arrive
while it is useful. A node whose proofs fill its link for more than an interval answers no pull and
repeats no broadcast.

The lane runs one job at a time, by class:

| Class | Must end by |
|---|---|
| Proposal (the block never waits for it) | the slot's end |
| Vote round | the end of the merge interval; above 8,192 validators, the next slot's votes |
| Confirm round, after the node's own vote jobs | the next slot's votes; above 8,192 validators or 131 nodes, 900 ms into that slot; its start if the node proposes next |
| Root merge, after the node's own confirm jobs | the slot's end |
| Speed measurement | |

Packets older than the previous slot are dropped before decoding. These limits apply to one round:

| Traffic | Limit |
|---|---|
| A peer's messages, direct or [relayed](../docs/network.md#relayed-packets) | 1,024 messages, 24 proofs, 32 distinct votes, and 256 KiB plus 96 bytes for each validator (without padding). A duplicate of a piece is not charged, and a piece that a subscriber pulls only with its bytes, if it adds a signer. One invalid piece blocks the rest. |
| Peers' inputs that a node forwards unmerged | A quarter of the first row, for all peers together. The rest is offered to subscribers, and its senders broadcast it at the cut-off time. |
| Pulls of one piece | One for each peer: all subscribers, and 32 others |
| Offers to one subscriber | 64 pieces, and then only those that add 1/64 of all stake or the node's own votes |
| A peer's inputs under verification | Two at a time |
| Jobs for positions in which the plan gives the node no part, and that have a live candidate before it | Two |
