# An archive that had only its index, or started late, counted as complete

**Found by** a tester (a model), on real processes: both alerts stayed silent while `receipt fetch --archive` failed.

**Cause.** The monitor read only `archive.json`, and ignored `first_height`.

**Fix.** `slotfin_archive_height` is the height up to which the tables of archived files list every block that the node holds. Each refresh
also reads the newest table and handover of each archive, so a broken second copy is reported. [Pruning waits](pruning-waits-for-archives.md) for the blocks.

**Cost.** One request for each file at a start, and two for each refresh.

**Test.** `an_archive_counts_only_up_to_its_first_absent_or_foreign_file`, and `an_archive_that_starts_late_counts_only_above_blocks_that_are_absent_or_in_another`.
