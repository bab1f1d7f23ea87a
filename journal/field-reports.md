# Field reports

The project started from 34 failures that other validator networks and payment pools have reported. Each line names the test that covers one here, or says why it cannot happen. A test without a crate is in `crates/simulator/tests/field_reports.rs`; those runs also pass the five history checks, so "passes" includes lag <= 3 and recovery within 4 slots. `process` means `bin/slotfin/tests/node_process`.

| # | Failure | Test or reason |
|--:|---|---|
| 1 | Slow proofs freeze finality | `slow_provers_cost_no_proposal_vote_or_finality`: 4,096 validators at 3 and 50 times the cost. It runs 30 slots, not 1,000. |
| 2 | Lag creates work, which creates lag | simulator `work_and_memory_stay_flat_over_1000_slots_without_a_quorum` and `finality_resumes_within_2_slots_after_15_slots_without_a_quorum`. |
| 3 | A proposal queues behind proofs | `slow_provers_cost_no_proposal_vote_or_finality`: the first-ranked node proposes in every slot. A block never waits for its proof. |
| 4 | More aggregators repeat the same work | `twice_the_provers_are_no_slower_and_no_busier`. The plan gives each position its own inputs. |
| 5 | Late votes deepen the tree | aggregation `late_votes_add_no_tree_level`: a quarter of the votes is 700 ms late. |
| 6 | Nobody aggregates, or a node misses its own vote | `every_slot_has_a_block_after_the_next_8_proposers_or_the_aggregators_die`; process `sigterm_stops_a_single_node_network_and_loses_no_acknowledged_payment`. |
| 7 | Old votes starve the current slot | `paused_and_replaying_nodes_do_not_delay_the_current_slot`; aggregation `stale_and_replayed_pieces_start_no_task`. |
| 8 | Recovery exceeds the size limits | `the_traffic_of_a_heal_does_not_grow_with_the_outage`, at 200 Mbit/s. Blocks hold no proofs. |
| 9 | The finalized slot falls | `finality_only_grows_through_flapping_partitions_with_a_faulty_node`; consensus `guard_never_approves_a_double_or_surround_vote`. |
| 10 | Justified, but never finalized | Every slot is a checkpoint, with or without a block. `unpublished_blocks_and_a_false_status_stop_nothing` drops proposals, and row 8's test heals after 10 minutes. |
| 11 | Two components disagree on what is justified | Only a certificate justifies. `partitions_at_every_point_of_a_slot_heal` tries 40 onsets, 50 ms apart. |
| 12 | The head depends on arrival order | consensus `head_follows_the_latest_stake_in_any_arrival_order`, with an equivocation. The lock's round only rises. |
| 13 | Empty slots silence honest proposers | No guard reads the age of the head. `every_slot_has_a_block_after_the_next_8_proposers_or_the_aggregators_die`. |
| 14 | A private checkpoint halts everybody | `unpublished_blocks_and_a_false_status_stop_nothing`; chain `abandons_a_fetch_that_no_peer_serves`. |
| 15 | A wrong configuration justifies an invalid block | process `a_peer_with_an_altered_genesis_is_refused`; replica `an_unvalidated_or_invalid_block_gets_no_vote`. |
| 16 | Heavy work delays the clock | The replica's thread verifies nothing and touches no file. Process `a_node_finalizes_and_stops_although_its_standard_error_is_full`. Vote times under an HTTP flood depend on the machine, so only a real run of `scenarios/overload.toml` measures them. |
| 17 | A block is requested endlessly, or never again | chain `fetches_past_a_faulty_holder_with_few_requests` and `syncs_from_one_honest_peer_among_faulty_ones`. |
| 18 | Votes that precede their block are lost | Cannot happen: neither the aggregator nor the tally has access to blocks. All of their tests run without one. |
| 19 | Sync skips blocks and looks healthy | `a_node_joins_2000_slots_late_under_load` (with the modelled SSD, not a slow disk); chain `keeps_its_progress_while_the_target_moves`. |
| 20 | A connection is open but delivers nothing | network `a_one_way_partition_ends_the_session_by_timeout_and_a_heal_restores_it` and `a_peer_that_never_consumes_costs_bounded_memory_and_delays_nothing_else`. |
| 21 | Memory grows without finality | Row 2's test covers 67 minutes. It measures blocks and pool bytes, not resident memory. Node `resubmissions_do_not_grow_the_intake_log` covers the disk. |
| 22 | Pruning removes what is in use | chain `imports_a_fork_of_1000_empty_blocks_in_two_round_trips`, `ignores_a_proof_for_a_finalized_ancestor` and `caps_the_forks_of_an_equivocating_proposer_and_admits_a_justified_one`. |
| 23 | A restart overwrites or reuses data | `finality_survives_a_crash_of_all_nodes_and_an_isolated_restart`; storage `foreign_directories_are_refused_and_left_unchanged`. |
| 24 | A dead task leaves the process running | process `a_failed_write_stops_the_node_and_a_restart_recovers` and `idle_api_connections_cannot_exhaust_the_descriptors_of_storage`. |
| 25 | A sender chooses how much work is done | chain `rejects_invalid_headers` (the largest slot and count); network `an_oversized_body_is_refused_by_its_header`; replica `mutated_packets_cause_no_panic_and_finalize_only_the_valid_certificate`. Unrequested orphans are never stored, and a fetch ends at 65,536 headers; that cap has no test. |
| 26 | A clock step causes double signing | `a_node_votes_again_after_its_clock_steps_away_and_back` (+4 h, -10 s) and `a_step_of_all_clocks_costs_only_liveness`. |
| 27 | The signing history is not durable | `crashes_and_disk_loss_around_the_vote_cause_no_conflicting_signature`; node `the_watermarks_of_a_released_signature_survive_power_loss`. |
| 28 | A restore loses the signing history | The same simulation, with wipes and rollbacks; model `recovered_signer_never_surrounds_a_forgotten_vote`. The node refuses to sign until R7 completes, not forever. |
| 29 | One key runs in two places | process `a_data_directory_that_is_in_use_or_of_another_chain_is_refused` and `a_clone_at_a_new_address_with_an_empty_disk_replaces_the_original`. |
| 30 | An acknowledged payment vanishes | `every_acknowledged_payment_gets_one_terminal_status`, with crashes. One simulated payment stands for 500 of 9,000 tx/s. |
| 31 | A dropped payment is included after all | The same test compares each `expired` with the chain after a partition; storage `a_reader_that_races_finalization_never_sees_expired`. |
| 32 | A missing nonce blocks an account | Cannot happen: payments have no sequence number. Ledger `an_orphaned_block_returns_its_payments_although_their_origin_is_gone`. |
| 33 | Dead payments stay in the pool | Row 30's test has 20% double spends; ledger `a_payment_stays_pending_until_a_block_of_its_expiry_slot_is_finalized`. |
| 34 | Intake exhausts the validators | `ten_times_the_capacity_is_refused_without_lag`; ledger `under_overload_blocks_stay_full_and_a_payment_waits_at_most_two_blocks`. Neither models CPU contention: see row 16. |

The 14 simulations that were written first passed without a change to the node. Rows 16 and 21 each had a fault outside the simulated code; see `dependency-audit.md`.
