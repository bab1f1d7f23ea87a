# A payroll waived heights that a node had, and could not waive others

**Found by.** The second client review (a model); the missing marker by a comparison with the manual of
51dd9d3 (a model).

| Symptom with `--allow-missing-history` | Cause | Fix |
|---|---|---|
| During an observer's restart, a second state directory paid again. | A member's `pruned` ended the search after one pass. | Each failed node gets all of `--retry-timeout-s`. The waived heights are printed, and blocks finalized during the command are never waived. |
| No payroll ran beside an observer whose backfill cannot end. | Only `pruned` and `not_indexed` were waived, not `syncing`. | `syncing` is waived too, if a node then serves the balance and so is ready. |
| A second state directory repeated a payroll that all nodes had pruned. 51dd9d3 refused it. | `FILE.paid` had been removed as redundant, which it is only while the chain can be read. | It is back, with one durable line for each command. It decides only over a gap. |

That version still waived the heights of a node that failed for the whole timeout, so that one dead URL
would not stop every payroll on a pruned network. A row that was paid there, with neither a record nor a
marker, was paid again. Two more paths had the same mistake: a 429 for one whole block ended the scan like
`pruned`, and an unready node's `syncing` was waived if any other node served the balance.

The rule is now that an error is no answer. Heights are waived only after each listed node, asked alone, has
answered `pruned` or `not_indexed`, or `syncing` while it is ready and its status shows a backfill that makes
no progress for 3 slots. A node of another chain has none of them.

The third client review (a model) found that one gap waived all heights below it, although an observer that
had missed three blocks served the older ones. The first fix searched for the end of the gap with 128 samples in
each pass. That is exact for one gap, but it could [miss the blocks between two](bug-payroll-waives-blocks-between-gaps.md).

**Cost, open.** Over a gap, a node that is down stops the payroll until it returns or is removed from `--node`.
That cannot be avoided: the command gets the same answers whether or not that node has a payment of a row, so a
rule that proceeds in one case pays twice in the other. Expected to fail:
`known_issue_with_missing_history_and_a_failed_node_the_retained_blocks_still_decide`.

**Test.** `the_heights_that_a_node_serves_below_its_gap_are_not_waived`,
`the_history_of_a_node_that_fails_for_the_whole_retry_timeout_is_not_waived`,
`missing_history_is_not_waived_while_a_node_that_has_it_fails_briefly`,
`history_that_a_node_cannot_backfill_is_waived_like_pruned_history` and
`a_marker_stops_another_state_directory_if_the_nodes_have_pruned_the_payroll`.
