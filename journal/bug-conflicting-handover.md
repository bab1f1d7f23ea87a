# A handover of a conflicting chain halted the network without exit code 4

**Found by** the operator and epochs reviews (models). After a disaster recovery, one node started with its old `checkpoint_file`. All entered epoch 1 and stalled, and only deleting `epochs/` everywhere helped.

**Cause.** A handover was saved and entered without a comparison with the finalized chain, and its lower round was dropped unchecked. A trusted checkpoint was compared only with handover files.

**Fix.** Each handover is compared with the finalized chain at the start, before its epoch is entered, and during finalization, sync and backfill. It conflicts if the chain has another block at its height, a higher tip of its epoch, or a lower tip with a later round. A conflicting `checkpoint_file` refuses the start. Otherwise the node exits with 4 and records the handover as rejected. Every such exit deletes the handovers above the tip, which equals a lost message: a node signs in an epoch only after it has finalized the anchor.

**Rejected by reasoning, not built.** Deleting without a rejection: any former member sends it again. Saving only linked handovers: sessions need the new identities first. Exiting on any proof of an earlier epoch: retired keys could stop nodes.

**Cost.** Nodes of the abandoned chain stay `recovering` until their directories are emptied.

**Tests.** `ancestry::stops_on_a_conflicting_handover_without_entering_its_epoch` in `slotfin-chain`, and `epochs::a_conflict_leaves_only_the_handovers_of_the_finalized_chain` in `slotfin-storage`.
