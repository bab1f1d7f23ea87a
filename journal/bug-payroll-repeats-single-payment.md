# A payroll repeated a pending single payment

**Found by.** The third client review (a model).

**Symptom.** `pay --to` with a reference, and then in the same slot a file with an equal row, both exited
with 0 and paid twice. One slot later the file was refused.

**Cause.** A payroll saw the single payments of its state directory only among the finalized debits.

**Fix.** A row is not signed while an equal recorded payment can have moved money outside the heights that
were read, above them or in a waived gap. Unless a node answers `expired` or `declined`, the command sends
nothing and exits with 3. Waiting instead was rejected: it can take 150 slots, and mostly ends in a refusal.

The first version read the records only at the command's start. Its review (a model) paid twice with a single
payment during the wait for payments in transit. They are now read before each round of signing.

The fourth client review (a model) paid twice within one round, whose rows above the first 32,000 are signed
later. Before each 1,000 rows, the command now reads the records that were added since its last check, and
leaves the rows that equal one to the next round's check. `pay --to` itself checks nothing, so a single payment
after its row is signed is a second payment.

**Cost.** A single payment that the nodes have refused blocks an equal row until it expires.

**Test.** `a_payroll_does_not_repeat_a_recorded_single_payment_that_is_undecided` and
`a_single_payment_that_is_recorded_during_a_round_is_not_repeated`.
