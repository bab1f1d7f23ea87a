# Nodes find each other by signed address records

## Problem

Every node needed every other node's address in its configuration. A trial of the runbook (by a model) moved two of four nodes. Each dialed the two that had stayed, so all checks passed, but they never found each other, and the next stop halted the chain. At 1,000 nodes, a join or a move would need 999 operators to edit a file.

## Dissemination

The first design exchanged all sequences when a session starts, and forwarded each new record to all peers. It was rejected by arithmetic, before it was built. A record with one host name has about 140 bytes.

| Design | Bytes that one of 1,000 nodes sends at a common start | While all are connected |
|---|--:|---|
| Sequences on each session (12 bytes a member) | 12 MB, calculated | nothing |
| That, and each record forwarded to all | up to 150 MB, calculated | 140 KB from every node for each restart |
| **Own record on each session; the others on request** | 350 KB, and 6.4 MB for a seed, in a model | nothing |

The network is a full mesh, so a node gets a record from its signer whenever it needs none. It needs the others only for members without a session, and asks one random peer for exactly those. Random, because a fixed order would let a third of the members withhold for minutes in a row. With a third down, the requests cost 8 KB a second.

The model runs the real book and message sizes in rounds of 500 ms, with a third of the nodes and one of three seeds answering nothing. All know each other after 10 s. It charges no handshake, so the pacing of dials will dominate a real start. Its first version gave each node a single seed, and never finished: nodes whose only seed withholds are known to nobody. **List several seeds.**

Records of pending rotations, which the first design also kept, proved unnecessary. An entry stays with its index, and a rotated node announces itself.

## Sequences

The sequence is the signer's clock. A node whose clock was set back would be ignored until its clock caught up, so a record from the signer itself, on its session, replaces any other. Only one process has that session, so two cannot outbid each other.

## Which addresses are dialed

A member could advertise a victim, which 999 nodes would then dial once a second. The first design backed off to 60 s for an address that has never proved its identity. Three holes appeared on paper:

- **Only one side of a pair dials.** The other never proves the address, and after a long partition would wait up to 60 s. So the source of an authenticated connection also counts as proof.
- **A name can be proved and then repointed.** So proof belongs to an IP address, not to the text.
- **A new record, or a session, would reset the back-off,** and the member controls both. So the back-off belongs to the peer. A changed record buys one round in 10 s, which bounds a victim's load at 0.4 attempts a second from each node.

The allowance for private addresses is a list of networks. A flag would let a network inside one VPC be pointed at link-local services too.

Attempts race only up to the TLS handshake. If two addresses lead to the same process and both exchanged hellos, the listener would keep the second connection and the dialer the first, and both would die.

## Negotiation

Optional messages were tied to a protocol version, but the previous commit already supports the highest. A new version needs an activation and ends rollbacks, which is too much for a hint. ALPN names therefore got a revision: `slotfin/6.1` before `slotfin/6`.

The messages are segments of the chain connection, not packets, so no state machine or simulator has to know of them. They bypass the upload scheduler, and have a limit of their own.

## Not covered

- The simulator has no addresses, and no real network above 16 nodes has started from seeds.
- If all members move at once, somebody must edit a list.
- A copy of `data_dir` knows the real peers. Only a [restored one](bug-restore-test-replaces-node.md) yields to the live node.

## The rules in full

A node signs its [`network.advertise`](../docs/configuration.md#network) with its identity key, the chain id and its clock as the sequence, and sends that record
to each peer that connects. While members lack a session, it asks one random peer for their newer records every 500 ms. So one
reachable member in `network.peers` is enough, also for an observer. Records and working addresses are saved in `data_dir`.

| Address | Dialed |
|---|---|
| Its entry in `network.peers`, and the last one that worked | As above. Both stay with the node's index across a key rotation. |
| Advertised, on a host that has proved the peer's identity, as a listener or as a dialer | As above. |
| Advertised, on any other host | Every 2 s. Above 200 members, every 10 ms for each member while the node has sessions with a quorum. A change of the record takes the next attempt early. |
| Advertised, and resolved to a private, loopback, link-local or multicast address | Only within `network.private_networks`. |

A record replaces one with a lower sequence, and any other if its signer sends it. The signer then gets the replaced record back, and signs a higher sequence. One that is over 10 minutes ahead is dropped. An invalid signature closes the connection.
A node answers requests with at most 256 KiB a second. In a model of 1,000 nodes that start from three seeds, a third of which answer nothing, all know each other
after 10 s. A node then has sent 350 KB on average, and a seed 6.4 MB (`cargo test -p slotfin-network a_thousand_nodes -- --ignored --nocapture`).
