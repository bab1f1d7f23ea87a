# Followers stayed stale for minutes after a short outage of their upstream

**Found by.** A tester (a model). Twelve followers kept up with 9,000 tx/s. 72 s after their upstream's pause of 30 s, none had finalized another block.

**Cause.** There were two.

1. States shared the 50 Mbit/s of history with backfills, while the 200 Mbit/s of recent blocks were idle. The twelve need 40 Mbit/s of states merely to hold their distance.
2. The upstream had itself returned by a state, and then did not know which balances had changed. It sent each follower all 2 million: 25 MB instead of 11.

**Fix.** Requests have three classes. Those that catch up have their own queue, share the rate of history, and also take what recent blocks leave of theirs. The sum
of both rates is unchanged, and a configured `max_history_mbit_s` stays a limit. A node that applies a state now stamps the balances and records that differ from its
previous one. That is exact for every base up to its old tip. A base within the skipped blocks still gets all balances, because one may have changed and changed back.

Seconds from the end of the pause until the last follower is current. The target is 20. Each figure is one run of a development build, with 4 nodes, the followers and the load on 4 cores that the first run kept over 90% busy.

| | 12 followers, 9,000 tx/s | 20 followers, 3,000 tx/s |
|---|--:|--:|
| Before (the tester's runs, of a release build) | over 72 | over 70, with the followers paused instead |
| With the rates | 22.9 | not run |
| And the stamps | 18.4, 17.9, 15.0, 18.5 | 11.4, 9.4 |

The tester suggested preferring a pinned state. That was built, and is in the second row: followers that had just applied height 18 then got the pinned 19
instead of 20, and needed a further round. It was removed with the third row, so that row shows both changes.

**Cost.** Applying a state compares all balances once. This was not measured at 200 million wallets.

**Test.** `followers_that_catch_up_get_the_idle_rate_of_recent_blocks_unless_history_has_a_limit` and
`a_node_that_has_skipped_blocks_sends_only_the_changes_to_one_that_was_not_ahead_of_it`.
