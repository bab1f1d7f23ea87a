# Two concurrent payrolls with an equal row shared one payment

**Found by.** The author of [the payroll rule](bug-payroll-paid-twice-or-skipped.md) (a model), as its
regression.

**Symptom.** Two different files from two state directories both exited with 0, and 570 of 1,070 was
paid.

**Cause.** The rule gives equal rows one id on purpose, and the chain did not show which command had made
the payment.

**Fix.** An id excludes the signature, and an Ed25519 nonce may include randomness. Each command now
makes its own signature, and reads the finalized one before it succeeds. A payment with another signature
counts like one that the log lacks, so the loser gets the refusal that it would have got by starting
later. The first version trusted the status of a payment above the debits that it had read; the stricter
model found that at seed 4. An on-chain lock was not tried, since it would change the ledger.

**Cost.** Statements show the signature of a debit, 143 bytes each. Without an account index, a payroll
reads one receipt for each row. Concurrent copies of one file need `--skip-paid` to both succeed. With
`--assume-no-rollback` over pruned history, the log is believed.

**Test.** `two_concurrent_payrolls_never_both_succeed_with_one_payment`. The model counts a payment only
for the debt whose signature is included.
