# A node with a stalled disk kept every new block in memory

**Found by** a tester (a model). With 2 million wallets at 9,000 tx/s, a node whose fsyncs hung gained 25 MiB in each slot, and had 1,458 MiB after 180 s.

**Cause.** The finalized state moves only after the fsync. Meanwhile the node executed each proposal, and the cap on forks exempts the ancestors of the head. Only the sync had a guard.

**Fix.** One rule covers proposals, fetches and the sync: while a finalization is being written, a tree of at least 6 blocks and 131,072 payments does not grow. The node syncs afterwards.

The first version guarded only proposals and fetches, by depth alone. The test still saw 28 of 30 blocks imported, because the sync took over. The sync's own limit, 524,288 payments, is about
360 MiB beside a download window of 200, which leaves no slack in 1 GiB. The condition on payments lets a sync still write many small blocks together.

In the case that showed it, the node now peaks at 709 MiB and falls to 540 once it waits with a downloaded state; its peers take 360. With a stall of ten minutes, one run of 31f36bac had the same peak,
and the node was current 2 s after its disk returned. These are resident sizes, without a memory limit.

**Cost.** A node that is six blocks behind its disk does not vote until the write ends. Blocks without payments are still unbounded, at about a kilobyte each.

**Test.** `a_node_with_a_stalled_disk_imports_a_bounded_number_of_blocks_and_catches_up`.
