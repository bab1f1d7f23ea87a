# A file that ended inside a quoted amount was read with the shortened amount

**Found by.** The third client review (a model).

**Symptom.** A last row `KEY,"25`, cut from `KEY,"2500"`, paid 25.

**Cause.** The CSV parser closes an open quotation mark at the end of its input.

**Fix.** Such a last row is refused with its line. A cut in an unquoted amount leaves a valid file, since the
last line needs no terminator; only `--expected-total` shows that, or a cut between rows.

**Cost.** None.

**Test.** `a_file_that_ends_inside_a_quoted_balance_is_refused`.
