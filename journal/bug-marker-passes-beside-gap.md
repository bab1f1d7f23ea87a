# A marker let a second state directory repeat the rows that were paid in a gap

**Found by.** The fourth client review (a model), as a regression of
[reading below a gap](bug-payroll-waives-wrong-heights.md).

**Symptom.** An observer stopped during a payroll of several blocks, and returned after the members had pruned the
rest. With another state directory, `--skip-paid --allow-missing-history` paid 403 of 500 rows again, and exited with 0.

**Cause.** `FILE.paid` names the first payment of a command, and it refused only if that one was not found. That
was enough while all waived heights lay below those that were read.

**Fix.** Over a gap, a marker of another state directory passes only if no block of the gap can hold a payment of
its command: the gap must end 15 slots before the expiry slot of the marker's payment. A marker of 51dd9d3 never
passes over a gap, because that commit replaced it with each batch.

**Cost.** One more header is read. A gap after a marker stops other state directories even if that payroll had
ended before the gap.

**Test.** `a_marker_stops_another_state_directory_if_a_gap_follows_its_payment` and
`a_marker_does_not_stop_another_state_directory_if_its_payroll_began_after_the_gap`.
