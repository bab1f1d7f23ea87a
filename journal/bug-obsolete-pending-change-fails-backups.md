# A corrupt, obsolete `pending.change` failed every backup

**Found by** the review of open leads (a model).

**Cause.** The node ignored the file and never replaced it, while `backup` copied and verified it.

**Fix.** A start removes the file if it is corrupt or of an earlier epoch. Peers announce a change that is still pending.

**Cost.** None.

**Tests.** `stored_epochs::a_start_removes_a_corrupt_or_obsolete_pending_change` in `slotfin-chain`.
