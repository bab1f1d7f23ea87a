# Files below a gap were not adopted when they returned

**Found by** the operator review (a model), as a regression of the [linkage of block files](bug-foreign-block-file.md). It needs a gap whose headers an earlier release pruned on all nodes.

**Symptom.** Files that were absent for one start answered 503 for good. The loss of the highest file hid all blocks below it.

**Cause.** Each start merged absent files into the gap, and adoption began only at a gap's upper end. The header of the highest block below a gap had no record.

**Fix.** A start records that header, and leaves the heights below a known root alone.

**Undone attempt.** Adoption also began at each former tip in a missing range that had a stored block below it. A tester (a model) made a real node serve reversed blocks with that: after a [sync without headers](bug-headers-lost-with-replaced-disks.md), a backfill that was in flight stored one low block.

**The remaining case.** A missing file directly below the gap joined the gap when a read or the scrub noticed it. That state equalled the one after a sync without headers, whose old blocks may be reversed, so the file stayed unserved until a peer had the headers. The difference is now stored: `served-parents` lists the former tips that were served below their gap, and adoption also begins at those. A sync without headers first empties the list. A directory of an earlier release that is already in that state cannot be told apart, and still needs the headers.

**Cost.** Three fsyncs for each state sync that leaves a gap above a stored block.

**Tests.** In `repair` of `slotfin-storage`: `files_that_return_below_a_gap_are_served_if_no_read_missed_them`, `the_blocks_below_a_gap_do_not_need_the_file_of_the_highest`, `a_late_backfill_does_not_link_the_blocks_below_a_sync_without_headers`, `files_that_return_below_a_gap_are_served_after_a_read_missed_them` and `a_sync_without_headers_ends_the_service_of_the_blocks_below_an_earlier_gap`.
