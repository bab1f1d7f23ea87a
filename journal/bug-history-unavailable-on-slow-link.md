# `history_unavailable` could name a slow link or a restarted download

**Found by** the deployment review (a model).

**Cause.** The diagnosis saw only that the remaining work had reached no new minimum for 4 slots.

**Fix.** It also requires that, in the last 2 slots, every peer has failed to serve what the sync needs next, and that no local replay is running.

**Cost.** None.

**Tests.** `sync_delays::a_sync_is_stalled_only_while_no_peer_serves_it` in `slotfin-chain`. `monitoring::a_node_reports_that_no_peer_has_its_missing_blocks` still sees the true case on a process.
