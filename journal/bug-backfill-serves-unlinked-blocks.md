# Backfill served the blocks below a sync without headers

**Found by.** A tester (a model), in 4 of 4 runs on processes. A follower continued behind a relay that lacked the headers above its tip.
Within a second it served its old blocks and their payments again, although no header linked them. If a recovery had reversed them, that answer would be wrong.

**Cause.** The old blocks are a missing range, with the former tip's root, for the milliseconds until the commit merges it with the gap.
Backfill started on that range. The store accepts any missing block that the header record of its child names, and the old blocks had such records.
One accepted block splits the range, and backfill then fills all below it. Members share this code.

**Fix.** The store accepts no block at or below an unserved former tip until the header above that tip is saved (`is_below_unlinked_gap`).
Backfill forgets a remainder there, which it would otherwise download without end.
Publishing the range only with the commit was not enough, because the backfill of an earlier gap can be under way.

**Cost.** One header read for each such block, or for each step of a backfill with such a remainder.

**Test.** `a_late_backfill_does_not_link_the_blocks_below_a_sync_without_headers`, which had required that the store accepts such a block.
The remainder has no test.
