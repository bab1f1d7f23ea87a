# A torn proof failed `verify-data` for good

**Found by** the storage and field reviews (models), after power losses on ext4.

**Cause.** A block's proof is appended without an fsync. Reads skipped a torn one, and nothing removed it.

**Fix.** A start discards corrupt proofs of the last 64 blocks, which covers the kernel's write-back delay. Any other read of a corrupt proof, also the scrub's, queues its removal. Reporting it as a mere warning was rejected, because a flipped bit looks the same.

**Cost.** A start opens 64 more files.

**Test.** `repair::a_torn_proof_is_discarded_at_the_start_or_after_its_first_read` in `slotfin-storage`.
