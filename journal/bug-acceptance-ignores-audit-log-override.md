# `accept-checkpoint` ignored `SLOTFIN_AUDIT_LOG`

**Found by** the second operator review (a model), by reading. If only the variable or the flag named the audit log, the node's next start found the rollback in it and set `data_loss` again, so the accepted checkpoint had no effect.

**Cause.** The offline commands took every override of `slotfin node` for the node's files, except this one.

**Fix.** They take it too.

**Cost.** None.

**Test.** `recovery::an_acceptance_covers_the_audit_log_that_an_override_names` in the `node_process` suite.
