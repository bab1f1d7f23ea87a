# A payroll in which every amount was corrected was paid again

**Found by.** A design review (a model), and reproduced on real processes: three rows of 1,000 were changed to
1,100, and each recipient got 2,100, with exit code 0.

**Cause.** The check for changed rows built its message from the rows that still matched, and did not fail
without one. A file of one row was therefore never protected. The model test had the same rule as its
specification, "all or none of the paid rows", so 2,000 histories agreed with the bug.

**Fix.** A file is refused if it lacks any paid or undecided row of the last command with its path and `--repeat`
name. Without a name that holds for 12 hours, the same period for which a rerun is a continuation. The model's
rule changed with it, and fails on the old code within five histories.

Rejected:

- Matching rows by recipient and reference, which would also find a corrected copy under another path. Payrolls that use an
  employee number as the reference would be refused in each month with a new amount, and rows without
  references would stay unprotected.
- No time limit. A daily export to one path would need `--skip-paid` every day, which teaches users to
  pass the flag that pays changed rows in full.

A tester (a model) then paid a corrected file twice in three more ways, all with the same file on disk: named as
`../p.csv`, without the `--repeat` name of a minute before, and with a new `--state-dir`. The check compared path
strings, and looked only at the log's runs with the command's own name. Paths now match if their directories resolve
to the same one. A recent run under a name, and the file's own `.paid` marker, also count as its previous version.
`--trust-state-dir` still waives the marker for rows that have their own references, as it asserts.

**Cost.** Two different payrolls at one path within 12 hours, which includes a pipe, need `--repeat` or `--skip-paid`.
A corrected copy under another path remains a new payroll; only an explicit payroll id can close that.

**Test.** `a_corrected_file_is_refused_under_any_spelling_name_or_state_directory`,
`a_payroll_in_which_every_paid_row_has_changed_is_refused`, `no_history_pays_a_row_twice_or_skips_it`, and
`a_row_is_paid_once_from_any_file_unless_a_flag_repeats_it` on a real node.
