# Transport: connections, stall detection and fault injection

## Problem

Finality must resume within 4 slots of a heal, and we aim for 2. TCP works against that: its
retransmission timer doubles from 200 ms, so a connection that survives a 60 s partition can stay
silent for another 40 s. Other clients of this protocol family have also reported connections that
stayed up while delivering nothing, with hundreds of megabytes queued behind them.

## Choices

Only the chosen design was built. The alternatives were rejected by argument, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Isolation of classes | One connection with priorities: a vote still waits behind megabytes in the socket buffer and behind each lost segment. | Four TLS connections for each peer. |
| Stall detection | `TCP_USER_TIMEOUT`: Linux only, blind to a paused peer whose kernel still acknowledges, and not exercised by injected faults. Heartbeats every 250 ms: 4,000 writes a second at 250 peers. | A receiver of data sends something within 400 ms; a sender that hears nothing for 2 s reconnects. An idle connection has no TCP back-off to escape, so it needs only a slow keepalive. |
| Who dials | The lower index only: a node that moves is lost until every peer is reconfigured. One set of connections for each direction: twice the sockets, and observers would need addresses. | Either side dials the control connection and then owns the session. Of two crossed dials, the higher index's wins. A dead peer costs one dial loop, not four. |
| Full inbound queue | Dropping: a flood is still decrypted at full speed. | The connection is not read until the driver drops earlier packets. The node-wide quota is taken after the body has arrived, or a few peers could hold it with headers alone. |
| TLS provider | `ring`: rustls deprecates that provider for lacking post-quantum key exchange. | `aws-lc-rs`, which the payment signature library already builds. |
| Injected upload cap | A token bucket behind a fair lock: a writer blocked on its own socket could hold the lock against other peers. | Each chunk reserves time on a virtual clock for its class and all lower ones, then sleeps without a lock. |

## Measurements

One run of `cargo bench -p slotfin-network` over loopback, on a 32-core machine with a load average
of 16, so the times are only indicative. CPU covers both ends.

| Measure | Result |
|---|--:|
| 230 KiB proofs | 15.4 Gbit/s, 252 µs of CPU each |
| The same under an injected cap of 1,000 Mbit/s | 992 Mbit/s, 533 µs each |
| 256-byte packets, queued 1,000 at a time | 3.3 µs each |
| 256-byte packets, one at a time | 138 µs each |
| Round trip between two driver threads | p50 266 µs, p99 988 µs |
| 1,000 connections to 250 peers | 508 ms to open, 245 KiB for each peer, 0.04 cores when idle |
| First piece after an injected partition of 1, 3 and 12 s | 5, 21 and 20 ms |
| The same after 12 s, with a 200 ms round trip | about 1 s |

A lone small packet costs 40 times a batched one; system calls and thread wake-ups are the likely
cause. So the transport's CPU follows the number of control messages, not the bytes of proofs.

## What the injected faults do not show

- A blocked dialer resumes the moment that the fault ends. After a real partition it waits for its
  next SYN, up to 1 s more. The figures above do not include that.
- Injected delay and loss leave out TCP's congestion window. On a real wide-area link, slow start
  after idle and loss-driven window reductions make a proof slower than the scenarios show.
- The injected cap gives strict priority to consensus. A real uplink shares by connection.

## A wrong guess

A test expected the stall timeout to replace a connection whose consumer had stopped, and took 32 s.
Acknowledgements carry no sequence number, so a late one for earlier data also clears later sends. A
writer that is then blocked on a full socket is caught only by the 10 s write timeout, and a dialer
that is over its quota notices the close only when it reads or sends again. Nothing could have been
delivered in the meantime, and delivery resumes with the consumer, so the test now checks that.

## 999 peers at once

A node with two cores has one network thread. At start-up it completes 3,996 handshakes, and 2,800
after a partition from 700 peers, at about 0.7 ms each. Established connections waited behind them in
the same run queue, for longer than the probe and stall timeouts. Each lost session added four more
handshakes, so that two start-ups of three had not finished after 20 s.

`cargo bench -p slotfin-network --bench many_peers` runs one transport on two cores beside two
spinning threads, with 120 ms of round trip, and 1,000 probes and 2,000 batches a second each way.
These are three runs of each version. The machine's load average was above 100 on 32 cores, so trust
the counts and the CPU time more than the durations.

| | Before (27841db) | After |
|---|--:|--:|
| Start-up: sessions ended | 130 to 859 | 14 to 24 |
| Start-up: duration | 9.7 s, and twice over 20 s | 6.0 to 9.2 s |
| Start-up: p99 of probes | 3.9 to 8.7 s | 0.3 to 1.0 s |
| Heal: sessions ended | 58 to 98 | 10 to 136 |
| Heal: duration | 6.8 to 10.8 s | 5.4 to 7.4 s |
| Heal: p99 of probes | 2.5 to 3.6 s | 0.4 to 1.0 s |
| Cores in steady state | 0.31 (one run) | 0.24 to 0.27 |
| Cores while all peers refuse connections | 0.21 to 0.25 | 0.12 to 0.16 |
| Most MiB at the end of a phase | 91 | 114 |

- **TLS handshakes have their own thread,** and their timeout grows by 10 ms for each node. These two
  were not measured apart.
- **The acknowledgement delay grows** to 1.4 s, and the stall timeout to 4 s. A connection carries two
  batches a second, so nearly half of the 400 ms delays ended in a packet of their own. This is the
  steady-state row, whose gain is near the noise. A stalled connection is replaced 2 s later.
- **A resolved address is reused for 5 s.** This is the row with refused connections.
- **One key exchange group.** An unused P-384 key share took 7% of a start-up's profile.

Left as it is: crossed dials can still end a new session, which is the likely cause of those that
remain. Resolving 999 host names at once starts about 120 threads. A limit on them would let names
that time out delay all others.

## Timeouts of a session, and injected loss

| Event | Reaction |
|---|---|
| Connection refused or closed | Redial after 50 ms, doubling up to 800 ms. A host name is resolved again after 5 s; its last addresses are used while the resolver fails or takes over 0.5 s. At most 16 look-ups younger than 50 ms run at once. |
| No answer to a SYN | One SYN a second. |
| Data sent, and nothing received for 2 s plus twice the handshake's round trip (at most 6 s) | The connection is replaced. A receiver acknowledges data within 400 ms. |
| The accepting side loses a data connection | It asks the dialer for a new one, on the control connection. |
| A data connection is absent for 10 s, or for 5 s and three failed attempts | The session ends, and both sides dial. |
| Both sides dial at once | They keep the connection of the higher index. |
| The peer reads nothing for 10 s | The connection is replaced. |
| Nothing received | A keepalive after 4 s on the control connection, after at most 30 s on the others. |
| A handshake takes 5 s | It is dropped. |
| More than 128 handshakes, plus four for each peer | The IPv4 address or IPv6 /64 with the most loses its least advanced one. Peers' addresses are spared while others have over 64. |

The timeouts grow with the network: at 1,000 nodes a handshake may take 15 s, silence 4 s, and a keepalive is due after 8.8 s or a minute.
Above 128 nodes, data requests no acknowledgement for up to 4.8 s after its connection has received anything.

A node starts at most 40 attempts at a session a second, after a burst of 64. TLS handshakes have a thread of their
own, so established sessions do not queue behind them.

After a [late round](../docs/protocol.md#late-rounds), small `Control` packets also travel in the consensus and chain classes, which
keeps the lag limit on lossy paths without datagrams.

| Key of the fault file | Effect |
|---|---|
| `loss_percent` | Each 1,448-byte segment is lost with this probability, and delays the stream by a round trip, or by a retransmission timeout (200 ms plus a round trip, doubling) if no segment follows it. The congestion window is not modelled, so real loss costs more throughput. A datagram is dropped with this probability. |
| `upload_mbit_s` | Caps the total upload, repair shards included. Connections share it equally, behind a queue of 50 ms. |

## The present classes, limits and timeouts

| Class | Topics and their largest body | Send queue for a peer | Unprocessed from a peer |
|---|---|--:|--:|
| control | `Control` 2 MiB, `PartialControl`, `PaymentControl` 1 MiB | 8 MiB | 2 MiB |
| consensus | `Partials`, `Certificates` 8 MiB | 64 MiB | 16 MiB |
| payments | `Payments` 8 MiB | 32 MiB | 16 MiB |
| chain | `Blocks`, `Sync` 15 MiB | 32 MiB | 16 MiB |

- Sending never blocks. A full queue drops its oldest packets. The [memory budget](../docs/memory.md#budget)
  bounds the queues of all peers together.
- A connection is not read while its peer is over the quota or over 10,000 frames a second.
- Votes and proofs older than the previous slot are dropped when they leave the send queue, and by
  the receiver from the frame header alone.
- Votes and proofs are padded to the sizes of the [modelled prover](../docs/prover.md). The padding is
  encrypted and sent, and counts toward a peer's limits, but is never stored.

| Event | Reaction |
|---|---|
| Connection refused or closed | Redial after 50 ms, doubling up to 800 ms. A host name is resolved again after 5 s. |
| Data gets no acknowledgement for 2 to 6 s, or the peer reads nothing for 10 s | The connection is replaced. |
| A handshake takes 5 s | It is dropped. |
| More than 128 handshakes, plus four for each peer | The address with the most loses one. |

The timeouts grow with the network.

Each side offers the ALPN names `slotfin/N` and `slotfin/N.R` for each [protocol version](../docs/epochs.md#protocol-versions) and *revision* that it supports, and the session gets the
highest common ones. A revision adds optional messages, and needs no activation; revision 1 adds address records. Each then sends a hello (highest version, chain id, boot id, start time, uptime, traffic
class, session id, epoch, program version), and accepts or refuses the other's. A peer without ALPN
or with another chain id is refused with a warning. If either side refuses the other's identity, the one
in the later epoch sends the next handover proof and closes the connection.
