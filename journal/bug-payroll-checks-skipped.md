# Payrolls were paid in part, or reported as failed, by gaps in the check of funds

**Found by** testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A drafted payroll paid 122 of 300 rows. | Only `pay --file` checked funds, and not for a draft. | `LaneRun::write_operations` checks, which every submission passes. Creating a draft only warns, because it may be funded later. |
| `--dry-run` passed a frozen recipient, who then held back up to 61 earlier rows. | Nothing read the recipients' accounts. | The allowance query, which already has all recipients, returns `frozen_recipients`. One request for each recipient would have needed no change of the API, but millions of requests. |
| A paid payroll exited with 1, because no node served the allowance. | A failed read was a plain error, and only a low balance made the command read the lane again. | Every negative result reads the lane again. A failed read is undecided. |

**Cost.** A frozen recipient now stops the whole file before its first row. A node of 0.2.0 reports no frozen recipient, so the old behaviour remains
with it, as it does for a freeze during the payroll. Overlapping commands still leave `declined` rows in statements; that is how a lane excludes one of them.

**Test.** `a_drafted_payroll_that_exceeds_the_balance_pays_no_row`, `the_issuer_mints_recovers_a_frozen_wallet_and_burns`,
`a_lost_answer_or_a_false_lane_is_undecided_and_the_next_command_decides`.
