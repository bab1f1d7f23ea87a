# The archive alert fired only after a node's first pruning

**Found by** a tester (a model), on real processes with `retained_blocks` below 21,600.

**Cause.** No metric had the retention, so the rule inferred it from `slotfin_first_retained_height`, which is 0 until the first pruning.

**Fix.** The rule compares the archives' lag with the new `slotfin_retained_blocks`. The node also [keeps unarchived blocks](pruning-waits-for-archives.md).

**Cost.** For a node of 0.2.0, the new rule fires only at a lag of a day.

**Test.** The instance `c` of the archives' case in `tests/alerts/cases.yml`.
