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
