# Files below a gap were not adopted when they returned (partly open)

**Found by** the operator review (a model), as a regression of the [linkage of block files](bug-foreign-block-file.md). It needs a gap whose headers an earlier release pruned on all nodes.

**Symptom.** Files that were absent for one start answered 503 for good. The loss of the highest file hid all blocks below it.

**Cause.** Each start merged absent files into the gap, and adoption began only at a gap's upper end. The header of the highest block below a gap had no record.

**Fix.** A start records that header, and leaves the heights below a known root alone. Adoption also begins at each former tip inside a missing range that has a stored block below it.

**Open.** If reads have marked every block below the gap as missing, the state equals that of a [sync without headers](bug-headers-lost-with-replaced-disks.md), whose old blocks may be reversed. Returned files then stay unserved until a peer has the headers. Backups include them. A fix needs the difference in the stored format.

**Cost.** None.

**Tests.** `repair::files_that_return_below_a_gap_are_adopted`, `repair::the_blocks_below_a_gap_do_not_need_the_file_of_the_highest` and `repair::known_issue_files_below_a_gap_are_not_adopted_once_all_were_missing` in `slotfin-storage`.
