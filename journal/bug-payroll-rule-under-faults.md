# The first version of the payroll rule failed on pruned nodes and in outages

**Found by.** The review of [that rule](bug-payroll-paid-twice-or-skipped.md) (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A rerun in a stall exited with 1, and its rows were then paid. | An error before the first plan ignored the log. | Any error gives exit code 3 while a saved payment of a row is undecided. |
| With one listed node down, a payroll took 23 s instead of 4, or was refused on pruned nodes. | The dead node's error outranked `not_indexed` and `pruned`. | The fallbacks follow the answers of the live nodes. |
| On pruned nodes, rows that a restart from backups had reversed were skipped. | Over any gap the log's `finalized` was believed. | A node is asked, and the log decides only after `pruned`. |
| On pruned nodes, a second state directory paid a named payroll again. | One flag waived both the gap and unidentified payments, and a long chain without an index was not read at all. | `--allow-missing-history` waives only the gap, and the newest blocks are read. |

**Cost.** With that flag, one lookup for each earlier payment of a row, and without an index up to 25,000
blocks or 2 million payments.

**Test.** `a_rerun_that_cannot_read_the_chain_is_undecided_while_a_saved_payment_is`,
`a_failed_node_does_not_stop_a_payroll_if_another_has_all_blocks` and
`with_missing_history_and_a_failing_node_the_retained_blocks_still_decide`.

The third fix was [incomplete](bug-reversed-payroll-counts-as-paid.md), and the second
[waived too much](bug-payroll-waives-wrong-heights.md): over a gap, a node that stays down stops the payroll again.
