# One failed read marked an intact block as lost for good

**Found by** the storage review (a model). The only validator's block file was absent for one request. It then answered 503 for ever, and was not ready after a restart.

**Cause.** A failed read adds a missing range, the next commit saves it, and only a download from a peer removed it. Copying the block from a backup did not help either.

**Fix.** At the start and with each new block, the writer opens the file of each missing range's last block. It adopts the file if its root is the range's and its payments match the header, rebuilds its index and continues downwards.

**Cost.** One failed open for each missing range and block. A running node adopts 16 blocks or 100,000 payments a slot, and a start 256 times that.

**Test.** `repair::files_that_return_after_a_failed_read_are_served_without_a_peer` in `slotfin-storage`.
