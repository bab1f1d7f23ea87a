# `SlotfinMemoryHigh` could not fire on a machine of the recommended size

**Found by** the review of the promises (a model). The manual recommends 1 GiB, and the alert fired above 4 GiB.

**Fix.** A node reports its limit as `slotfin_memory_limit_bytes`, and the alert fires at 90% of it.

**Cost.** Operators install the new rules.

**Test.** `tests/alerts`.
