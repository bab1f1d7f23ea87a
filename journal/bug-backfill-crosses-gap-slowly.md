# Backfill crossed unavailable blocks slowly

**Found by** the operator review (a model). With 5,650 heights lost on all nodes, the blocks below them reached another node after about 10 minutes.

**Cause.** Peers do not say which ranges they hold. Backfill asks for 16 blocks, and skips them after a second of refusals.

**Rejected.** Skipping without that pause would make each node repeat its requests for a permanent gap at full speed, for ever. Skipping blocks without asking would miss available ones between them. We concluded that a fix needed a message with a peer's stored ranges, which was wrong.

**Fix.** The pause protects against repetition, so only repetitions need it. A block directly below the lowest one that any pass has skipped is skipped as soon as the peers have refused it. Each height gets that once in a process. The test crosses 1,000 heights within 8 slots, and then sends 1,522 packets in 10 s, against 1,604 without the fix.

**Related.** The runbook told the operator to restore an old backup on one node in order to fill a gap. On the only unpruned node, that removed the newer blocks from the network. It now says to give those blocks a second holder first, and to keep the old directory. Copying the backup's block files instead was tried, and failed in five cases that a restore handles: corrupt files, files of another owner, a node that has pruned, the proof of the backup's last block, and a backup that ends below a long gap.

**Test.** `backfill::backfill_crosses_a_long_unavailable_gap_quickly_and_then_retries_it_slowly` in `slotfin-chain`.
