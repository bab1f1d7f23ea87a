# Wide-area bursts: TCP with BBR, not QUIC

## Problem

A node sends a 230 KiB proof to about 15 peers once or twice a slot. With CUBIC, Linux resets an
idle connection's window to 10 segments, so the proof's 163 segments take five flights: 540 ms on a
120 ms path whose floor is 60 ms. The manual asked for `tcp_slow_start_after_idle=0`.

## Method

`testing/transport-comparison` (added in 9080f9b, removed in 6b0f4bd) sends each of 15 peers a proof
every 4 s, a 3 KiB batch every 100 ms and a probe every second, over four TLS connections or four
streams of one `quinn` connection. QUIC was built only there, not inside the node.

Three pairs of 4-core virtual machines (Linux 7.3, MTU 1,500, 120 ms of round trip) had one loss rate
each, in both directions. The 15 peers are one process. Variants ran side by side with their bursts
400 ms apart. Traffic passes a tunnel that uses the machines' cores, and their speeds differ, so
compare CPU only within a column. Each cell is the worst of three runs. A run has 105 proofs after
the first burst, so its p99 is the second slowest.

## Results

One-way time of a proof in ms as p50 / p99, and CPU of both ends without loss:

| Variant | No loss | 0.1% | 1% | ns for each byte |
|---|--:|--:|--:|--:|
| TCP, CUBIC | 561 / 600 | 552 / 1,511 | 1,552 / 3,542 | 24 |
| with the sysctl | 78 / 1,441 | 184 / 1,303 | 1,175 / 2,943 | 27 |
| with a keepalive every 100 ms | 81 / 1,191 | 184 / 1,115 | 1,029 / 2,951 | 38 |
| sharing the batches' connection | 125 / 928 | 190 / 1,200 | 1,832 / 3,433 | 25 |
| striped over four connections | 316 / 565 | 312 / 724 | 587 / 1,159 | 25 |
| **TCP, BBR** | **130 / 155** | **127 / 235** | **227 / 791** | **30** |
| with the sysctl | 128 / 148 | 127 / 265 | 230 / 452 | 33 |
| striped | 125 / 179 | 130 / 286 | 225 / 577 | 30 |
| QUIC, CUBIC | 200 / 336 | 224 / 871 | 1,438 / 2,814 | 61 |
| with a window of at least 256 KiB | 168 / 177 | 165 / 276 | 250 / 373 | 59 |
| with a window of at least 1 MiB | 107 / 420 | 102 / 220 | 206 / 356 | 59 |
| QUIC, BBR | 150 / 485 | 122 / 427 | 244 / 679 | 64 |

A sync from one peer for 8 s beside that traffic, in Mbit/s:

| Variant | No loss | 0.1% | 1% | ns for each byte |
|---|--:|--:|--:|--:|
| TCP, CUBIC | 125 | 4 | 1 | 5.2 |
| **TCP, BBR** | 172 | 114 | 55 | 5.4 |
| QUIC, window of at least 1 MiB | 634 | 60 | 57 | 12.4 |
| QUIC, BBR | 581 | 379 | 310 | 11.6 |

With 1,000 peers and a probe a second to each, TCP takes 62 MiB (without the kernel's sockets) and
4,010 descriptors. QUIC takes 74 MiB, 11 descriptors and 1.8 times the sender's CPU (two runs).

TCP with BBR keeps its p50 over 96 s (124 ms), with 17 s between bursts (132 ms), and for an
unprivileged user on a host whose default is CUBIC (132 ms). At 2 ms of round trip its p50 is 29 ms
against CUBIC's 32, but one run of three had a p99 of 307 ms against 41.

## Choice

Every peer socket selects BBR. QUIC takes twice the CPU, and is faster for proofs only with a window
that ignores congestion, by about 25 ms at the median. The choice has costs:

- BBR takes a quarter more CPU than CUBIC for this traffic, about 0.01 cores. Its pacing adds 4 ms to
  a 3 KiB batch, and on a path without loss 50 ms to the median proof of CUBIC with the sysctl.
- A process without privileges can select BBR only if the kernel has loaded it. Where it is a module,
  the operator still has one step, and the node warns.
- `tcp_wmem` limits a connection to 4 MiB for each round trip, so a sync needs several peers to fill
  a long link. QUIC is 3 to 6 times faster from one peer.

## Wrong guesses

- The sysctl was no general fix. It repairs the median only without loss, and leaves a p99 above 1 s.
  These machines default to BBR, which ignores it.
- Keepalives were expected to fail, because Linux also shrinks a window that is not used. On this
  kernel they equal the sysctl, and share its weakness under loss.
- QUIC was expected to send a burst at once from a window of the burst's size. `quinn` paces a window
  over most of a round trip, so it needs four times that.
