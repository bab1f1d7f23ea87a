# The scrub skipped payment indexes and proofs

**Found by** the dependency audit (a model), by reading.

**Cause.** It read only the block's own record.

**Fix.** It verifies every record of the file, and queues the local repair of an index or a proof. Snapshots are not scrubbed: a running node replaces both within two snapshot intervals, long before a cycle ends.

**Cost.** 9% more bytes for each scrubbed block.

**Test.** `repair::a_scrub_finds_damage_in_any_record_of_a_block_file` in `slotfin-storage`.
