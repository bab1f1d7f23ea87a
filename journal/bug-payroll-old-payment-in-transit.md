# A payroll repeats an earlier release's payment that is still in transit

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

There may be no such sign, as when the file alone is copied during a wallet's first payroll. So the absence
of signs now counts only once this release has paid from the wallet with this state directory. Until then
a command always waits, unless `--trust-state-dir` asserts that no other record exists. That covers each
move from an earlier release to this one.

Rejected:

- Asking a node for the payer's pending payments. The pool has no index by sender, and a payment at a
  cut-off node or in a client's retry loop is in no reachable pool.
- Waiting always, at 68 s for every payroll. It adds only the case of an earlier release that is started
  again after this one has taken over the wallet, and does not close it; see below.

**A limit that no program can remove.** An earlier release that signs after this release has begun to pay from the
wallet, with another state directory and no marker, pays the row again. Three programs could act:

- The earlier release reads no statement, and cannot be changed. All that it reads and we can write is the marker, which
  this case lacks.
- This release may have exited before the other starts.
- A node sees a validly signed payment with a random reference. The same bytes are a correct `pay --to` for a new
  debt of the same amount, which it must accept. A node is a function of those bytes and the chain, so it accepts both or neither.

Only the wallet's owner can take the key from the earlier release. The manual says so.

**Cost.** 17 slots for the first payroll of each wallet and state directory, and for a payroll after another
program has paid from its wallet. A library, and another state directory's single payment or row with a
reference, count as such.

**Test.** `the_first_payroll_of_a_state_directory_waits_for_payments_in_transit`,
`a_marker_of_an_earlier_release_makes_a_payroll_wait_for_its_payments_in_transit` and
`an_unrecorded_debit_makes_a_payroll_wait_for_payments_in_transit`, in virtual slots; and
for the limit, `a_row_that_another_program_pays_later_is_a_second_debit_and_is_not_paid_a_third_time`.
