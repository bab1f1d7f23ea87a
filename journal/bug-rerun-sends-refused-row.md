# A rerun sent a refused row that had been paid singly since

**Found by.** The fourth client review (a model).

**Symptom.** The nodes refused a row for lack of funds. The wallet was funded, and the invoice was paid with
`pay --to --reference`. A rerun within 15 slots paid it again, and exited with 0.

**Cause.** Only signing was checked against other payments. A saved payment was sent again without a check,
although no node may hold it.

**Fix.** An undecided saved payment is sent only if no payment outside the payer's log can be its row's: neither a
finalized debit, nor a pending single payment. Otherwise the command sends nothing and exits with 3, also with
`--skip-paid`, because a node may hold the saved payment. The first version counted the log's payments too, and
the seeded histories showed needless refusals beside a deliberate `--repeat`. A tester (a model) found that an imported
payment of commit 6266c6c was not counted, although that program never reads the log; it now is.

**Cost.** Such a payroll is refused until its saved payment is decided, which takes at most 15 slots.

**Test.** `a_rerun_does_not_send_a_saved_payment_that_equals_a_later_single_payment`, and
`a_saved_payment_is_not_sent_after_an_earlier_release_has_paid_its_row`.
