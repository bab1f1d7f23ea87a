# A removed node showed `may_stop` with the only files of unlinked blocks

**Found by** the operator review (a model), which applied the runbook's step for a lost header to a node that had [rejoined without headers](bug-headers-lost-with-replaced-disks.md).

**Cause.** The node derived its unlinked blocks from `gap-parents`, which that step deletes.

**Fix.** It lists the block files in its missing ranges, as a backup does. The runbook says that the step does not help such a node.

**Cost.** A removed node lists those directories once in each slot. If no member has a block whose corrupt file lies below another missing block, it never shows `may_stop`.

**Test.** `ancestry::a_removed_node_has_not_handed_over_blocks_that_no_header_links` in `slotfin-chain`, without `gap-parents`.
