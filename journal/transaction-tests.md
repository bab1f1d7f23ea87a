# Tests of transactions on real processes

## Problem

[Transactions](transactions.md) and [payrolls on lanes](payrolls-on-lanes.md) had been tested by their authors, and payrolls never while nodes fail. These tests were model-run, by a model that wrote none of that code. It used the unchanged release build of 93e412f, on a devnet of 4 nodes and 16 validators with 10 payments a second. The machine was overloaded, so no time is a measurement.

**The ledger lost, created and repeated nothing, and no two nodes disagreed.** The three finds are in the commands.

## Finds

| Find on 93e412f | Cause | Runs | Control |
|---|---|---|---|
| Two equal `pay --split --reference` without `--name`, in one slot and with different `--state-dir`, both exit with 0. One is paid. | They have one id. A plain payment checks whose signature was finalized, and a transaction does not. | 3 of 3 | 5 s apart, both are paid |
| A file of 100 rows runs beside its extension to 130 under one name. All rows are paid, but it reports `failed` with `finalized_count` 62. | After `lane_mismatch`, the summary prints the last progress, which is only a lower bound. | 3 of 3 | Equal files report 100 |
| A file that 353a9c9 has paid is paid again with `--name` through a symbolic link. | The `.paid` file is sought beside the link only. | 2 of 2 | The direct path is refused |

Cosmetic: a `set_signers` with the zero key among its keys is refused as `bad_signature`, and `lane_mismatch` speaks of "the top of the file" after a mint.

## The manual

Following only the manual, while nodes were killed in turn, these all worked at the first attempt: naming an issuer, minting, burning, a split and its receipt, installing and rotating a 2-of-3 set, one draft submitted by two pairs of signers, a freeze and seizure, a refund killed three times, and reconciling the supply. These statements were wrong or missing, and are corrected:

- "No money is created after genesis", and the flags of `change propose`, which lacked the roles and `protocol_version`.
- A payment to oneself cannot cancel a draft whose name has already paid rows; it is refused with `lane_mismatch`.
- A freeze with a used name exits with 0 and leaves an unfrozen account unfrozen.
- A frozen recipient holds back the earlier rows of its transaction, and passes `--dry-run`.
- Overlapping payrolls leave declined rows in statements: up to 5,380 for a file of 3,000.

## What passed

| Test | Faults | Result |
|---|---|---|
| 6,953 random transactions and payments of 10 senders in three runs, with every operation, racing lanes, replaced keys and mints near 2^64. A Python model of the specification replayed the 3,894 that blocks held. | Kills in turn; all nodes killed twice; one and two paused; wiped nodes; state differences from genesis and from a node's own state; snapshots every 6 blocks | Every outcome, row status, balance, freeze, signer set, lane and supply equal on all nodes, and statements on the indexed one. All five decline codes occurred. |
| 44 payrolls of 70 to 3,000 rows, each with five overlapping commands and a final one: killed, extended, edited, or with a recipient frozen meanwhile | The same, without the difference from a node's own state | The paid rows were always a prefix of one file. No row was paid twice or wrongly reported as paid. |
| 80,000 rows | One node down | Paid once |
| Receipts of each decline, of a signature entry, and with an edited outcome, amount or version | | Refused |
| Entries posted as plain payments, and malformed transactions | | Refused |
| A payroll and a draft across the activation of version 6, then swapped roles and `max_block_payments` 100 | | Paid once |
| The command line of 353a9c9: payments, statements, and a payroll after the new one. Its flags and files at the new one, also after a kill | | Correct, or refused without paying |

The first 16 payrolls gave no result, because the harness asked a node without an account index for statements.

Not tested: the libraries' own interfaces and followers, event streams, pruning, backups, power loss, partitions, lying nodes and the limits on accounts.

## The design's checklist

Each clause of the checklist for transactions, and its test. A name with `…` is a prefix. A star marks a test that this review added or extended; none of those found a bug.

| Clause | Crate | Test |
|---|---|---|
| 10,000 rows in 6 s; 100,000 no slower | benchmark | [2.2 to 5.6 s; 17 to 28 s against 37 to 63](payrolls-on-lanes.md#measured). In virtual time, `ten_thousand_rows_share_the_next_block…` |
| `block_path` within 3% | benchmark | [1,059 ns against 1,039](transactions.md#speed) |
| Payrolls: concurrent, killed, edited, at stale nodes | client, slotfin | `edited_concurrent_and_killed_payrolls…`, `concurrent_commands_that_share_no_state…`, `an_interrupted_payroll…` |
| Reordered in transit | mempool | `a_lane_that_is_reordered_in_transit…` |
| At lying nodes | slotfin | `a_lost_answer_or_a_false_lane…` |
| After a rollback | client, simulator | \*`a_payroll_at_a_rolled_back_node…`, which fails if `lane_conflict` counts as lasting; \*`lanes_apply_each_operation_once_across_a_rollback…` |
| On a slow link | client | \*`a_payroll_on_a_slow_uplink…`, which fails if groups only grow |
| Mixed with the earlier release | slotfin | `commands_and_files_of_earlier_releases…`, `a_reference_matches_the_test_vector…` |
| Two signer subsets pay once | ledger, mempool, client | `two_subsets_of_a_signer_set…`, `two_subsets_of_signers…`, `two_signer_subsets_pay_a_draft_once…` |
| A finalized retry gets its status | api, mempool | `the_retry_of_a_finalized_transaction…`, `a_known_id_is_not_refused…` |
| 64 entries in blocks of 100: relay, slow uplink, observer, grant window | mempool | `the_largest_transaction_is_acknowledged…`, `a_request_above_the_grant_window…` |
| In a late block; under a flood | mempool, simulator | `a_late_block_still_holds…`; `a_flood_of_payments_does_not_starve…`, `acknowledged_transactions_meet_their_deadline…` |
| Manifest prefixes and duplicates | mempool | `prefixes_and_duplicates…` |
| The omission rule | mempool | `a_block_omits_only_a_transaction…` |
| Terminal blocks that lower limits | mempool | `a_change_to_smaller_blocks_waits…` |
| Replaced or foreign keys through a faulty member | mempool | `replaced_and_foreign_keys_spend_no_rank…`, `a_restart_charges_no_allowance…` |
| Freezes under a flood; at `max_accounts` | mempool | `a_freeze_and_a_mint_pass_a_flood…`; `max_accounts_stops_records_but_no_freeze` |
| In unfinalized or orphaned parents | ledger, mempool | `a_freeze_binds_payments_from_the_next_block…`, `a_refusal_is_retryable_while…`, \*`a_freeze_in_an_orphaned_block…` |
| Replay without execution; state differences | ledger, chain | `every_path_to_a_state…`, `pages_of_records_reach_a_node…`, `a_lane_and_its_rows_reach_a_node…` |
| Backfill across the activation | chain | \*`a_node_from_before_the_activation…` |
| Transactions that span sync parts | chain | `a_downloaded_body_has_each_signature_checked…` |
| Hashing when every record page changes | benchmark | [63 to 67 ms for 2 million lanes](transactions.md#speed) |
| Supply of 0 and 2^64 - 1; a funded zero key | ledger, mempool | `the_supply_spans_zero…`, `a_chain_without_money…` |
| Row look-ups and receipts after an index rebuild, pruning and a backup | storage | \*`every_entry_of_a_transaction_is_found…`, `a_backup_of_a_pruned_chain_keeps…` |
| Statements after pruning and an index rebuild | account-index | \*`a_statement_has_the_same_rows…` |
| After intake replay | mempool | `the_intake_log_restores_transactions…` |
| Released clients: every kind and code | api | \*`a_released_client_parses_every_kind…`, with a copy of the Rust types of 353a9c9 |
| Their refusals | mempool | The end of `what_the_finalized_state_would_decline…`: a plain payment gets only a released code |
| Both checkers replay records and supply | testkit, black-box suite | `only_the_right_outcomes_and_supply_pass`; `unit/test_features.py` and `unit/feature_defects.py` |
| The simulator runs transactions at scale 1 | simulator | `an_activation_under_load…`, `random_transactions_under_random_faults…` |

No automated test runs the released TypeScript client.
