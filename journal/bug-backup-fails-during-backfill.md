# `backup` failed on an intact node that backfills, or beside a stray file

**Found by** the review of open leads (a model): 23 of 441 backups with 50 ms fsyncs. The stray file was seen once.

**Cause.** The copy looks for each block under its staged name first, by the root that its child names. It carried that root across a gap, and so copied a block that was staged for backfill to the height below the gap. Separately, every name in a subdirectory was taken for a record or a segment.

**Fix.** A staged block must have the height that is being copied. Copies and `verify-data` list only names that storage gives.

**Cost.** None.

**Tests.** `backup::a_block_that_is_staged_for_backfill_is_not_copied_to_the_height_below_its_gap` and `backup::a_stray_file_in_any_directory_fails_no_copy` in `slotfin-storage`.
