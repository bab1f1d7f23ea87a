# A payroll waived the blocks between two gaps of a node

**Found by.** The author of the [search for a gap's end](bug-payroll-waives-wrong-heights.md) (a model), by reasoning.

**Symptom.** A node had one block between two gaps of about 50,000 heights. With `--allow-missing-history`,
a row that was paid in that block, with no record or marker, counted as new.

**Cause.** `syncing` says nothing about other heights. The command sampled 128 of them in each pass, and took
the rest for missing.

**Fix.** A node's status lists its gaps in `sync_progress.missing_heights`. After `syncing`, only the heights
that it lists there, or has pruned, count as missing at that node. Between two gaps the command reads whole blocks
or, beyond the limits for those, a statement of exactly that range. Asking for each height was rejected: it takes
a million requests after 46 days, and a node that restarts meanwhile answers `syncing` for blocks that it has.

**Cost.** One more field in the status, with at most 256 ranges. A gap that is not listed, because it is a lower
one or the node runs an earlier release, stops the payroll until that node is removed from `--node`.
Each waived gap takes 3 slots, in which the backfill must not advance.

**Test.** `a_single_block_between_two_long_gaps_is_not_waived`,
`the_statement_is_read_between_the_gaps_that_a_node_reports`, `a_gap_that_a_node_does_not_report_is_not_waived`,
and for the field `status_fails_for_a_ready_node_that_lacks_a_block`.
