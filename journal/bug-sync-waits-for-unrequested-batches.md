# A sync waited over a slot for batches that it did not request

**Found by** a developer (a model), in the log of a node with one core at 120,000 tx/s. On 16 machines at 100,000 tx/s, a node that was late once validated each block 6 to 7 s into its slot, for 26 slots, and set the network's p99.

**Cause.** A sync suspends the requests for batches, but leaves a block to its pending proposal until `body_fallback_ms` has passed. From 350,000 payments on, that is longer than a slot. So the next proposal arrived during the sync, could not request the few batches that it lacked, and waited as long.

**Fix.** A block with a certificate waits for at most 1 s without progress. It is the first rule of [lagging nodes](lagging-nodes.md).

**Cost.** On a congested link, a body of over 50,000 payments may be downloaded although its last batches are on their way.

**Test.** `a_node_that_lacks_one_batch_of_a_large_finalized_block_downloads_it_within_the_slot`. The run on 16 machines has not been repeated for this entry.
