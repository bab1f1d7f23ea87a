# Valid receipts of 6266c6c with an oversized proof no longer verified

**Found by** the second safety review (a model). The advice was to fetch them again, which a pruned node cannot serve.

**Cause.** Both verifiers enforce size limits that 6266c6c lacked, and a faulty member could exceed them.

**Fix.** `slotfin receipt shrink` migrates such a receipt offline, with the function that nodes apply to their stored proofs. Merging pieces needs no secret key. It writes the result only if that verifies.

**Rejected by reasoning, not built.** Lifting the verifiers' limits: they bound the work that a lying node can cause a merchant.

**Cost.** One command for each such receipt. A merge takes the modelled proving time.

**Tests.** `receipts::shrinking_makes_exactly_the_oversized_receipts_verify` and `receipts::shrinking_also_migrates_the_finality_proof_of_the_payment` in the `stored_epochs` suite.
