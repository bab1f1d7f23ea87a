# The test of each case in the design of upgrades, addresses, followers and archives

The design listed the cases in which its mechanisms meet older ones. This is the result of comparing that list with the tests.
A test with an asterisk was missing, and was written then. None of those found a fault, except the one for a follower's readiness.

| Case | Tests |
|---|---|
| Upgrade and downgrade under load, with a lag of at most 3 | `promises_hold_through_moves_an_upgrade_its_rollback_and_an_activation` (processes), `a_network_is_upgraded_node_by_node_rolled_back_upgraded_again_and_activated` |
| The same with relays, and with an observer | `a_network_with_relays_is_upgraded_in_groups`, `a_network_is_upgraded_rolled_back_upgraded_again_and_activated` |
| Activation with a sixth down | `activation_proceeds_with_a_sixth_down`, `an_activation_is_safe_and_survives_a_sixth_that_is_stopped_or_rolled_back` (model) |
| A downgraded acceptor | `an_activation_survives_the_rollback_of_a_node_that_has_accepted_it`\* |
| An early proposer; a rival change | `the_pre_vote_passes_over_an_early_activation_and_only_a_vote_stores_it`; `a_rival_change_replaces_a_deferred_activation` |
| Kills around the format change | `an_activation_survives_a_kill_of_all_nodes_around_the_rise_of_the_format`, `no_power_loss_leaves_an_activation_in_the_earlier_format` |
| Older backups; `reject-handover` after activation | `a_backup_has_the_format_of_its_source`; `a_pending_change_keeps_the_format_and_a_rejected_handover_does_not_lower_it` |
| Wiped and restored nodes sync across activation | `wiped_and_restored_nodes_sync_across_the_activation` |
| Forged handovers cause no exit | `only_a_verified_handover_ends_a_node_without_support` |
| Verifiers, clients and observers meet activation | `a_verifier_ignores_the_parameters_of_a_later_release_and_a_node_does_not`, `a_payroll_waits_for_the_activation_of_transactions`, `a_network_is_upgraded_rolled_back_upgraded_again_and_activated` |
| Moved, joining and rotated nodes connect | `a_network_starts_from_one_seed_and_half_of_it_moves_without_an_edited_list`, `half_of_the_nodes_move_at_once_without_any_configured_peer`, `joining_and_rotated_nodes_connect_by_their_records` |
| Dead, foreign and future records | `a_reloaded_record_connects_despite_silent_foreign_and_repeated_addresses`, `a_record_from_the_future_does_not_block_a_later_one` |
| A heal takes 4 slots | `unproven_addresses_are_dialed_every_two_seconds_in_a_small_network_or_without_a_quorum`\* |
| Stop checks with silent peers | `the_stop_check_sees_peers_without_a_session_and_a_peer_that_has_just_stopped`, `a_peer_that_answers_but_is_not_live_is_no_signer`\* |
| With missing history; at the same time | `missing_history_fails_the_health_check_but_forbids_no_stop`\*; `concurrent_checks_reuse_no_answer_from_before_a_peer_fell_silent`\* |
| Followers with slow clocks | `only_a_follower_is_stale_while_a_checkpoint_is_over_a_slot_ahead_of_its_clock`, `readiness_needs_a_recent_checkpoint_from_after_the_start_and_no_proof_far_ahead_of_the_clock` |
| Delayed or forged proofs | `a_delayed_proof_and_a_rolled_back_upstream_change_nothing`, `no_altered_report_is_verified`, `a_forged_candidate_whose_body_is_withheld_delays_a_block_by_at_most_300_ms`\* |
| Withheld handovers; pruned upstreams | `a_withheld_handover_stops_the_follower_until_another_upstream_serves_it`; `the_payments_of_blocks_that_the_upstream_has_pruned_are_missing_and_never_expired` |
| A follower's rollback | `a_follower_is_not_ready_below_a_height_that_was_reported_before_its_start`\* |
| Its statements and receipts | `merchants_use_a_chain_of_two_followers_which_take_no_payments` |
| Truncated, foreign and unreachable archives | `unreachable_foreign_and_truncated_archives_give_errors_that_name_the_cause`, `blocks_of_another_history_or_with_forged_proofs_are_refused` |
| One that ends in a terminal or a proofless block | `a_wiped_node_gets_pruned_blocks_and_a_terminal_block_from_an_archive`, `exports_append_files_that_end_with_a_proof_and_change_no_earlier_one` |
| A wiped node and an old receipt after all have pruned | `a_wiped_node_and_old_receipts_are_restored_after_all_nodes_have_pruned_their_blocks` |
| `key_command` hangs at a start, a reload and a re-execution | `a_hung_command_ends_a_start_and_a_reexecution_but_not_a_running_node` |
| Forged, repeated and cross-epoch evidence | `evidence_that_is_forged_repeats_a_message_or_spans_epochs_proves_nothing` |

## Weaker than the list

- CI has one binary. Its "previous release" is that binary limited to version 5, so two real commits meet only in runs by hand.
- For the same reason no test runs a released client. The Rust verifier of 353a9c9 refuses every receipt after an activation.
- No test times a heal on real sockets. The schedule has a test in virtual time, and [one run](address-records-under-faults.md#two-bugs) measured it.
- No test has relays and observers in one upgrade.
