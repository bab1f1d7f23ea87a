# The block limit under overload

**Rule.** Admit only what measured capacity finalizes by the deadline. When capacity falls, reduce admission first, and blocks only as far as the grants allow. An outage is no measurement.

The figures are from the simulator, on a prototype over 353a9c9. None of these changes has shown a gain on real processes.

## The simulator overcharged large blocks

At 400,000 tx/s with a block limit of 1,048,576, most acknowledged payments were overdue. The cause was the cost model. Its threshold of 8,192 payments, above which a payment costs 0.3 µs instead of 1.5, was applied to the sampled count, so it was never reached. A proposer also paid twice for its block, and storage jobs were not scaled at all. The model lowered a payment thread's priority above a fifth of a core, where a node does so above half. All four are corrected.

## The limit follows the measured execution

A node that really is that slow fails too. The limit started at the maximum and allowed 1,600 ms, but backups propose after 300 ms, and every node executes their blocks as well. The limit is now at most what the node executes in 300 ms, extrapolated from blocks of at least 32,768 payments, and starts at 262,144.

| Three seeds | Overdue | p99 after the acknowledgement, s | Thousand tx/s |
|---|--:|--:|--:|
| 353a9c9 | 55 to 70% | 41 to 53 | 54 to 64 |
| Corrected costs | 0 | 7.5 | 180 |
| Corrected, but 1.5 µs for each payment | 14 to 40% | 26 to 31 | 57 to 75 |
| The same with the measured limit | 0 | 9.1 to 9.2 | 41 to 45 |

It costs a part of a sudden load above about 100,000 tx/s, until the first measurement.

## Blocks do not shrink below the granted backlog

A slow write lowered the limit for admission and for blocks alike, so payments that were granted under the old limit took over 5 slots. A proposer's limit is now at least the size that includes every granted payment within four blocks, up to the size that its grant assumed. Late blocks and stalls still divide that size, because finality ranks higher: if capacity falls below a quarter of the backlog in a slot, no rule keeps both.

## An outage does not count as overload

Any stall after a large proposal cut the next block to an eighth, and a block that was finalized late lowered the limit. Both are now ignored if the node lost its quorum since that proposal. The first block after a partition under 90,000 tx/s grew from 82 to 656 simulated payments. A block that is built 900 ms late is still halved three times.

**Test.** `crates/mempool/tests/it/stalls.rs`, `a_limit_above_the_default_needs_a_measured_execution`, `the_cost_of_a_block_does_not_depend_on_payment_scale`, `the_largest_block_limit_leaves_no_payment_overdue`.

## One block takes the backlog

On 16 real machines in overload, blocks varied between 350,000 and 1,014,000 payments, and up to 99% of a slot's acknowledged payments missed the next block. Admission let one and a half limits wait, and a proposer took one. Now a proposer takes up to one and a half times its executable count (*larger blocks*), and admission lets at most one maximal block wait (*smaller backlog*).

| Simulated, 8 cores, 300,000 tx/s on 16 nodes | p99 after the acknowledgement, s | Mean thousand tx/s |
|---|--:|--:|
| Neither, two seeds | 7.6, 8.4 | 186, 170 |
| Larger blocks | 7.2 | 193 |
| Smaller backlog | 6.4 | 181 |
| Both, two seeds | 6.0, 6.0 | 188, 188 |

With 4 cores and `capacity-150000.toml`, the p99 fell from 9.3 and 10.0 s to 8.7 and 8.9 s, at 134,000 and 136,000 tx/s instead of 139,000 and 132,000. With one core and the default limit it rose from 8.8 to 9.9 s (one seed).

The smaller backlog does not apply at the default size, where an overload still has a p99 of about 8.2 s. A flood fills 15/16 of a block, and the other senders need room above that. Within one block, that room would be taken from busy honest senders at 50,000 tx/s.

**Test.** `the_largest_block_limit_leaves_no_payment_overdue`: 7.8 s before, 5.8 s now.

## The rule in full

`max_block_payments` is a validity rule. Each node also adapts its own limit. It falls by a quarter to a
half after a block that the node needed over 1,600 ms to execute and save, or a large one that lost its
slot or was finalized late. Otherwise it grows, and faster while more than a block of payments waits.
It is at most what the node executes in 300 ms, by the fastest of its last three blocks of 32,768 payments or more, and 262,144 before the first.
A proposer exceeds that execution by half to take the backlog. A block that was late for a lost quorum does not count. A falling limit reduces admission at once, but blocks only as far as
every granted payment still fits the four blocks after its grant.
A large block has at least 65,536 payments. A block that is built late in its slot is smaller, if it is large for the time that is left.
If disks or links become too slow for those blocks, finality goes first, and acknowledged payments can take over 5 slots.
Admission counts the backlog in blocks of this limit, or of the size of recent blocks that left payments waiting.
