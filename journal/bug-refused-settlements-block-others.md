# Refused settlements blocked a client's other payments

**Found by.** The second client review (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Behind 32,000 payouts beyond a wallet's allowance, another wallet's payment took 39 s. | A submission kept its place in the window while it slept between retries. | `overloaded` counts as its answer, in both libraries. It now takes 3 s. |
| A payroll never sent a payable row behind 35,000 refused ones. | Each round began with the same rows, and its expiry slot passed first. | Rows with fewer attempts go first, and rounds continue while they reach unsent rows. |
| That payroll said only "not finalized in 3 attempts". | Settling dropped the refusal. | The summary shows each row's refusal. |

**Cost.** The window no longer limits the retries of refused payments.

**Test.** `a_refused_settlement_leaves_the_submission_window` in both libraries, and
`refused_rows_name_their_refusal_and_do_not_starve_later_rows`.
