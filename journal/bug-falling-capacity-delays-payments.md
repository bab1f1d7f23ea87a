# Open: acknowledged payments are late when capacity falls

**Found by** a run whose uplinks fell from 30 to 10 Mbit/s: 2,649 of 180,000 took over 5 slots.

**Cause.** The backlog was acknowledged under a capacity that no longer existed.

**Open.** Grants remove two parts of it: stale limits, and uploads that were still owed to the quorum at the acknowledgement. No general fix exists. A disk or a link can slow down by any factor after any acknowledgement, and the blocks that would keep the deadline would then stall finality, which ranks higher.

| Simulation | Overdue before | Now |
|---|--:|---|
| `--random --seed 101669` | some | 0 |
| `--random --changes --seed 105282` | 4 | 0, but a clock lag of 4 for 1.2 s |
| `fleet/capacity-150000.toml`, twice what simulated nodes carry | 906 | 924; both also exceed the lag |

Blocks now [keep the size that their grants assumed](block-limit-under-overload.md), which leaves only the case in which such blocks fail.

The largest real cause was a crash that made a slow member needed, which [is fixed](overload-on-uneven-machines.md). Above 393,216 payments a block, admission now also lets [only one block wait](block-limit-under-overload.md#one-block-takes-the-backlog). With the first of these alone, no payment was overdue in `fleet/capacity-150000.toml`, nor in seven simulations of 120,000 tx/s in which all uplinks fell from 1,000 to between 10 and 30 Mbit/s, or all provers slowed by 3 or 6 times. The open case shows only in the test below, where a block above a fixed size always fails and no backup proposes.

**Fix to try.** After such a failure, shrink blocks only as far as the deadlines allow before shrinking them further. That helps only while the remaining capacity still holds the backlog.

**Tests.** `a_falling_block_limit_does_not_delay_an_acknowledged_backlog` for the fixed case, and `known_issue_acknowledged_payments_are_late_after_the_capacity_halves` for the open one, both in `slotfin-mempool`.
