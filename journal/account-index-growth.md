# Growing the index of accounts without a pause

## Problem

The table from key to account was rebuilt whole once it was three quarters full, under the state's write lock. A prototype for a national load measured 0.3 s at 20 million accounts and 1.6 s at 100 million. Nodes that started together reach that point in the same block, so a whole network stalls. The target was 50 ms at 200 million.

## Options

| Option | Verdict |
|---|---|
| Rebuild on all threads | The prototype took 0.9 s at 100 million. Still proportional to the state. |
| Rebuild in the background, then swap | Not built. The ledger would need a thread, a list of accounts that arrive meanwhile, and a fallback for a rebuild that is late. Both tables exist at once. |
| Two tables, and move some entries with each block | Not built. Each look-up of an absent key probes both, and both exist at once. |
| 256 shards of equal size | They fill at the same rate, so all grow within a few blocks. |
| 256 shards, each with its own series of capacities | Chosen. A capacity grows by half, and the first capacities span that ratio. Growth by 1% thus rebuilds about 6 shards, whatever size the node started with. |

The index of records uses the same type. The change stamps also left the state's lock, since their first writes fault in two bytes for each account.

## Result

`cargo bench -p slotfin-ledger --bench large_state -- 160000000 0` grows 160 million accounts to 208 million, by 32,768 in each of 1,465 blocks. Three alternating runs on 8 cores of a quiet AMD EPYC, with the run of [lanes](transactions.md#speed) on other cores:

| | One table (7eae8db) | Shards |
|---|--:|--:|
| Longest wait of a reader, ms | 3,320; 2,010; 2,001 | 18.3; 16.6; 18.4 |
| Longest finalization, ms | 3,337; 2,037; 2,022 | 47.4; 48.0; 41.0 |
| Median finalization, ms | 20.6; 19.9; 20.1 | 19.6; 19.3; 18.7 |
| Peak memory, GiB | 13.5 | 11.4 |

The stamps were not measured apart. They cannot have gained much: the median wait fell only from 2.7 ms to 2.4.

**Open.** A state difference indexes all its new accounts under the lock. The node serves no balances during such a sync.

**Test.** `growth_by_a_hundredth_rebuilds_few_shards_and_loses_no_position` fails if all shards have one series.
