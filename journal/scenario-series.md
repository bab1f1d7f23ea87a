# The scenario files and sweeps at fe319eb

The pool, the upload scheduler, execution, sync and the planner had all changed, and each was measured
on a different commit. These runs use one binary. None was repeated to change its result.

## Method

A group is four 8-core virtual machines and a client machine. Group 11 had six, and group 1 was one machine
for everything. Wallet runs added four load generators. The scenario files were unchanged.

Running groups in parallel allowed one run of each file, instead of three alternating pairs of a few. The price
is that groups differ in speed: `third-down` was faster than `customer`. So only `capacity` compares commits.

## Real processes

All 53 runs passed every check, with no overdue payment.

| Scenario | Group | p50, s | p99, s | p99.9, s | p99 of ed27ad2, other machines | Acknowledgement p99, ms | Clock lag | Refused | Expired | MiB and cores of a node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `bad-disks` | 10 | 3.82 | 14.83 | 17.25 |  | 11,834 | 1 | 0 | 0 | 320, 0.90 |
| `byzantine-censor` | 5 | 3.92 | 6.30 | 6.69 | 5.98 | 64 | 1 | 0 | 0 | 318, 0.85 |
| `byzantine-conflicting-batches` | 10 | 4.18 | 6.61 | 7.77 | 6.63 | 1,233 | 1 | 0 | 0 | 387, 1.01 |
| `byzantine-equivocate` | 8 | 3.94 | 6.25 | 6.59 | 6.13 | 87 | 1 | 0 | 0 | 325, 0.90 |
| `byzantine-false-status` | 7 | 3.69 | 5.73 | 5.86 |  | 63 | 1 | 0 | 0 | 310, 0.87 |
| `byzantine-flood` | 5 | 4.55 | 8.60 | 10.68 | 8.29 | 2,048 | 2 | 2 | 0 | 490, 0.92 |
| `byzantine-invalid` | 9 | 4.27 | 6.49 | 6.89 |  | 73 | 1 | 0 | 0 | 329, 0.97 |
| `byzantine-replay` | 8 | 4.21 | 6.80 | 7.08 |  | 683 | 1 | 0 | 0 | 346, 0.89 |
| `byzantine-withhold` | 3 | 4.04 | 6.36 | 6.89 |  | 55 | 1 | 0 | 0 | 309, 0.84 |
| `capacity`, run 1 | 2 | 3.96 | 5.95 | 6.08 |  | 50 | 1 | 0 | 0 | 643, 1.69 |
| `capacity`, run 2 | 2 | 3.97 | 5.95 | 6.04 |  | 53 | 1 | 0 | 0 | 651, 1.76 |
| `capacity`, run 3 | 2 | 3.98 | 5.96 | 6.06 |  | 57 | 1 | 0 | 0 | 657, 1.70 |
| `capacity`, run 1 of 6266c6c | 2 | 4.30 | 6.29 | 6.42 |  | 96 | 1 | 0 | 0 | 613, 1.77 |
| `capacity`, run 2 of 6266c6c | 2 | 4.48 | 6.52 | 6.65 |  | 128 | 1 | 0 | 0 | 618, 1.96 |
| `capacity`, run 3 of 6266c6c | 2 | 4.27 | 6.25 | 6.34 |  | 81 | 1 | 0 | 0 | 614, 1.74 |
| `catch-up` | 11 | 3.93 | 5.98 | 6.76 |  | 234 | 1 | 0 | 0 | 2,007, 1.25 |
| `clock-skew` | 3 | 3.79 | 5.99 | 6.21 |  | 57 | 1 | 0 | 0 | 314, 0.84 |
| `customer` | 5 | 3.72 | 5.80 | 5.96 | 5.85 | 63 | 1 | 0 | 0 | 334, 0.83 |
| `customer-10-mbit` | 3 | 9.79 | 56.11 | infinite |  | 56,883 | 2 | 51,042 | 0 | 311, 0.64 |
| `customer-20m-wallets` | 5 | 3.76 | 5.85 | 6.06 | 6.04 | 63 | 1 | 0 | 0 | 1,353, 0.82 |
| `customer-30-mbit` | 7 | 4.94 | 7.13 | 7.49 |  | 959 | 1 | 0 | 0 | 346, 0.84 |
| `customer-50-mbit` | 5 | 4.12 | 6.05 | 6.15 |  | 850 | 1 | 0 | 0 | 342, 0.74 |
| `customer-slow-nodes` | 6 | 4.21 | 6.39 | 6.77 |  | 482 | 1 | 0 | 0 | 336, 0.92 |
| `customer`, wallets | 5 | 4.13 | 6.34 | 6.68 |  | 142 | 1 | 0 | 0 | 362, 0.90 |
| `customer-zipf` | 8 | 3.49 | 5.54 | 5.71 | 5.65 | 64 | 1 | 0 | 0 | 330, 0.79 |
| `delay` | 10 | 4.30 | 6.64 | 7.29 |  | 1,738 | 1 | 0 | 0 | 316, 0.97 |
| `entry-node-faults` | 8 | 4.00 | 6.01 | 6.16 | 6.21 | 410 | 1 | 0 | 0 | 401, 0.90 |
| `equivocators-lossy` | 6 | 4.04 | 6.34 | 6.91 | 6.49 | 1,482 | 1 | 0 | 0 | 167, 0.80 |
| `equivocators-regions` | 10 | 4.54 | 6.62 | 6.93 | 6.31 | 224 | 1 | 0 | 0 | 270, 1.04 |
| `flood-resubmission` | 2 | 16.00 | infinite | infinite |  | 57,316 | 2 | 498,190 | 542 | 590, 1.09 |
| `founders-wiped` | 6 | 3.04 | 5.01 | 5.05 |  | 47 | 1 | 0 | 0 | 48, 0.30 |
| `kill-all` | 6 | 4.60 | 17.50 | 20.73 |  | 11,955 | 1 | 0 | 0 | 330, 0.79 |
| `long-pause` | 10 | 4.20 | 7.12 | 8.05 | 6.77 | 1,052 | 1 | 0 | 0 | 404, 1.00 |
| `loss` | 4 | 3.82 | 5.99 | 6.66 |  | 892 | 1 | 0 | 0 | 328, 0.80 |
| `one-way` | 9 | 3.80 | 5.83 | 6.48 |  | 291 | 1 | 0 | 0 | 392, 0.81 |
| `overload` | 3 | 5.62 | 8.74 | 9.17 | 8.92 | 121 | 1 | 1,334,812 | 0 | 760, 1.44 |
| `oversized-host` | 7 | 3.36 | 5.34 | 5.38 |  | 47 | 1 | 0 | 0 | 61, 0.50 |
| `partition` | 9 | 4.75 | infinite | infinite |  | 52,031 | 1 | 23,942 | 885 | 388, 0.72 |
| `proposer-cuts` | 8 | 3.85 | 5.93 | 6.27 | 6.18 | 72 | 1 | 0 | 0 | 106, 0.88 |
| `proposer-cuts-masked` | 9 | 3.86 | 5.91 | 6.21 | 6.31 | 77 | 1 | 0 | 0 | 107, 0.89 |
| `regions` | 7 | 4.48 | 6.61 | 6.85 | 6.32 | 253 | 1 | 0 | 0 | 393, 0.98 |
| `replayers-regions` | 3 | 4.54 | 6.99 | 7.63 | 7.21 | 1,025 | 1 | 0 | 0 | 284, 0.90 |
| `rolling-restart`, run 1 | 4 | 3.71 | 5.72 | 5.89 |  | 62 | 1 | 0 | 0 | 258, 0.80 |
| `rolling-restart`, run 2 | 4 | 3.64 | 5.63 | 5.74 |  | 58 | 1 | 0 | 0 | 254, 0.80 |
| `rolling-restart`, run 3 | 4 | 3.60 | 5.58 | 5.79 |  | 55 | 1 | 0 | 0 | 255, 0.81 |
| `slow-provers` | 7 | 3.30 | 6.44 | 7.38 |  | 119 | 1 | 0 | 0 | 245, 1.02 |
| `small-hosts` | 8 | 3.26 | 5.50 | 6.28 |  | 100 | 1 | 0 | 0 | 398, 0.59 |
| `third-down` | 6 | 3.76 | 5.74 | 5.91 | 6.25 | 60 | 1 | 0 | 0 | 414, 0.91 |
| `third-down`, wallets | 6 | 3.99 | 6.18 | 6.52 |  | 96 | 1 | 0 | 0 | 404, 1.01 |
| `uneven-fleet` | 9 | 4.11 | 6.44 | 7.00 |  | 1,049 | 1 | 0 | 0 | 365, 0.92 |
| `uplink-burst` | 1 | 3.66 | 5.71 | 5.95 |  | 745 | 1 | 0 | 0 | 137, 0.55 |
| `uplink-overload` | 1 | 11.97 | infinite | infinite |  | 57,655 | 1 | 251,545 | 0 | 280, 1.11 |
| `uplink-restart` | 1 | 3.73 | 9.42 | 14.62 |  | 13,536 | 1 | 0 | 0 | 194, 0.77 |

`partition`, `bad-disks`, `kill-all` and `flood-resubmission` have windows without a quorum. They recovered in 1.48, 1.61, 1.93
and 2.05 slots.

- **`capacity` misses its target of 400 ms less** in two of three pairs: it gains 341, 577 and 292 ms, at 2 to 10% less CPU time.
- **Wallets cost 542 and 437 ms at p99**, in `customer` and `third-down`, each on the same hosts as its batches. The target
  is 200. [Earlier pairs](hedged-requests.md) gave 229 ms with three cores a node and 124 with four. Here only 20 of the
  customer's 50 slots were justified on merged proofs, against 46 with batches, which points to a lack of CPU time.
- **Six fault files are slower than at ed27ad2:** `regions`, `long-pause`, `equivocators-regions`, `byzantine-censor` and
  `byzantine-flood` by 0.3 s, and `byzantine-equivocate` by 0.1. The other eleven with an earlier figure are faster by up to 0.5 s.
  These runs cannot separate the code from the machines.
- `byzantine-flood` refused 2 payments, and its slowest took 58 s.
- All 48 first votes of `rolling-restart` came 2.5 to 6.5 s after the start, against a target of 8.
- `catch-up` had first votes 4.8 s after the heal and 9.1 s after the wipe. Its slowest payment took 19.8 s.

Not run on real processes at this commit: `fleet/`, `equivocators-64`, `faulty-relays`, `growth`, `byzantine-false-prevote`
and 2 s slots. The Rust settlement, statement and follower benchmarks were not repeated either. The manual of 6266c6c has their last figures.

## Sweeps

Commit fe319eb with the `reference` profile, on 8-core AMD EPYC virtual machines. No run reported a safety violation.

| Command | Result | Core-seconds for a run |
|---|---|--:|
| `--random --seeds 100000..120000` | **34 seeds violate liveness**, one with a lag of 22. Slow uplinks are in 30 of them | 0.7 |
| The same with `--changes` | **56 seeds violate liveness**, one with a lag of 20. Slow uplinks are in 47 of them | 1.0 |
| `--search`, 299 seeds of 100000..100300 | No violation in 59,800 runs. Lag 2, and a p99 of up to 10.8 s. One seed timed out | 0.2 |
| `scenarios/flood-resubmission.toml`, seeds 1 to 40 | All pass | |
| `scenarios/byzantine-false-prevote.toml` | Lag 2; p99 7.9 s and p99.9 9.8 s over 20 minutes | |

At commit 92339bf, 50 of 20,000 runs (`800000..810000`, with and without `--changes`) [violate liveness](bug-remaining-lag-failures.md), and none safety.

Seeds 100000..120000 gave no safety violation. Without `--changes` they had [run once before](upload-scheduler.md#random-seeds),
at 9400a1a, with 33 failures. The failing seeds are grouped by what their scenario contains; the causes were not traced.
In parentheses is the first violation: the larger of its lag and clock lag, or its kind.

| Scenario | `--random` | `--random --changes` |
|---|---|---|
| A `bandwidth` fault | **19:** 100249 (4), 101723 (6), 105348 (5), 105972 (6), 105985 (4), 106227 (12), 107415 (8), 108905 (4), 109107 (16), 110380 (8), 111865 (6), 114304 (4), 115639 (4), 116419 (4), 117420 (4), 117479 (12), 119307 (4), 119391 (4), 119784 (4) | **27:** 100610 (11), 101857 (11), 103187 (5), 103721 (6), 106107 (6), 106860 (10), 108072 (5), 108495 (4), 109456 (4), 109783 (recovery), 110193 (5), 112104 (7), 112889 (10), 113247 (5), 114575 (4), 115669 (16), 116046 (8), 116295 (recovery), 116578 (4), 118014 (8), 118541 (20), 118694 (7), 118752 (12), 119034 (4), 119443 (6), 119653 (4), 119843 (12) |
| Otherwise, all uplinks at 100 Mbit/s or less | **11:** 105090 (recovery), 108409 (6), 109398 (22), 110358 (5), 110957 (recovery), 111711 (4), 114106 (5), 114813 (4), 115312 (4), 116716 (6), 117228 (5) | **20:** 100316 (4), 102701 (4), 105200 (6), 105282 (inclusion), 105557 (4), 106181 (recovery), 106352 (4), 108206 (4), 110895 (7), 110939 (12), 113152 (5), 113414 (4), 113910 (4), 114036 (4), 114763 (6), 116716 (6), 117623 (4), 119216 (5), 119344 (6), 119731 (11) |
| Fast links with a `loss` or `delay` fault | **2:** 115155 (recovery), 115455 (11) | **6:** 105436 (4), 107416 (4), 107573 (4), 111254 (5), 114059 (4), 116687 (17) |
| Fast links without one | **2:** 111128 (4), 116075 (6) | **3:** 105448 (7), 113778 (5), 117345 (9) |

Slow uplinks are in 77 of the 90 failures. Seed 105282 has a change on slow uplinks and no
fault; a payment was finalized 0.8 s after its limit.

### The search

| Seeds | Runs | Violations | Highest lag | Highest p99, s |
|---|--:|---|--:|--:|
| 100000..100040 | 8,000 | none | 2 | 10.00 |
| 100080..100160 | 16,000 | none | 2 | 9.86 |
| 100240..100300 | 12,000 | none | 2 | 10.67 (seed 100241, 300 ms RTT) |
| 100040..100080, 100160..100240 | | **no verdict** | | |

Six commands ended in 1.5 to 3.5 minutes. The three of the last row were stopped after more than seven, with four seeds
still running, and a search prints nothing before its end. Their stacks were in ordinary simulation steps, and their
memory stayed near 100 MiB. Two spent about half of their samples in `LiveVotes::sum_stake` and a generic fold, so the planner
may just be slow for their fleets. A loop in which virtual time does not advance is not ruled out.

Those seeds were then run one by one. 119 of 120 ended within about 12 minutes each, without a violation, at lag 2 and a
p99 of at most 10.75 s. Most take under 80 s. Five took over 350 s, and about half of their stack samples were in the
planner, in different rounds of a progressing run. So the planner is slow for some uneven fleets. It runs on the replica's thread,
and the simulator does not charge its time, so that needs a profile.

## The full customer file against the last release

One 32-core machine, alternately. Every run passed, and nothing was refused or expired.

| Commit | p50, ms | p99 | p99.9 | Cores | MiB | Time that the machine's cores waited for their host, s |
|---|--:|--:|--:|--:|--:|--:|
| 6266c6c | 3,740 | 5,868 | 6,041 | 0.85 | 306 | 187 |
| fe319eb | 3,743 | 5,965 | 6,168 | 0.91 | 326 | 352 |
| 6266c6c | 3,634 | 5,621 | 5,754 | 0.85 | 303 | 49 |
| fe319eb | 3,521 | 5,570 | 5,698 | 0.89 | 321 | 26 |
| 6266c6c | 3,676 | 5,752 | 6,006 | 0.85 | 306 | 82 |
| fe319eb | 4,125 | 6,643 | 7,198 | 0.91 | 334 | 1,062 |

Sorted by the last column, the six runs are also sorted by p99, so they neither show nor exclude a change in latency.
The target of 5.45 s is not shown on the full file. CPU time is 5% higher in every pair.

## The customer's file between releases

`customer.toml` on one 32-core machine, three runs of each commit, alternately. The short form has 48 s and one burst of 10 s.

| Form | Commit | p99 of each run, s | Acknowledgement p99, ms | Cores of a node |
|---|---|---|--:|--:|
| Short | 9400a1a | 5.46, 5.44, 5.40 | 60 to 62 | 0.87 to 0.89 |
| | 6266c6c | 5.69, 5.58, 5.55 | 64 to 74 | 0.83 to 0.86 |
| Full | fe319eb | 5.97, 5.57, 6.64 | 62 to 217 | 0.89 to 0.91 |
| | 6266c6c | 5.87, 5.62, 5.75 | 67 to 88 | 0.85 |

**The full runs show no gain.** Their host was contended, and their p99 [follows that contention](#the-full-customer-file-against-the-last-release).

What the correctness fixes cost: the full `customer.toml` on one 32-core machine, three runs of each commit, alternately. No run had a refused or expired payment. The slowest had the most contended host: its cores waited 77 s in all, and the others' at most 9 s.

| Commit | p99 of each run, s | Acknowledgement p99, ms | CPU time of all processes, s |
|---|---|---|---|
| 92339bf | 5.45, 5.43, 5.46 | 67, 65, 70 | 3,292, 3,257, 3,302 |
| 51dd9d3 | 5.59, 5.42, 5.42 | 64, 61, 59 | 3,364, 3,226, 3,245 |
