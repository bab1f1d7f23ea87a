# A torn record hid the next single payment

**Found by.** The fourth client review (a model).

**Symptom.** A full disk tore a line of `payments.jsonl`. The next `pay --to` gave no warning, and a payroll
with an equal row paid the pending invoice again.

**Cause.** The next record continued the torn line, so neither could be parsed.

**Fix.** Under the file's lock, a record starts a new line if the last one has no terminator. It is also
fsynced before its payment is sent. The payer's log already truncated a torn line, and markers are replaced whole.

**Cost.** One fsync for each `pay --to`. A payment whose own record fails is still sent, with a warning, and
then counts as another program's.

**Test.** `a_torn_record_does_not_hide_the_next_single_payment`.
