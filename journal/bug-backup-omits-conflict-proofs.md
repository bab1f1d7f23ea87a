# `backup` omitted `conflict.json`

**Found by** the operator review (a model). A node that had exited with 4 started again from its restored backup, and both proofs were gone.

**Cause.** The copy lists what it takes, and the file was not in the list.

**Fix.** It is copied, and is in the manifest.

**Cost.** None.

**Test.** `backup::a_copy_keeps_the_proofs_of_a_conflict` in `slotfin-storage`.
