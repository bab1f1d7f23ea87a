# A payroll with a failed row reported another command's payment as its own

**Found by.** The fourth client review (a model).

**Symptom.** Two concurrent payrolls shared a row, and the one whose signature lost also had a declined row. It
counted the shared row as finalized and did not name it, in 12 of 12 runs.

**Cause.** The [check of the finalized signature](bug-payrolls-share-one-payment.md) ran only if no row had failed,
and the summary heeded a failed check only if all rows were finalized.

**Fix.** A command checks each payment that it saw in a new block before it ends. After any error, a row that
it has not confirmed is undecided.

**Cost.** A payroll with a failed row reads the chain once more. If no node serves that, its finalized rows are
reported as undecided, with exit code 3.

**Test.** `a_row_with_another_command_s_signature_is_named_beside_a_failed_row`.
