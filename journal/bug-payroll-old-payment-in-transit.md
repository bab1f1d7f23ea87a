# A payroll repeats an earlier release's payment that is still in transit (partly open)

**Found by.** The author of the payroll rule (a model).

**Symptom.** 51dd9d3 signs a row on one machine. Before it is finalized, this release pays the file with
another state directory.

**Cause.** The earlier payment has a random reference and any expiry slot, so its id cannot be derived,
and it is in no block yet.

**Fix.** The first verdict was that waiting only moves the window. That was too quick: earlier releases
sign 15 slots ahead, so 17 slots after a command's start, whatever they had signed before it is decided.
A command now waits that long, and plans again, if another program has paid from the wallet since its
log's last payment. Two things show that: a `FILE.paid` of 51dd9d3, which is written before the first
payment is sent, and an unrecorded debit without a derived reference.

**Open.** There may be no such sign, as when the file alone is copied during a wallet's first payroll.
Waiting always would cover that, at 68 s for every payroll of every payer for good. It was not built,
because no wait ends the bug: an old command that still runs signs again when its payments expire, reads
no statement, and can do so just as the wait ends. Only that release could prevent it.

**Cost.** 17 slots for a payroll after another program has paid from its wallet. A library, and another
state directory's single payment or row with a reference, count as such.

**Test.** `a_marker_of_an_earlier_release_makes_a_payroll_wait_for_its_payments_in_transit`,
`an_unrecorded_debit_makes_a_payroll_wait_for_payments_in_transit`, and
`known_issue_an_unrecorded_payment_of_an_earlier_release_that_is_still_in_transit_is_repeated`.
