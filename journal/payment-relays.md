# Payment traffic in a large network: relays, hubs and surveys

With 512 or 1,000 nodes, nearly every payment is a batch of its own. Each was broadcast over its own tree
and confirmed by 128 nodes, so every node handled about 3,300 payment packets a second. Origins sealed only every 400 ms to
limit that, and on real processes the median acknowledgement took 580 ms.

An earlier prototype had shown what does not work: a 100 ms seal alone cost 2.8 s at p99, and two or five
hubs were overloaded at 9,000 tx/s. With 8 to 10 hubs it predicted 640 packets a second.

## Two designs

Both send an entry node's payments to one of about two nodes of its region, which broadcasts every 50 ms.

- A **hub** seals them into a batch of its own (cc785d3, removed in c46fd58).
- A **relay** puts the origins' signed batches into one packet (68b3239).

The plan for hubs had holders sign confirmations, which the hub would commit to and the entry node would
spot-check. A hub would verify about 20,000 signatures a second at 1,000 nodes. We did not build that:
both designs use the survey below, which is cheaper and so favours the hub.

Simulated with every payment, 3,000 tx/s, five sites 120 ms apart, two cores a node, 16 s, one run each.
Packets and bytes are what a node sends in a slot, averaged over the idle slots too.

| | Relays, 128 nodes | Hubs, 128 | Relays, 256 | Hubs, 256 |
|---|--:|--:|--:|--:|
| Payment packets | 1,098 | 1,491 | 928 | 1,116 |
| Payment KiB | 1,238 | 960 | 1,331 | 928 |
| Acknowledgement p50 / p99, ms | 212 / 284 | 185 / 238 | 204 / 291 | 181 / 266 |
| Finality p99, s | 6.48 | 6.55 | 6.64 | 6.65 |
| Cores | 0.45 | 0.45 | 0.41 | 0.40 |

The hubs' entry nodes sealed every 50 ms and the relays' every 100, which explains most of the difference in packets and
latency. Against the old design at 256 nodes (24 s, before the simulator charged CPU time), relays took the
packets from 3,196 to 1,136, the acknowledgement's p99 from 524 to 281 ms, and finality's from 6.02 to 5.93 s.

**We kept relays, for the meaning of an acknowledgement.** A hub's batch is charged to the hub. A hub that
floods first, and then serves its entry nodes correctly, gets their payments acknowledged and leaves them
behind its flood. The test `a_flooding_relay_delays_no_payment_that_it_has_relayed` fails with hubs. It
passed twice before it was sharp enough: once the flood exceeded the hub's memory and caused a failover, and once the
payment fitted into the space that the flood's batches left. Charging entry nodes needs their signatures, and
that is the relay design.

Relays pay for it with a signature and 114 bytes for each batch, and with manifests and reports of up to 32 bytes
for each active origin. Batches never outnumber payments, so the first cost does not grow with the network. The second does:
about 2 Mbit/s of reports at 1,000 nodes. Neither design was simulated unsampled above 256 nodes, where a run needed 20 GiB.

On real processes, 40 nodes on eight machines passed at 3,000 tx/s, with an acknowledgement p99 of 273 ms.

## The survey

The old sample was named in the batch, which is unsafe once one relay delivers it: it could serve the sample alone.
A secret sample for each slot leaks too, since a relay and a client can test 80 guesses in a slot. So the origin draws
anew for each batch, and asks those nodes directly. They answer once the batch is on their disk, so it costs no round trip.

128 questions for each batch would undo the gain. The old threshold had to tell one third from two thirds in every
case, but usually everybody holds the batch, and 13 confirmations in a row are as unlikely with a third. A sequential
probability ratio test uses that, and its error bound of 3 in a million holds however often the origin draws more. A unit
test sums the exact error. A healthy survey asks about 21 nodes, which tolerates three silent ones. Unreachable nodes
count as "no" without a packet. After a timeout, the origin sends the batch again only if most of those asked lack it.

## Faulty relays

`faulty_relay` drops packets, serves an eighth of the nodes, or forges seals, and confirms everything. In
`faulty-relays.toml`, just under a third of stake does so, and later crashes. Sampled 1 in 6, every payment was finalized, with
a p99 of 6.53 s, and an acknowledgement p99 of 474 ms.

If every node relayed on request, one origin could make all of them broadcast. Only three times the number of relays do.

## When relays are used

The sizes of 32 and 128 nodes count joining nodes, but no removed ones.

**Relays.** About two nodes of each region, chosen by stake for 8 slots, broadcast every 50 ms (100 ms from 1,000 nodes) the batches of many
origins in one packet. With samples, the packets that a node handles therefore do not grow with the network. A node
with a slow uplink uses a relay in a small network too. A relay is not trusted: if it drops a batch or
crashes, the origin repeats that batch, directly or through another, and then avoids it.
Up to 128 nodes, an origin sends small batches directly for 8 slots after a repetition, and while over a sixth of stake is unreachable.

## The present design

| | Up to 32 nodes | Up to 128 | Above |
|---|---|---|---|
| An origin sends a batch to | every member | one *relay* | one relay |
| It is confirmed by | every member | every member | the nodes of a *sample* |

**Relays.** About two nodes of each region broadcast the batches of many origins in one packet, every 50 to 100 ms.
A relay is not trusted: if it drops a batch, the origin repeats it and avoids that relay.

**Samples.** For each batch, the origin secretly draws about 22 nodes by stake and asks them. It asks
more if some do not confirm. With a probability of at most 3 in a million, it acknowledges a batch that
no more than a third of stake would confirm.

Batches that a proposal waits for are verified first, and those beyond their sender's share by stake last. A relay also has the shares of the origins that it carries.
