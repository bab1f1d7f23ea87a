# The time of a slot outside proving

At 73bd2fe a median slot of `customer.toml` was finalized after 1,904 ms, of which three proving jobs
take 1,375 ms. The simulator needed 1,676 ms. This entry traces the difference.

All figures use the `reference` profile. Job times come from `GET /v1/aggregation`, and the times of
signing requests and certificates from `SLOTFIN_LOG=info,slotfin_replica=debug`.

## Result

`scripts/profile-scenario scenarios/customer.toml --edit duration_s=92`, on one 32-core machine
without IFMA, alternating between 0a9483c and ce3f420 (the signing table and the paced broadcast).
A cell has runs 1, 2 and 3. Every run passed the checker.

| End of the stage in the median slot, ms | Before | After |
|---|---|---|
| Proposal received | 16, 13, 20 | 12, 14, 15 |
| Block validated | 35, 27, 38 | 25, 25, 29 |
| Votes signed | 94, 82, 105 | 46, 48, 56 |
| Justified | 1,243, 1,208, 1,356 | 1,162, 1,161, 1,214 |
| Confirm votes signed | 1,299, 1,265, 1,452 | 1,190, 1,187, 1,251 |
| Finalized | 1,932, 1,889, 2,124 | 1,814, 1,810, 1,897 |

| Whole run | Before | After |
|---|---|---|
| p50, s | 4.07, 4.01, 4.41 | 3.94, 4.08, 4.10 |
| p99, s | 6.03, 5.94, 6.57 | 5.87, 6.83, 6.12 |
| Slots on merged proofs, of 23 | 23, 23, 19 | 23, 22, 23 |
| Cores of a node | 0.86, 0.82, 0.91 | 0.81, 0.83, 0.87 |
| Time that the virtual CPUs waited for the host, s | 12, 1, 414 | 2, 86, 137 |

The two runs without host contention differ by 75 ms in the median slot and by 70 ms at p99, which
agrees with the trace below. The medians of the three runs show **no gain at p99** (6.03 s before,
6.12 s after). One slow slot sets the p99 of a run this short. The run with 6.83 s had one slot
without merged proofs; host contention is the likely cause, but that slot was not traced.

## The trace

The first 28 s of `customer.toml`, with all 16 nodes on one 32-core machine without IFMA. Four
variants of ce3f420 ran in turn, three times; each adds one change to the previous one. A cell is
the difference of two median times in ms, for runs 1, 2 and 3. Other tenants took much of the
host's CPU in run 1, and least in run 3.

| Stage | Modelled | Before | Signing table | Paced broadcast | 8 verifiers |
|---|--:|---|---|---|---|
| Signing and fsync | | (a), 80, 73 | 36, 35, 33 | 35, 35, 29 | 52, 44, 36 |
| Leaf | 459 | (a), 497, 483 | 491, 486, 483 | 495, 486, 483 | 523, 500, 483 |
| Sending and verifying the other leaf | 22 | (a), 48, 26 | 28, 27, 27 | 42, 27, 26 | 59, 39, 25 |
| Merge | 457 | (a), 477, 463 | 475, 474, 461 | 474, 464, 461 | 521, 484, 463 |
| Broadcast, verifying 5 or 6 proofs | 80 (b) | (a), 132, 144 | 147, 146, 151 | 142, 160, 148 | 158, 132, 149 |
| Lock fsync and witness | | (a), 11, 26 | 9, 8, 22 | 49, 16, 9 | 57, 21, 16 |
| Confirm signing and fsync | | (a), 57, 44 | 22, 19, 16 | 29, 19, 17 | 27, 19, 19 |
| Leaf | 459 | (a), 481, 478 | 481, 468, 462 | 491, 479, 468 | 508, 487, 464 |
| Broadcast, verifying 10 proofs | 66 (b) | (a), 167, 146 | 173, 166, 156 | 143, 160, 155 | 182, 153, 164 |
| p99 of payments, s | | 11.86, 5.98, 5.93 | 6.09, 5.87, 5.85 | 6.04, 5.93, 5.81 | 6.36, 6.16, 5.83 |

(a) The host starved this run, and its rounds overlap too much to separate.
(b) On four idle cores.

The first guess was that the 380 ms around the jobs hid timers, hops or copies. They do not. The
16 nodes spend 3.5 core-seconds on modelled verification in each round, all at the same moment. That
takes 110 ms on 32 cores, and more beside the payments and TLS. A proof's padding is never held in
memory, a node already verified only what a quorum needs, and signing already overlapped its fsync.
Signing was the only large cost that is not modelled.

## Signing

All of a node's validators sign the same digest. CPU time for 256 signatures, four runs on a busy
machine (`cargo bench -p slotfin-crypto --bench signing` has the first and last rows):

| Method | ms |
|---|--:|
| `blst`, once for each key | 42 to 50 |
| One hash to the curve, then `blst`'s multiplication for each key | 23 to 28 |
| **One hash and a table of 64 × 16 multiples, then 64 additions for each key** (690021c) | 14.5 to 15.6 |

The table gains about 70 ms of each slot, and 0.024 cores. Every key still signs separately, and
tests compare the bytes with `blst`'s. Each look-up reads all 16 entries under a mask, and the
additions are `blst`'s constant-time ones. That rests on reading the code; no timing test was run.

Computing the confirm signatures in advance was not built. At most the remaining 17 ms, less one
fsync, would be gained, and the signer would hold signatures that the guard has not approved.

## Paced broadcast

A proof's 15 copies take 28 ms at 1,000 Mbit/s. Sent concurrently, they all complete at the end.
Since 2062489 they leave one at a time in ring order, so that verification overlaps the upload.

The expected gain was 24 ms in each round. The trace above shows none: on a shared machine the jobs
end at different times anyway, and the cores are the limit. With fewer verifications for each core
(6 nodes and 1,536 validators on 12 cores, 9,000 tx/s, 333 Mbit/s for the same 28 ms; builds ran on
the other cores), three alternating runs gave:

| ms | Concurrent | Paced |
|---|---|---|
| End of the merge to the certificate | 64, 63, 42 | 33, 58, 65 |
| End of the confirm leaf to the certificate | 73, 83, 93 | 58, 59, 63 |
| Finalized, after the slot's start | 1,664, 1,699, 1,720 | 1,677, 1,651, 1,736 |

It stays for the 24 ms in the confirm round, although the whole slot's gain is within the noise. It
was not compared on separate machines. Where the link is not the limit, a copy can arrive up to one
upload time later than before, and never more than 40 ms.

## More verifiers

A node had at most four verifier threads. Eight gain nothing on a shared machine (see the trace).
With cores of its own, the simulator finalizes at 1,785, 1,676, 1,605 and 1,579 ms for
`--verifier-cores` 2, 4, 8 and 12, and at 1,548 ms if `verifier_core_count` is 12 too. From 4 to 12,
16 ms of the gain are signing, which the simulator still charges at the cost of `blst` alone. So the
default stays, and the thread count now follows a larger `verifier_core_count` (c44f891).

## Smaller leaves: rejected

Twelve leaves of 228 votes are a quorum, and so are eleven of 249. A one-line experiment in the
planner proved only that many of each host's 256 votes, and left the rest in the reserve. In the
simulator, with two verifying cores:

| p99 in ms, slots on merged proofs | All votes | Smaller leaves |
|---|---|---|
| `customer.toml` | 5,751, 50 of 50 | 5,682, 50 of 50 |
| `third-down.toml` | 5,886, 49 of 50 | 5,837, **24 of 50** |
| `byzantine-withhold.toml` | 6,783, 22 of 30 | **9,571**, 22 of 30 |

The omitted votes are the margin that the fault scenarios use, so it was not committed.

## What is left

Eight lanes are idle while the other eight merge. They could prove their confirm leaves then, and
the mergers right after their merges. By the cost model that finalizes about 250 ms sooner. It was
not built, because the signatures would reach the prover before the guard's approval and the
watermark fsync, which R5 forbids. It needs a changed rule that makes the prover part of the signer.

The replica's threads wait on `crossbeam` channels, which yield the CPU several times before they
park. That delayed the payment intake on busy cores; its cost here was not measured.
