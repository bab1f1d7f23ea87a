# A lost block took the receipts of intact blocks below it

**Found by** the operator review (a model). One block was lost on all nodes, and each node then replaced its disk. Three intact blocks below it had no receipt anywhere.

**Cause.** A synced node keeps only some proofs, so a receipt has the headers up to the next one. That path ended at a missing block, although its header had a record.

**Fix.** The path takes the records of up to 64 missing blocks, and checks each parent link. Blocks below a longer gap still need a proof below it.

**Cost.** None.

**Test.** `repair::the_path_to_a_proof_crosses_a_lost_block_by_its_header` in `slotfin-storage`.
