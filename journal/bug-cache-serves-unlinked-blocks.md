# Caches served the blocks below a sync without headers

**Found by** a tester (a model), in the [review of followers](review-followers.md). After such a sync the store withholds the old blocks, because a recovery may have reversed them. `/v1/blocks` still served those that it had read before.

**Cause.** Two caches assumed that a finalized block stays served: the API's 16 blocks, and the chain view's recent blocks, which the review had not seen.

**Fix.** The view counts the syncs that move the tip past blocks, and drops its recent blocks with each. That count is part of the key of the API's cache, so a load that began before the sync cannot return into it.
Asking the store at each hit was rejected: it would also withhold a block in memory whose file has only become unreadable. The cache of Merkle trees reads the store first, and was right.

**Cost.** One read lock for each block request. After any state sync, the cached blocks are read again.

**Tests.** `a_sync_without_headers_drops_the_blocks_in_memory` and `a_cached_block_is_not_served_after_a_sync_has_left_it_unlinked`.
