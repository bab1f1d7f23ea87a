# A node could not rejoin if no peer had the headers above its tip (partly open)

**Found by** a tester (a model) of the [fix that links a state to the node's tip](bug-state-sync-joins-conflicting-chain.md), as a regression. In an upgraded, pruned network, an old backup and a member that had been down stayed in `history_unavailable`. A cluster test showed the same after each peer had replaced its disk. The tester also found that a corrupt header of a pruned block failed `verify-data` for good.

**Cause.** Earlier releases pruned headers, and a node kept only the headers of blocks that it had stored.

**Fix.**

- A node fetches every missing or corrupt header below its retained blocks, and shows that as a backfill, so `slotfin status` exits with 0 only afterwards. A range that no peer serves is tried again every 8 slots, and is no longer shown.
- Headers that every node has pruned exist nowhere, and nothing else links two blocks. Once a quorum has answered for 2 slots that it lacks them, a node whose `retained_blocks` gives up all of its blocks at the target continues like an empty one. The commit that moves its tip also prunes those blocks, so it never serves them beside the other chain. It keeps its old tip's header, and exits with 4 if headers that arrive later contradict it. Inside the fault model there is only one chain.
- A new snapshot removes one below a gap that the node will prune. Before, the node waited a whole snapshot interval for blocks that no peer had.

**First attempt.** Waiting, with a diagnosis that says to empty the directory. An operator knows no more than the node does, so that cost availability and gained nothing.

**A node that keeps its blocks** at first still waited: it would have to serve blocks that may be reversed, or drop what may be the only copy. It now does neither. It continues, and the same commit marks its old blocks as missing, so they answer 503 and their files stay. When a peer serves the headers, [backfill](bug-gap-blocks-lower-repairs.md) follows them down, and adopts the files or exits with 4. Until then `slotfin status` exits with 1. Backups at first omitted those blocks; they now copy every file in a missing range, and list its checksum in the manifest (`a_backup_holds_the_blocks_below_an_unlinked_gap`). The review of that fix (a model) found that a removed node with such files showed `may_stop`; it now asks the members for them too (`a_removed_node_has_not_handed_over_blocks_that_no_header_links`). A tester (a model) found that such a conflict lacked the local proof, because the old tip was marked as missing first. The proof is now written before that, and read from the file. Another found that block files copied into the gap were adopted without the comparison with the old tip; the lowest now stays missing (`copied_files_do_not_link_a_gap_to_a_conflicting_former_tip`).

**Cost.** A new pruning node downloads about 1 GB of headers for each year of the chain, and each start reads them in the background. A conflict whose headers no peer has is not detected ([a limit](limits-of-restores.md)). No fix exists: with and without the fork, the node receives the same messages, and its tip is a valid finalized block.

**Tests.** `ancestry::a_pruning_node_gives_up_its_old_blocks_if_a_quorum_lacks_the_headers_above_them`, `backfill::a_node_returns_after_its_pruning_peers_have_replaced_their_disks_in_turn`, `backfill::a_start_repairs_corrupt_headers_of_pruned_blocks`, `backfill::an_old_snapshot_does_not_make_a_pruning_node_wait_for_pruned_blocks`, and `ancestry::an_unpruned_node_rejoins_without_the_headers_above_its_tip_and_serves_its_blocks_once_linked`, in `slotfin-chain`.
