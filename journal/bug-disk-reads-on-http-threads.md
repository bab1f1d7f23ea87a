# Stalled disk reads blocked every HTTP thread

**Found by:** a tester of leads (a model).

**Symptom:** With reads of 20 s, eight status requests left `/health/live` and submissions unanswered.

**Cause:** The status of a recent payment, and the receipt of a new block, were read on the worker, on the
assumption of a warm page cache.

**Fix:** A worker answers only for an id that the ledger's state shows to be undecided. Other look-ups use
blocking threads, 16 ids at a time, and so do all receipts.

**Cost:** A change of threads for each receipt and each terminal status outside a wait. The receipt rates of
`docs/performance.md` were measured before this, and are probably lower now.

**Test:** `blocked_files::a_stalled_read_of_a_recent_payment_blocks_no_other_request`;
`slow_disk::a_stalled_read_of_a_new_receipt_blocks_no_other_request`.
