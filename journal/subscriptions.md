# Subscriptions: every counted piece reaches every honest node

**Problem.** A third of stake that withholds its votes leaves a bare quorum, which needs every honest vote. If faulty provers or collectors send a valid piece of those votes to only some nodes, those nodes regard the votes as published, and [no node counts a quorum](bug-counted-proofs-suppress-collected-votes.md). Three fixes had each closed one shape of such a piece, and two shapes were still open. All of that was known only from the aggregators' test cluster.

So the first step was an adversary. `faulty_prover` keeps its duties and releases no own vote. It sends what it builds, in turn, to the signers' hosts, to their collectors, or to an eighth of the nodes. It announces those pieces to all, relays nothing, pulls every piece that it hears of, and offers pieces that it never serves. On 200 nodes, finality stopped for as long as it ran.

**Cause.** Publishing was the senders' job, and a sender cannot know who has received what. A host announced a counted piece to a share of the nodes, and trusted the other hosts of that piece for the rest. A collector trusted the host. An origin answered 32 pulls, whoever sent them. Each of those assumptions names nodes that the adversary can choose.

**Decision.** The receiver asks. A node that lacks a quorum after the planned time subscribes to about 16 publishers with its counted signers, and they offer what adds to those ([rules](#the-steps)). The invariant is simple: a host or collector drops votes only for a piece that it has verified, and it offers every such piece. Honest nodes form a random graph of degree 11, so a piece reaches all of them in about three hops. The hosts' offers are deleted.

Three details follow from "no peer can spend another's share":

- The pairs are drawn from the round, so a publisher recognizes its subscribers, and serves them beyond the 32 pulls. Half of the weight is stake, because a third of stake can be most of the nodes.
- Offers have their own queue of requests. In one queue with the announcements, which any node may send, 66 false holders would come first and cost six timeouts.
- A publisher passes on pieces of many origins, so its limit of 24 proofs does not apply to pulled pieces that add a signer.

## Options

| Option | Result |
|---|---|
| Hosts announce to all nodes | [Tried earlier](bug-counted-proofs-suppress-collected-votes.md): up to three times the packets in every fallback, and 32 faulty nodes could still take the pulls. |
| Ask the hosts of the missing signers | Not built. The silent third looks like the missing hosts, so each node would ask 333 of 1,000, and one host would serve all. |
| Poll random peers in each step | Not built. It needs no state, but a real stall costs 16 messages per step for two slots, and each hop waits for the next poll. |
| A few nodes assemble the certificate, and the others pull it | Not built. A raw certificate has 6 MB, and its holders only double with each transfer and verification. |
| Subscriptions that never end | Built first. Publishers kept offering to nodes that had their certificate: 310 packets for the mean node in `fallback_traffic_is_bounded_when_every_host_loses_its_prover`, whose limit is 300. One message now ends a subscription. |

## Figures

The simulator, 4,096 validators, four cores, 20 tx/s, and `faulty_prover` on `stake:0.333`. Five sites are 120 ms apart. Both columns precede the leases.

| Nodes, sites | Seeds before / after | Lag | p99 | Slowest justification |
|---|--:|--:|--:|--:|
| 40, 1 | 2 / 2 | 3 → 1 | 12.0 → 6.9 s | 3.5 → 2.6 s |
| 40, 5 | 2 / 2 | 3 → 1 | 12.3 → 7.6 s | 3.3 → 2.6 s |
| 90, 1 (`byzantine-faulty-prover.toml`) | 1 / 1 | 6 → 1 | 26.7 → 7.6 s | 3.3 → 2.2 s |
| 200, 1 | 2 / 1 | 10 → 2 | 39.6 → 8.6 s | 6.7 → 2.9 s |
| 200, 5 | 2 / 1 | 10 → 2 | 40.1 → 9.9 s | 7.5 → 3.2 s |

Each cell is the worse seed. On 200 nodes the attack lasted 36 s before, and 26 s after.

With the leases, and further seeds:

| Nodes, sites | Seeds | Lag | p99 | Slowest finality |
|---|--:|--:|--:|--:|
| 40, 1 | 4 | 1 | 6.5 to 6.8 s | 2.9 s |
| 40, 5 | 4 | 1 | 7.4 to 7.7 s | 3.4 s |
| 200, 1 | 5 | 2 | 8.7 to 9.0 s | 4.7 s |
| 200, 5 | 5 | 2 | 9.9 to 10.2 s | 6.0 s |

Three of each five seeds on 200 nodes had the attack of 36 s. The random seeds 0 to 149 pass with and without subscriptions. Nothing ran on real processes.

**Healthy rounds** send no subscription (`a_healthy_round_has_no_subscriptions`). The first 24 s of `customer.toml` have the same times and p99 as before. With 200 nodes weighted as 1,000, the median slot is final after 2,254 ms, against 2,259.

**Certificates.** A node that lacks some pieces now gets them, or the root proof, from its nearest publishers, before it would pull a whole certificate. Under the attack on 200 nodes, the mean node's upload of certificates fell from 0.6 to 1.6 MB per slot to at most 0.1.

**A cut** breaks relay trees in the same way as faulty relays do. In one run of `stall-200-nodes.toml`, shortened to 16 s, with four cores and `--node-weight 5`, the slowest slot was justified after 1,945 ms instead of 2,164, and final after 3,706 instead of 4,220. Its p99 was 8.5 s against 8.0, from about a hundred sampled payments. That one run shows no gain for wallets.

## The same rule closes three smaller attacks

| Attack | Now |
|---|---|
| 32 nodes take the pulls of a piece | Its subscribers are still served, and pass it on. |
| Mergers omit the root prover, which is then blamed | It subscribes until it has counted a quorum, even if it has pulled a certificate. |
| Six proofs take a node's quota for forwarding | An input beyond the quota is counted there, and thus offered. |

A fourth, in which one vote took both backup jobs of a node, needed its own rule: the limit does not apply to a position whose first live candidate is that node.

## What remains

- The attack still forces every round onto its fallback, which costs 1 to 2.5 s for each round. Withholding votes alone does that, so [excluding faulty provers](bug-withholder-keeps-its-duties.md) would not end it. Left to try: release the reserve at once for some slots after a fallback.
- The guarantee is probabilistic. With equal stakes, a node has no honest subscriber in about 1 of 40,000 rounds. That matters only if it alone holds a needed piece.
- A piece of less than 1/64 of stake, without the publisher's own votes, is not offered after 64 others. Liars that send hundreds of tiny valid proofs to each honest node could use that. No test or behavior does so.
- `faulty_prover` does not collude, and random scenarios do not draw it yet.

## The steps

1. About 200 ms after the planned time of its certificate, a node without one subscribes to its
   *publishers*, with the signers that it has counted. Above 131 nodes it subscribes with its first pull. A healthy round has no subscriptions.
2. A publisher offers the counted pieces that add signers to those, or the root proof alone. It offers a
   piece that it had to pull at once, and any other when it can no longer be in transit.
3. The subscriber pulls each piece from one publisher, at first from the nearest, and offers it in turn.

Who may subscribe to whom is a pseudorandom function of the round. A node has about 16 subscribers,
half drawn by stake and half uniformly, and serves them whatever other nodes have pulled. In networks of
up to 16 equal nodes, every peer is a publisher.
