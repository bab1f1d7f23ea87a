# Batch repair delayed the block that the quorum waited for

**Found by.** A model that ran a regression scenario with other seeds.

**How it showed.** `slow-uplinks-one-holder-2.toml` failed 14 of 30 seeds, with lag 8 or 9.

**Cause.** After its sync, the needed node requested 16 MB of pending batches beside the justified block, from one holder at 20 Mbit/s. That block took 9.8 s instead of 4.2.

**Fix.** While finality has stalled and a block is being fetched, the node requests no batches: 0 of 30 fail. Pausing only for a justified block left 13 of 30, because the next proposal's body then waited instead.

**Cost.** In a stall, a node may fetch a whole body instead of its missing batches.

**Test.** `a_needed_node_fetches_the_justified_block_before_pending_batches`.
