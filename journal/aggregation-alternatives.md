# Which certificate, which backups, which tree

Each alternative was run alone against the defaults in the simulator, with the `reference` profile,
two verifying cores and skewed traffic:

```sh
slotfin simulate scenarios/customer.toml --verifier-cores 2 --protocol aggregation.vote_piece_limit=4
```

The simulator is deterministic, so each row is one run of 50 slots, on f861447 unless stated. These
are not measurements of real processes. A cell has the p99 finality latency in ms, the MiB of
pieces that a node sends in a slot, and its cores for proving and verifying.

| Change | LAN (`customer.toml`) | Regions (`regions.toml`) |
|---|---|---|
| **Defaults**: up to 16 pieces in both rounds | 5,751 / 5.0 / 0.41 | 6,449 / 4.3 / 0.40 |
| Vote round at one root | 6,851 / 3.9 / 0.33 | 7,354 / 4.1 / 0.39 (a) |
| Vote round at 4 pieces | 5,903 / 4.6 / 0.40 | 6,714 / 3.7 / 0.37 |
| Vote round on raw votes | 4,849 / 11.7 / 0.25 | 5,613 / 10.2 / 0.24 |
| Confirm round at one root | 7,332 / 2.4 / 0.40 | does not fit in the slot |
| Confirm round at 4 pieces | 6,342 / 3.0 / 0.44 | 7,085 / 2.8 / 0.44 |
| Confirm round on raw votes | 5,368 / 10.1 / 0.32 | 6,191 / 9.1 / 0.32 |
| No confirm round | 9,110 / 1.8 / 0.25 | 9,448 / 1.7 / 0.25 |
| Interval pacing (b) | 7,794 / 4.8 / 0.38 | 8,271 / 4.1 / 0.37 |
| Parallel backups | 5,715 / 6.6 / 0.46 | 6,401 / 5.7 / 0.45 |

(a) In most slots no single root fitted, and the planner used more pieces.
(b) It leaves no time for the root, and over regions it finalizes 108 ms after the slot's end.

## Pieces

The first guess for the vote round was 4 pieces. With a limit of 16 the planner picks 6 of 8, which
gains 152 ms on a LAN and 265 ms over regions for about 0.5 MiB.

Raw votes are faster still at this size, and use less CPU. They are not the default because their
bytes grow with the validator count (148 MB for each node and round at 65,536), and because the
customer asked for justification on recursively merged proofs. They remain the last fallback.

## Backups

| Latest justification, ms | On suspicion | Parallel |
|---|--:|--:|
| `third-down.toml` (closed connections) | 1,375 | 1,366 |
| `one-way.toml` (silence) | 1,973 | 1,384 |
| `byzantine-withhold.toml` | 2,820 | 2,359 |

Parallel backups were expected to cost time in healthy slots. They gain about 40 ms, the time of
one verification, since every node then has a top proof of its own. But they send 32% more at 16
nodes, and twice as much at 16,384 validators on 64 (20.1 against 10.0 MiB, on 5c17296) for the same
p99. They stay as a switch.

## Stake-aware trees

With Zipf stake, a quarter of the votes hold five sixths of the stake. A stake-aware tree proves
only those, so its leaves are short.

| | Stake-aware (default) | Uniform |
|---|---|---|
| `customer-zipf.toml` | 5,366 / 2.9 / 0.23 | 5,742 / 5.4 / 0.43 |
| `regions.toml` with `zipf:1.0` | 6,078 / 4.1 / 0.29 | 6,527 / 4.0 / 0.38 |

The cost is margin: if more than a sixth of stake fails within a slot, that slot needs the reserve's
raw votes. With equal stake the two shapes are the same.

## Mixed jobs

A merger can skip its own leaf, and merge its raw votes with the other children. This was built in
5c17296 and removed in 5d2ec7a.

| Median justification, ms | Separate leaves | Mixed |
|---|--:|--:|
| `customer.toml` | 1,151 | 1,308 (c) |
| `regions.toml` | 1,396 | 1,662 (c) |
| `uneven-fleet.toml` | 1,059 | 1,110 |
| `customer-zipf.toml` | 911 | 865 |
| `regions.toml` with `zipf:1.0` | 1,268 | 1,206 |

(c) These equal the 4-piece figures: the mixed tree made the root late, so the planner chose a
4-piece tree whose merges had no room for raw votes. By the cost model a mixed merge of 256 votes
takes 158 ms longer than a merge of two leaves.

Raw votes in a merge are proved in series, while leaves run in parallel, so mixing wins only below
115 votes for each host, and then by about 50 ms. That did not justify a second kind of tree.
Positions still run mixed jobs when late raw votes reach them.
