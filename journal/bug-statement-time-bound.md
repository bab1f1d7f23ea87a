# A statement with a time bound omitted payments during a backfill

**Found by.** The API, history and storage reviews (models).

**Symptom.** `from_time_ms` at a backfilling node gave 200 with 14 of 24 payments and no cursor.

**Cause.** The binary search counts a missing block as earlier. The read that was to confirm this guess
discarded its result, so a block that had just arrived confirmed a wrong one.

**Fix.** The guess must be confirmed, or the answer is 503.

**Cost.** One more retry in that race.

**Test.** `a_block_that_is_backfilled_during_the_search_does_not_move_a_time_bound`. A first version over
HTTP failed without the fix, but raced with the server's own block reads; it became a unit test.
