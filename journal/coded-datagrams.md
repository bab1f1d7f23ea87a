# Coded datagrams beside TCP

## Problem

With 200 ms of delay and 5% loss in each direction, [half of all submissions got 504](bug-loss-leaves-submissions-undecided.md), and
[admission was throttled](bug-loss-throttles-admission.md). A 202 needs a round trip of 400 ms within 850, and one retransmission costs another.
A link model with repair segments had promised an acknowledgement p99 of 0.4 s, but charged no repair bytes and had no congestion control.

## Method

The test kernel (Linux 7.3) has no `netem`. It offers Reno, CUBIC and BBR, which the node already selects. `testing/link-emulator` therefore forwards
packets between TUN devices, with a delay, a rate, a drop-tail queue of 50 ms, and loss that is independent or comes in bursts. It replaced
`wirefilter`, which carried only 50 Mbit/s. Receiving in the kernel is charged to the emulator, so CPU figures lack that part.

The first runs of whole networks were worthless: the host took half of the virtual machine's CPU time, and even a link without loss gave 504s.
The tables of networks are from an idle machine.

## Prototypes

`testing/loss-comparison` (added in 479727e, removed in e1457d3) sends each of four peers 200 bytes every 100 ms, 3 KiB every 25 ms, and 230 KiB every 2 s.
Cells are the median of three runs of 36 s on the busy machine, which inflates every p99 by 50 to 100 ms. One-way times are p50 / p99 in ms, and the floor is 200.

| Transport | Batch, 5% loss | Proof, 5% loss | Proof, no loss | CPU s of both ends: 5% | No loss |
|---|--:|--:|--:|--:|--:|
| TCP with BBR | 559 / 1,191 | 1,198 / 2,505 | 377 / 501 | 0.7 | 1.0 |
| Reed-Solomon across 16 TCP connections | 239 / 857 | 1,095 / 1,679 | 404 / 512 | 10.3 | 4.0 |
| A QUIC stream for each message, window of 2 MiB | 206 / 710 | 773 / 1,594 | 287 / 375 | 2.0 | 1.7 |
| Coded QUIC datagrams, BBR | 207 / 405 | 331 / 713 | 277 / 436 | 3.4 | 2.1 |
| The same, window of 2 MiB | 207 / 348 | 364 / 458 | 299 / 422 | 3.5 | 2.0 |
| **Coded datagrams on a UDP socket** | **206 / 321** | **244 / 406** | 221 / 261 | 2.6 | 1.2 |

- Any retransmission misses the limit, so QUIC's streams do not suffice.
- Across TCP connections, a proof puts 16 segments on each, and over half of them stall. It would need about a hundred connections for each peer.
- `quinn` packs small datagrams into one packet, so 4 to 6% of the control messages lost all four copies together. It would also add a second handshake,
  and a window that ignores congestion.
- Most of the CPU time under loss was the decoder's; see below.

## Design

TCP stays, and a path gets datagrams only while it is long and has loss. So clean paths, TCP proxies and closed firewalls keep their behaviour and their
CPU cost, and sessions, quotas and order are untouched: the layer lies below the segments, and offsets identify the copies. The libraries are
`quinn-udp`, `reed-solomon-simd` and `aws-lc-rs`. The rules are [below](#the-rules-in-full).

Repair shards alone over UDP cannot work, because the kernel withholds the segments behind a hole. Sending everything in both ways costs 2.3 times the bytes, so that is only the trial
state, which needs no probe packets. The repair count is fixed for the tolerated 5%. It costs 25% for a proof, and four datagrams for a small message.

**The decoder** of `reed-solomon-simd` takes 260 to 480 µs for any block, because it evaluates the error locator at all 65,536 points. An `Engine` that evaluates only
the block's points removes that step; its gain was not timed. `reed-solomon-erasure` decodes 3 shards in 3 µs, but needs 1 ms to set up 56.

## Result

`scripts/bench-lossy-links`: 16 nodes, 4,096 validators, 200,000 wallets and 3,000 tx/s for 60 s, on 24 cores of an AMD EPYC. There are 180,000 payments.
The three coded runs precede the rules of "What failed".

| Links, all with 200 ms | Transport | 504s | Acknowledgement p50 / p99, ms | Finality p99, s | Lag | Cores | RSS, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 5% loss | TCP | 920,344 | 7,568 / 36,167 | 13.38 | 2 | 0.93 | 205 |
| 5% injected loss | TCP | 940,355 | 6,948 / 32,323 | 10.76 | 2 | 0.88 | 198 |
| 5% loss | **coded**, three runs | 142, 0, 0 | 434 / 463 to 469 | 7.17 to 7.29 | 1 | 0.94 to 0.97 | 135 |
| 5% loss | **coded**, final rules | 0 | 433 / 470 | 7.02 | 1 | 0.92 | 143 |
| 5% injected loss, which begins with the load | coded, final rules | 5,606 | 431 / 1,735 | 6.92 | 1 | 0.91 | 152 |
| No loss | before | 427 | 433 / 627 | 7.01 | 1 | 0.87 | 123 |
| No loss | with the layer | 1,079 | 433 / 710 | 7.16 | 1 | 0.89 | 122 |

Other rows have one run. The injected loss predicts the 504s well, and is 2.6 s too optimistic about finality. A lossy path is now faster than a clean one at the tail, because BBR
delays bursts after idle periods.

The simulator runs the same `PathState`, and charges repair bytes. `delay-and-loss.toml`, 8 seeds, with an earlier fixed rate of 100 Mbit/s:

| | Runs over the lag limit | Finality p99, s |
|---|--:|--:|
| TCP, with [copies on several connections](bug-delay-and-loss-stall-finality.md) | 0 | over 51 |
| TCP, without them | 8 | over 1% are never final |
| Coded, with copies | 0 | 8.8 to 9.5 |
| Coded, without them | 0 | 8.6 to 9.3 |

With five sites 200 ms apart on top, which broke the lag limit in most runs, four seeds have lag 2 and a p99 of 10.0 to 10.3 s.

**The copies stay.** Datagrams replace them where they arrive, but without them a blocked UDP port or a limited uplink would break the promise on lag.

## What failed

`crates/network/benches/shaped_link.sh` sends proofs to eight peers. Cells are the median proof in ms.

| Rule | Link | Result | TCP alone |
|---|---|--:|--:|
| Code at any uplink rate | 10 Mbit/s with loss, simulated | lag 6 to 7 | lag 3 |
| Code from 25 Mbit/s | 50 Mbit/s, no random loss | 520 to 590, at over twice the bytes | 320 to 340 |
| The same | 100 Mbit/s, 5% loss | 1,020 to 1,770 | 1,030 to 1,170 |

1. On a slow uplink, loss is congestion, and repair shards prolong it. Uplinks that count as limited therefore stay on TCP.
2. In the third row, a few chunks timed out and their markers came late. The upload scheduler took that for a queue, and fell to 6 to 12 Mbit/s. That turned coding off, and
   TCP under loss never raised the estimate again. The path's own pacing caused the same in the simulator. Markers that pacing or a timeout has delayed are now discarded. The row then took
   440 to 1,000 ms in five runs, and the estimate did not fall.
3. With that, two of three clean slow links were measured only after 17 and 25 s. So a session stays on TCP for 5 s, during the initial probe.
   Then all 14 runs at 7 to 50 Mbit/s were measured within 4 s, and none coded a chunk.
4. One run with injected loss did not differ from TCP at all. The launcher reserved each port with a UDP socket of the same number, so no node could bind its own.

## Open

- Detection needs a retransmission. The first 2 s of loss still give 504s, which are 3% of a run of 60 s: `known_issue_the_onset_of_delay_and_loss_leaves_requests_undecided`.
- Shards leave back to back. With bursts of four losses, 3% of the chunks time out, and the 90th percentile of a proof is 1.0 s, against 0.37 s with independent loss and 1.5 to 2.5 s on TCP.
  Spacing the copies of small chunks, or a code with a sliding window, should help.
- A slow uplink with loss gains nothing once it is measured. Coding it needs a scheduler that charges repair bytes, and tells congestion from random loss.
- The CPU cost at 1,000 nodes with lossy paths, and the throughput of a coded path at 100,000 tx/s, were not measured.

## The rules in full

One lost TCP segment delays its whole connection by a round trip. So after a retransmission that was no duplicate, on a path of at least 50 ms of round trip,
a node sends its chunks to that peer as Reed-Solomon coded UDP datagrams, until 256 packets for each loss, or 16 s, pass without one.
A chunk of `k` shards of up to 1,184 bytes gets `3 + (k + 2) / 5` repair shards. The chain class, the first 5 s of a session, and uplinks
[measured](../docs/network.md#upload) below 192 Mbit/s stay on TCP.

| Concern | Rule |
|---|---|
| Firewalls | Datagrams use the UDP port of `network.listen`, and go only to the IP address of the TCP connection. Both sides send, so a stateful firewall or NAT usually needs no rule. Until datagrams are reported, every chunk also travels over TCP. |
| Authentication | ChaCha20-Poly1305, with keys exported from the connection's TLS session. Replays have no effect. |
| Failure | A chunk that is not reported within 1.25 round trips and 150 ms is sent over TCP. |
| Congestion | A path stays on TCP while its round trip exceeds its least one by over 50 ms and by over half. The least one rises by 1 ms a second, so a longer route counts as a queue for some minutes. A connection sends 1.25 to 2.5 MiB in a round trip. Repaired loss does not lower that, but three close timeouts halve it. Below 80 KiB, the path returns to TCP for 15 s, doubling up to 8 minutes. |
| Memory | A connection holds at most 2 MiB of unreported chunks, and 4 MiB of received shards. Beyond 64 MiB of shards in all, each has an equal share of that. Set `net.core.rmem_max` and `wmem_max` to at least 4 MiB for the UDP socket. |

## The present figures

| 16 nodes, 4,096 validators, 3,000 tx/s, 200 ms and 5% loss each way | TCP alone | With datagrams |
|---|--:|--:|
| 504s for each 100 payments | 511 | 0 to 0.08 |
| Acknowledgement p99 | 36 s | 0.47 s |
| Finality p99, and lag | 13.4 s, 2 | 7.2 to 7.3 s, 1 |

Measured with `scripts/bench-lossy-links scenarios/fleet/lossy-links.toml out` and 200,000 wallets, on 24 cores of an AMD EPYC.
