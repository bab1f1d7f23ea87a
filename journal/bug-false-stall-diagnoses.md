# Diagnoses blamed peers or the network without a cause

**Found by.** A large-state benchmark and a tester (models).

| Message | Cause | Fix | Test |
|---|---|---|---|
| "No connected peer serves the missing blocks", during the 95 s of key tables at 200 million wallets | Any backfill without progress for 4 slots counted, also one that waited for its own disk. | The chain must also report that a pass over all peers has failed, as for a sync. | `a_backfill_is_stalled_only_while_no_upstream_serves_it`, of the chain's report |
| "The network or the upstreams have stalled", from a follower that had just started | It had no case for the wait for its first checkpoint. | It names that wait until it is stale. | `a_follower_that_has_just_started_reports_a_stall_only_once_it_is_stale` |
| The same, in the last step of a follower's catch-up | A sync of up to two blocks is hidden from the status. | With a proof above its tip, it is `catching_up`. | `a_stale_follower_that_is_importing_a_proven_block_does_not_blame_its_upstreams` |

A further report, `signing_blocker: stalled` on intact nodes in a `data_loss` halt, was of a commit without fa4182dd. It no longer shows on four processes, with one down and one wiped.

**Cost.** None.
