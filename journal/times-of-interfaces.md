# The time of each route and command

## Problem

Only the paths with a benchmark had been timed. Two others were several times slower than their input requires, and are fixed.

## Method

Commit 49af36e ran `slotfin devnet --nodes 4 --validators 64 --wallets 2000000 --tps 10000`, so a block had 40,000 payments. The nodes, the load
and the timed client shared four cores of a machine with a load average of 60 to 400. Files were in the page cache, and history was minutes old.
**These times find large gaps; they are not benchmarks.** A route's time is the median of five to nine requests on one connection, and a command ran once.
The lower bounds are estimates: 1 GB/s for JSON, hashing or copying, and 5 µs to decompress a key.

## Routes

| Route | Input | Answer | ms | Against the bound |
|---|---|--:|--:|---|
| `status`, `validators`, `slots`, `peers`, `aggregation`, `evidence`, `supply`, `handovers`, `/`, three probes | | up to 5 kB | 0.15 to 0.33 | A round trip |
| Account; lane; allowance | 1; 1; 1 or 1,000 keys | 0.1 kB | 0.4; 0.25; 0.2 or 1.4 | A round trip, and 1.2 µs a key |
| `/metrics`; `/openapi.json`; `finality` | | 23; 95; 707 kB | 2.2; 0.85; 1.7 | |
| `/health/stop` | | | 4,001 | It waits for the peers' answers, by design |
| Block | empty; newest; old | 0.2 kB; 13 MB; 13 MB | 0.2; 22 to 49; 38 to 52 | 2 to 4 times |
| Events from height 1 | 41 blocks: all; one recipient | 554 MB; 11 kB | 2,317; 1,342 | 4 times; a filtered stream reads each whole block, at 0.8 µs a payment |
| Status | newest; old; absent | 0.4 kB | 0.3 to 0.7 | A round trip |
| Statuses | 1,000 included; absent | 214; 110 kB | 12; 3.8 | One chunk of a block file for each id |
| Receipt | the first of a block; later ones | 2.4 kB | 28 to 36; 0.6 to 0.9 | The first hashes the block |
| Statement page | 1; 100; 1,000 rows | up to 395 kB | 0.9; 2.2; 15 to 18 | **15 µs a row, even for adjacent rows** |
| Payment | new; repeated | | 25 to 36; 4 to 7 | Replication and fsync |
| Batch | 1,000: new; repeated; a tenth forged | 110 kB | 37; 5.6; 20 | The same |
| Transactions, at aaac247 | one; 64 of 62 rows; 1,000 of one | | 39; 53; 90 | The same |

`POST /v1/sync` was timed only through `follow`, and `POST /v1/changes` not at all.

## Commands

| Command | Input | Wall, s | CPU, s | Against the bound |
|---|---|--:|--:|---|
| `status`, `balance`, `account`, `receipt fetch`, `statement` | one item | 0.012 to 0.017 | 0.01 | A process start |
| `receipt verify`; `receipt fetch --archive` | one | 0.07; 0.06 | 0.06; 0.04 | |
| `pay`; with `--wait` | one | 0.04; 3.1 | 0.01 | The next block |
| `pay --file` | 100; 100,000 rows | 4.1; 20.1 | 0.02; 6.6 | Four blocks, because 32,000 rows are in flight; **47 µs a key** |
| `pay --file --draft`; `draft show`; `draft submit`, at aaac247 | 1,000 rows | 0.5; 0.4; 3.1 | 0.3 each | A signature for each variant |
| `statement` | 100,000 adjacent rows; 154,000 of a busy recipient | 2.4; 3.6 | 0.4; 0.5 | **As the page** |
| `backup`; again; `restore` | 1.4 million payments, 304 MB | 4.4; 3.0; 4.1 | 3.1; 1.8; 2.9 | About 2 µs a payment, with the verification. The second one's CPU time was not profiled |
| `verify-data` | the same | 2.5 | 1.8 | 1.2 µs a payment |
| `archive export`; one more block; `verify` | 1.5 million payments | 3.7; 0.4; 1.6 | 2.4; 0.35; 1.3 | 0.9 to 1.6 µs a payment |
| `follow`: current; with all history | 70 blocks, two members | 4.8; 42 | | Each member [paces history](followers.md) at 50 Mbit/s, which takes 35 s |
| `export-balances` | 2 million accounts | 56 | 101 | **10 times** |
| `genesis` | 2 million rows | 64 | 102 | **10 times** |

## Fix 1: the order of account keys

To catch typos, each key of a file was multiplied by the group's order. Now 4,096 keys share that test (4ce687d): in each of 12 rounds, a key
is added to one of 16 random buckets, and only the 192 sums are multiplied. A batch with a bad key passes with a probability of 2^-48. It uses
the library's group operations, and no rule of consensus uses it. A batch that fails is tested key by key, so a file with such a key in
every batch takes an estimated tenth longer than before.

Two simpler designs are wrong. One random linear combination misses a component of order 2 half of the time. Testing only the keys of the failed
buckets misses bad keys that cancel, if there are many.

## Fix 2: rows of a statement

Each row opened its block file and decoded a chunk of 32 entries. Rows that are at most 32 entries apart now share one read (aaac247). A sparse account
gains nothing.

## Gains

Three alternating runs against 49af36e, without load. `balances.csv`, `accounts.bin` and both statements were identical.

| Fix | Command | Before, s | After, s |
|---|---|--:|--:|
| 1 | `export-balances`: user CPU | 90 to 92 | 23 to 26 |
| | wall | 24.9 to 25.8 | 8.2 to 9.5 |
| 1 | `genesis`: user CPU | 96 to 106 | 24 to 28 |
| | wall | 31.2 to 40.6 | 10.6 to 12.7 |
| 1 | `pay --file --dry-run`, 100,000 rows: user CPU | 5.6 to 5.8 | 1.1 to 1.6 |
| 2 | `statement` of that payroll: wall | 1.13 to 1.52 | 0.61 to 0.68 |
| 2 | `statement` of 222,000 credits | 3.26 to 3.42 | 1.66 to 1.79 |
| 2 | The same with a `--reference` that matches none | 2.02 to 2.20 | 0.59 to 0.72 |

Under load, the payroll of 100,000 rows then took 16.1 s in one run. The window of 32,000 rows still sets that time.
