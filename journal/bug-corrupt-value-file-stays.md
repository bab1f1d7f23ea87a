# A corrupt copy of a rarely saved value failed `verify-data` after every restart

**Found by** the review of the storage fixes (a model), in `gap-parents.0`. The evidence, reputation and rollback files had the same fault.

**Cause.** Only the next save overwrote a corrupt copy.

**Fix.** Opening a double buffer empties a corrupt copy. The watermarks, the lock and the commit record keep theirs, which shows data loss, and they are saved in every slot.

**Cost.** None.

**Test.** `repair::a_start_discards_the_corrupt_copy_of_a_rarely_saved_value` in `slotfin-storage`.
