# A payroll paid rows twice or not at all, with exit code 0

**Found by.** The client, field and lead reviews (models); the copied file was known before.

**Symptom.** Rows were paid twice from a restored, damaged, second or concurrent state directory, after a
power loss or an upgrade, and from a copy of the file alone. Rows were skipped after an amendment, by a
file's time, by a slow client clock, or for an equal row of another file or month. An error in mid-run
gave exit code 1 with undecided rows, and a rerun or a lagging node skipped the balance check.

**Cause.** Local files decided whether a row was paid, by guesses that had been patched twice.

**Fix.** One rule. A command reads the payer's debits through a finalized slot that is at least the
current one. It signs with the next multiple of 15 as the expiry slot, and derives a missing reference
from the payer, the `--repeat` name and the row. Two payments of a row with equal expiry slots are then
one id; otherwise the later signer has read through the earlier expiry slot, and would have found the
payment. The log only attributes payments to files. Where it cannot, the command pays nothing and names
the rows. `FILE.paid` was removed, and [came back](bug-payroll-waives-wrong-heights.md) for pruned history.

What failed:

- The statement without aligned expiry slots, and alignment with a minimum lifetime: both pay twice in the model.
- Ordering old payments by expiry slot paid twice on real processes.
- A file hash in the reference: a concurrent amended copy would pay twice.
- A counter account moves money that the file does not list, and a counter in each account changes the state root.

**Cost.** A long or pruned chain needs an unpruned observer, or `--allow-missing-history`. Copies, and unnamed
reruns after 12 hours, need `--skip-paid`. A command starts up to one slot later, and a declined row
waits up to 15 slots. An early version took 28 to 30 s for 300,000 rows, against 24 s.

**Test.** `no_history_pays_a_row_twice_or_skips_it` (1,000 seeded histories; 20,000 also passed), and
`bin/slotfin/tests/operations/payrolls.rs`.
