# A low block limit throttled congested links

**Found by** black-box seed 362151641: 259 valid payments were never accepted on 50 Mbit/s uplinks, with blocks far below their lowered limit of 25,472.

**Cause.** At least in part, the smallest send window was a 512th of the block limit: 49 payments in each round trip. In a pool test with a rising delay, a limit of 25,000 left 9,930 of 16,000 payments unacknowledged, and the default limit none.

**Fix.** The smallest window follows the default limit, up to a quarter of the actual one. Three more sizes had the same mistake, and follow the default now. Repair was an eighth of the limit. A backup's block was cut to an eighth: 119 of 1,000 payments. And late finality, whatever its cause, lowered the limit after any block of a quarter of it. Signature groups, and the block that must end a stall, still follow the actual limit. The seed needs 16 nodes at full load and was not run again, so it may still fail.

**Cost.** Under a low limit, a congested link queues as much as under the default, and forks may use as much memory.

**Test.** `a_low_block_limit_does_not_throttle_congested_links`, and `low_limits.rs` in the pool.
