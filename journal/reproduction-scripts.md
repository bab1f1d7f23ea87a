# The reproduction scripts on release 0.2.0

**Problem.** Testing has left 143 scripts outside this repository. Each shows one earlier bug on real processes, and exits with 0 if the system is
right. A large change can bring such a bug back, and a script whose set-up fails shows nothing.

**Method.** All ran once, unchanged, on the release binary of cb8c2c2: eight at a time on four cores, each in its own network namespace, in 20 minutes.
Those that need an earlier release had 6266c6c. Each script that did not exit with 0 was read, and adapted if its fault still exists.

**Result.** 121 exit with 0. Of the other 22, 21 pass as adapted copies, and one has no equivalent. None shows a defect.

## Scripts that do not exit with 0

| Script | Reason | Adapted copy |
|---|---|---|
| `open/restart_check_passes_beside_unconnected_pair` | It decides by `slotfin status` whether a node may stop. That command passes beside two nodes without a session, as it does on 0ebc288, and the stop halts the chain. The manual's check is now [`/health/stop`](stop-check.md). | That route answers 503 and names the pair. Without the trigger it answers 200, and finality continues. |
| `api/peer_version_aborts_metrics_scrape` | Its hello has wire version 3. | With ALPN and today's hello, the node survives, and its metrics show the version. The label's hash collision was not recomputed. |
| `leads/genesis_accepted_beside_previous_release` | 6266c6c exits on the network files that this release writes. | With its own files, `accept-checkpoint genesis` is refused. |
| `epochs/lowered_block_limit_expires_payments`, `history/backlog_expires_after_lowered_limit` | A block limit of 100 is now refused. | At the minimum of 300, all 6,000 and 9,000 acknowledged payments are finalized. |
| `history/paused_node_acknowledges_beyond_lowered_limit` | The same | At 300, the paused node acknowledges nothing. Without the pause it acknowledges 429, which are finalized. |
| `leads/backup_fails_during_backfill` | `pay --file` needs `--name`. | None of 356 backups fails. |
| `clients/pay_aborts_on_closed_standard_error` | The same | Exit code 141 |

Fourteen more test payrolls, whose local log is replaced by a lane. They lack `--name`, so the command refuses them. The two `payroll_skipped` scripts
fail earlier: `accept-checkpoint genesis` refuses their genesis of 31 days ago, so the copies run it with the node's clock. A copy takes its name from
`--repeat` or from the file.

| Script | Result with `--name` |
|---|---|
| `clients/payroll_corrected_row_paid_twice`, `open/corrected_payroll_is_paid_twice` | The corrected file is refused. |
| `clients/payroll_paid_twice_after_foreign_marker`, `clients/payroll_paid_twice_by_concurrent_commands`, `clients/payroll_paid_twice_from_restored_state`, `field/power_loss_empties_paid_marker` | Each row is paid once. |
| `clients/payroll_row_skipped_after_amendment`, `clients/payroll_skipped_with_client_clock_behind` | The second file is paid in full. |
| `clients/payroll_skipped_after_state_file_copy`, `leads/payroll_paid_twice_after_marker_names_imported_payment` | The old release's `.state` file makes the command refuse. In the second script, the old release then completes the payroll. |
| `clients/payroll_exit_1_with_undecided_rows` | Exit code 3, with the node killed after its first answer on `/v1/transactions` |
| `clients/payroll_rerun_skips_balance_check`, `clients/payroll_misreads_comma_in_earlier_number` | Refused, and nothing is paid |
| `clients/payroll_paid_twice_from_damaged_log` | Not adapted, because no log exists |

## Scripts that exit with 0 for the wrong reason

The last line of every output was read, but the trigger of each passing script was not confirmed. Three needed a second run:

- `clients/payroll_new_reference_skipped` and the payroll of `open/exhausted_allowance_is_reported_as_transient` pass because their options are refused.
  With `--name`, the first is refused beside the old `.state` file, and the second names the exhausted allowance at once.
- `open/refused_start_raises_data_format` is meant for a directory of 51dd9d3. It passes with that too.
