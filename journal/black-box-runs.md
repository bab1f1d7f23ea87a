# The black-box checker at full size

## Problem

The manuals gained five promises (27 to 31 in [promises](../docs/promises.md)), and the checker had never
passed at its default size: 16 nodes and the client need more cores than one quiet machine had. As
before, the checks were written by a model from the manuals, without reading the node's code.

## Where 16 nodes run

| Option | Result |
|---|---|
| 16 nodes and the client on 8 cores | Load average 140, and the client up to 75 s late. The time limits fail, and say nothing about the node. |
| 6 or 8 nodes on 8 cores | Load average 19 to 24. It runs, but it is not the customer's network. |
| A client that tells agents what to do | Not built, for the reason in [separate-machines](separate-machines.md). |
| **Hosts that derive the faults from the seed** | Three hosts of 8 cores and a client of 4. A run takes under 8 minutes. |

Changes have no fixed times, because their commands are retried through faults. Each host therefore
acts as its nodes' operator: it edits their configuration when `/v1/validators` shows the change, and
stops a leaver on `may_stop`. A fault counts from its first start to its last end on any machine.

## Do the new checks find anything?

Each has a bad history in the unit tests. The released 6266c6c also ran seed 614980945 (6 nodes, 50 tx/s,
120 s), and failed where it is known to be wrong:

- `inclusion`: 1,001 acknowledged payments were overdue after a change to a block limit of 500.
- `empty_disks`: the nodes began a second chain, and `signatures` found surround votes of all 64 validators.
- `waits`: one lasted 12.7 s into a partition.
- `run`: the leaving node never said `may_stop`.

## Wrong guesses

- **A small block limit needs no new exemption.** The same seed failed on ec1fdba with 17 valid payments
  that were never accepted. A 24 s outage had left a backlog, and six blocks in a row held 492 to 499 of
  500 payments. The promises ask for refusals then. The slot before a block that is 90% full no longer
  counts toward that timeout. No block of the earlier workloads, with limits from 200,000, was that full,
  and the deadline of acknowledged payments is unchanged.
- **Random reads meet a backfill.** The first three 16-node runs had no `syncing` answer from a ready
  node. Half of the runs now slow all uplinks while a wiped node returns, and the report counts these
  answers as `backfill_refusals`.
- **Few validators need little CPU.** 36 nodes with 144 validators gave 8 cores a load average of 200.

`flood` and `conflicting_batches` were not tried: `execution` requires that a client sent every payment
in a block, so a node's own payments would need an exemption.

## Runs before the final code

Full load means 4,096 validators, 2 million wallets and 240 s at 3,000 tx/s with bursts. No run broke a
safety promise.

| Commit | Nodes, load, cores | Seed | Verdict |
|---|---|---|---|
| ec1fdba | 4, 200 tx/s, shared | 1, 470059501, 64810289, 874792775 | pass |
| ec1fdba | 5, 50 tx/s, shared | 504446652, 648796533, 346999233, 148138236 | pass |
| ec1fdba | 6, 50 tx/s, shared | 770582675, 366414780, 644798485 | pass |
| ec1fdba | 6, 50 tx/s, shared | 614980945 | **fails `inclusion`**: the checker's error above |
| ec1fdba | 6, full, 8 | 454928624 | pass |
| ec1fdba | 6, full, 8 | 938411263 | **fails `lag` and `inclusion`** |
| ec1fdba | 8, full, 8 | 542575613 | pass |
| ec1fdba | 16, full, 8 | 353563971 | **fails `lag` (6), `inclusion` and `waits`** |
| ec1fdba | 36, 300 tx/s, 8 | 238511218, 392390737 | **fail `lag`** (4) |
| 756151d | 16, full, 24 | 989641216, 572855307 | pass |
| 756151d | 16, full, 24, power loss | 640217 | pass; without the exemption for full blocks, 4,721 refusals fail `inclusion` |
| 741dda1 | 6, full, 24 | 938411263 | pass |
| 741dda1 | 36, 300 tx/s, 24 | 238511218 | pass |
@ROWS@

Further runs on the overloaded 8-core machines were stopped to free them, and their verdicts were not read.

Seed 938411263 had lag 5 just after all uplinks returned from 30 Mbit/s, while one node withheld proofs
and another had 5 Mbit/s. Blocks then grew only from 13,000 to 26,000 payments in ten slots, and 2,168
acknowledged payments were overdue. Its pass on 741dda1 had three times the cores, so it shows no fix.
Commit 39a020f later let the block limit grow faster under a backlog. The cause of the lag is unknown.

## Acknowledged payments that expire

In the first power-loss run, 1,721 acknowledged payments expired, and none was overdue. 1,563 were
acknowledged in their own expiry slot, 661 of them ordinary payments that had been retried for 15 slots.
The other 158 had one or two slots left. The manual allows this, but a 202 after the last possible
block is of no use to a wallet, and a refusal would be.

## Earlier runs

`tests/blackbox/run.sh --nodes 6` at commit ed27ad2: 4,096 validators, 2 million wallets and 240 s of the
customer's load. Each run shared 8 cores between its nodes and the client, so the latencies are higher
than those in [performance](../docs/performance.md). Lag and recovery are maxima, in slots. That commit's runner
skipped some targets beside nodes that were not ready; the current one injects every planned fault.

| Seed | No quorum, s | p50, s | p99, s | Lag | Recovery | Skipped targets | Verdict |
|--:|--:|--:|--:|--:|--:|--:|---|
| 523276489 | 0 | 5.3 | 8.1 | 2 | | 0 | pass |
| 915535032 | 0 | 4.9 | 8.2 | 2 | | 3 | pass |
| 606134056 | 18 | 5.1 | 34.1 | 2 | 2.7 | 0 | pass |
| 103806367 | 0 | 5.4 | 8.5 | 6 | | 1 | **fails `lag`** |
| 234364417 | 0 | 5.5 | 8.9 | 2 | | 3 | pass |
| 552212075 | 14 | 5.7 | 23.5 | 2 | 2.0 | 3 | pass |
| 783908310 | 0 | 6.0 | 9.2 | 2 | | 0 | pass |
| 30169872 | 0 | 6.1 | 9.2 | 2 | | 2 | pass |
| 7671200 | 16 | 5.9 | 24.4 | 2 | 1.5 | 2 | pass |
| 202349181 | 20 | 5.7 | 34.5 | 2 | 2.8 | 2 | pass |

In the failed run, one node with a 2 Mbit/s uplink fell behind for 20 s while the network finalized
every slot. No run gave a wrong answer.
