# A node could not rejoin after its pruning peers had replaced their disks (partly open)

**Found by** a tester (a model) of the [fix that links a state to the node's tip](bug-state-sync-joins-conflicting-chain.md), as a regression.

**Cause.** A node kept only the headers of blocks that it had stored. After each pruning node had started once from an empty disk, nobody had the headers above an old backup's tip.

**Fix.** A node fetches every missing header below its retained blocks, and shows that as a backfill, so `slotfin status` exits with 0 only afterwards. A range that no peer serves is tried again every 8 slots, and no longer counts as progress.

**What stays open.** Headers that an earlier release pruned on every node exist nowhere, and nothing else commits to them, so a node below them cannot tell its own chain from a conflicting one. It waits, and its diagnosis says to move its data away. Doing that automatically was considered and rejected: peers' refusals would then make a node drop finalized blocks that may be the only evidence of a fork.

**Cost.** A new pruning node downloads about 1 GB of headers for each year of the chain, and each start reads them in the background.

**Tests.** `backfill::a_node_returns_after_its_pruning_peers_have_replaced_their_disks_in_turn`, and the expected failure `ancestry::known_issue_a_node_cannot_rejoin_if_no_peer_has_the_headers_above_its_tip`, in `slotfin-chain`.
