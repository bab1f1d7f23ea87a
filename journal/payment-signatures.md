# Payment signatures without AVX-512 IFMA

Without IFMA, capacity.toml got refusals, and 90,000 tx/s collapsed to 40,000 with a p99 of 22.6 s
([overload-control](overload-control.md)). Every node verifies every payment, and the library has no
AVX2 code.

Machines: **B** is an idle 32-core AMD EPYC virtual machine (family 25) without IFMA. **A** has IFMA
(family 26) and was busy with builds, so its figures are indicative. Runs use
`scripts/profile-scenario` and the `reference` profile. Latencies are those of admitted payments.

## Roofline

Eight nodes at 50,000 tx/s make 400,000 checks a second, so each microsecond costs 0.4 cores. The
nodes' other threads and the load generator take about 10 of the 32.

A check needs two square roots of about 265 field operations each. In a large batch it also needs
48 bucket additions of 8 multiplications: 384 scalar bits in windows of 8. That is about 900 field
operations, or about 14 µs at an assumed 15 ns each. We reach 17.8 µs.

## Verification

`cargo bench -p slotfin-crypto --bench payments` on B at 8ec7125, one run, µs for each payment:

| Batch size | Invalid | commonware, portable | `ed25519-zebra` | Our batch on `curve25519-dalek` |
|--:|--:|--:|--:|--:|
| 1 | 0 | 52.7 | 45.3 | 56.7 |
| 4 | 0 | 55.3 | 34.8 | 34.3 |
| 16 | 0 | 50.3 | 27.2 | 26.5 |
| 64 | 0 | 38.9 | 27.4 | 26.1 |
| 256 | 0 | 28.0 | 20.5 | 19.9 |
| 1,024 | 0 | 24.6 | 17.6 | 17.8 |
| 64 | 1 | 122.0 | | 38.7 |
| 1,024 | 1 | 82.0 | | 27.4 |
| 64 | 64 | 256.1 | | 90.9 |

All three share one term among a sender's signatures. Zebra's batch returns only a verdict, so a
bisection would decode both halves again at each level, as it does with commonware. Ours decodes once
and gets each second half by subtraction, so we chose it and kept zebra as the tests' reference.

Its first version was slower for one signature, because of the random weight. 8f76a41 omits the weight
there. On A it then took 58.7, 49.1 and 60.8 µs against zebra's 54.3, 51.7 and 61.0. B was not measured
again. With IFMA, commonware stays: on A it takes 4.2 to 6.6 µs at size 1,024, against 16.7 to 21.5.

The gain of this change alone, with 24 s of capacity.toml on B, alternating:

| | 73bd2fe | 8ec7125 |
|---|---|---|
| Refused attempts | 1,118,622, 2,145, 369 | 0, 0, 0 |
| p99, s | 15.70, 7.77, 7.55 | 6.84, 6.75, 6.74 |
| A node's cores for peers' batches | 1.54, 1.74, 1.72 | 1.17, 1.16, 1.14 |
| A node's cores for submissions | 0.59, 0.52, 0.50 | 0.27, 0.26, 0.26 |

The host was contended during the first pair. At 90,000 tx/s (32 s, two runs), 8ec7125 filled every
block, with a p99 of 9.67 and 9.59 s.

## Signing

| µs on B, one run | commonware | `ed25519-zebra` | `aws-lc-rs` |
|---|--:|--:|--:|
| Derive a key | 19.6 | 19.6 | 8.6 |
| Sign | 20.4 | 20.7 | 13.3 |

8f76a41 signs with `aws-lc-rs`, which TLS already needs, on CPUs without IFMA. On A neither library
was consistently faster. The generator's signer threads took 4.2 cores at 90,000 tx/s before (46 µs
for each payment), and 1.09 at 50,000 afterwards (22 µs). These loads differ, so the ratio is only
indicative.

## Admission when verification is the limit

Faster checks only move the collapse to a smaller machine. We reproduced it with 28 s of
capacity.toml at 55,000 tx/s, 500,000 wallets and `--capacity-tps 1000`, on 12 cores of A with the
AVX2 backend forced. There were two causes:

- Submissions yielded only when peers' batches queued. Four workers share that queue, so it grows
  only when every thread on the machine is starved.
- A request that timed out under congestion was refused, but the next 512 payments were admitted.

| One run each | Finalized tx/s | p99, s | Generator's send delay p99, s |
|---|--:|--:|--:|
| Before | 37,871 | 20.9 | 7.1 |
| Second cause fixed | 40,311 | 18.5 | 8.3 |
| Unfixed, stop while over 0.5 workers wait for a core | 31,122 | 15.8 | 1.2 |
| The same at 0.25 | 30,988 | 21.3 | 1.1 |
| Fixed, and paced to 0.25 waiting workers | 16,933 | 8.4 | 0.1 |
| Paced to 0.5 | 17,941 | 8.2 | 0.1 |
| Paced to 1 | 21,727 | 9.7 | 0.2 |
| Paced to 1.5 | 30,063 | 12.0 | 1.2 |
| **Paced to 2** | 32,134 | 9.8 | 0.4 |

The rate includes payments that were finalized after the load ended, which favours a long backlog.

Stopping was a wrong guess. Each stop lasts about 200 ms, and the queue and the clients' retries
probably bridge it. That variant was not committed. Pacing spaces the micro-batches in proportion to
the accumulated wait, with a floor of 2,000 payments a second for each node. The two lowest targets
stayed at that floor.

The gain of pacing together with the second fix, at the same load on 16 cores of B, alternating:

| | 132275d | 27bbf42 |
|---|---|---|
| p99, s | 13.89, 8.44, 17.08 | 8.77, 9.93, 10.04 |
| Finalized tx/s | 35,010, 54,726, 49,381 | 52,460, 47,197, 49,839 |
| Peak MiB | 557, 482, 794 | 462, 507, 512 |
| Refusal p99 over three attempts, ms | 719, 817, 898 | 938, 976, 960 |

It has a cost: the best run without pacing beat every run with it. Refusals still wait for the queue's
250 ms timeout. A node with one or two cores has at most two workers, so only the queue limits it.

## The unedited files

27bbf42 on B, one run each. Both passed the checker with lag 1.

| | Refused payments | p50, s | p99, s | MiB and cores of a node |
|---|--:|--:|--:|---|
| capacity.toml | 0, and no failed attempt | 4.70 | 6.69 | 590, 2.39 |
| overload.toml | 1,349,542 | 6.61 | 9.58 | 743, 2.36 |

overload.toml finalized 30,466 tx/s over its 140 s. That is about 67,000 for each second of the burst,
including the backlog at its end, so `max_block_payments` is again the limit.

## Not tried

- A cache of decompressed keys. A hit saves one square root, but the senders are spread widely.
- Four square roots at once with AVX2, which needs field arithmetic of our own.

## The present costs

`cargo bench -p slotfin-crypto --bench payments`, µs for each payment on one core of an AMD EPYC:

| Median of 3 runs, busy machine | With IFMA | Without |
|---|--:|--:|
| Verify alone | 23.0 | 49.5 |
| Verify in batches of 4 / 64 / 1,024 | 23.9 / 12.6 / 8.6 | 39.2 / 34.7 / 20.7 |
| Batches of 1,024 with one invalid signature | 29.0 | 67.7 |
| Batches of 64 with only invalid signatures | 100.9 | 265.3 |

For comparison, `--bench cost` gives these times of votes and proofs with the `reference` profile, on one core of a busy AMD EPYC (Zen 5):

| Job | CPU time, ms |
|---|--:|
| Proving 2,000 raw votes | 2,500.0 |
| Merging 4 children of 500 signers | 765.0 |
| Verifying a leaf of 500 signers | 22.0, of which BLS 2.3 |
| Verifying 250 raw votes | 29, all BLS |
| Signing 256 votes (`--bench signing`) | 29 |
