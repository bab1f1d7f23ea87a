# Followers stalled until their upstream had backfilled its gap

**Found by.** A tester's history checker (a model). After a relay follower had been down for 90 s under load, the follower behind it stayed stale for 33 slots.

**Cause.** A state is applied only once headers link it to the tip. The relay had skipped those blocks by a state, and stored each header only with its body, newest first.

**Fix.** The backfill of headers, which served only pruned heights, now also fetches each gap ahead of its bodies, on nodes and followers alike.
Saving the headers that the sync had verified was not enough: a wiped relay verifies only the last run, and a restart removes records above the tip.

At first both backfills requested the top of the gap. A peer queues one request for headers from each node, so it refused the other, and 15 nodes took
6.1 s instead of under 6 to get a sole holder's blocks. Now one answer serves both.

**Cost.** Beyond its first 256, the headers of a gap are fetched twice, and again after each restart while the gap is open.

**Test.** `a_relay_serves_the_headers_of_its_gap_before_it_has_the_blocks`.
