//! `check_run` on record files that the tests write.

use rand::{Rng as _, SeedableRng as _};
use serde_json::{Value, json};
use slotfin_crypto::{DEVNET_WALLET_BALANCE, WalletKey};
use slotfin_types::{Hash, Height, NodeIndex, Payment, Slot};
use tempfile::TempDir;

use super::*;
use crate::{
    check::PaymentResult,
    history::{
        BalanceSample, BlockSample, ChainPayment, PaymentAnswer, PaymentKind, PaymentState,
        SlotSample, Submission, SubmissionOutcome,
    },
    records::{ChangeTimes, FORMAT_VERSION, Observation, Recorder, UsageSample},
    scenario::Scenario,
};

/// Two nodes for 8 s. One payment enters at node 0 and is finalized in slot 1; one is refused.
fn record_history(recorder: &Recorder) {
    let sender = WalletKey::derive_devnet(0).get_account();
    let [id, refused_id] = [1, 2].map(|amount| {
        Payment { sender, amount, expiry_slot: 9, ..Default::default() }
            .compute_id(&Hash::default())
    });
    recorder.append_records([
        Submission {
            id,
            scheduled_ms: 1_000,
            outcome: SubmissionOutcome::Acknowledged,
            ..Default::default()
        },
        Submission { id: refused_id, outcome: SubmissionOutcome::Refused, ..Default::default() },
    ]);
    recorder.append_records([ChainPayment {
        id,
        sender,
        amount: 1,
        is_paid: true,
        ..Default::default()
    }]);
    recorder.append_records([PaymentAnswer { id, ..Default::default() }]);
    recorder.append_records([BalanceSample {
        account: sender,
        balance: DEVNET_WALLET_BALANCE,
        ..Default::default()
    }]);
    recorder.append_records([StatusSample { is_ready: true, ..Default::default() }]);
    let block =
        BlockSample { time_ms: 5_000, height: Height(1), slot: Slot(1), ..Default::default() };
    for observation in [
        Observation::ListedBlock { block, payment_count: 1 },
        Observation::Block(BlockSample { node: NodeIndex(1), time_ms: 5_500, ..block }),
        Observation::Slot(SlotSample {
            slot: Slot(0),
            finalized_ms: Some(4_001),
            ..Default::default()
        }),
        Observation::Slot(SlotSample {
            slot: Slot(1),
            proposer_rank: Some(1),
            finalized_ms: Some(1_000),
            ..Default::default()
        }),
    ] {
        recorder.append_observation(observation);
    }
}

fn write_run(record: fn(&Recorder), edit: fn(&mut RunDescription)) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let records_directory = directory.path().join(RECORDS_DIRECTORY);
    let recorder = Recorder::create(&records_directory).unwrap();
    record(&recorder);
    recorder.finish().unwrap();
    let text = "name = '<script>'\nseed = 1\nduration_s = 8\nload = [{ tps = 1 }]\n\
        network = { nodes = 2, validators = 2, wallets = 2 }";
    let scenario = Scenario::from_toml(text).unwrap();
    let mut run = RunDescription {
        format_version: FORMAT_VERSION,
        scenario,
        capacity_tps: 1,
        end_ms: 8_000,
        ..Default::default()
    };
    edit(&mut run);
    run.write_file(&records_directory).unwrap();
    directory
}

fn check_directory(directory: &TempDir, audit_logs: AuditLogs) -> anyhow::Result<Value> {
    check_run(&CheckOptions {
        directory: directory.path().into(),
        audit_logs,
        fault_windows_file: None,
    })?;
    crate::files::read_json(&directory.path().join(JSON_REPORT_FILE))
}

#[test]
fn latency_ends_at_another_node_and_a_refused_payment_is_infinite() {
    let directory = write_run(record_history, |_| {});
    let report = check_directory(&directory, AuditLogs::Skipped).unwrap();
    assert_eq!((&report["passed"], &report["violations"]), (&json!(true), &json!([])));
    assert_eq!(
        report["finality_latency_ms"],
        json!({ "p50": 4_500, "p99": null, "p999": null, "max": null })
    );
    let payments = json!({
        "offered": 2, "acknowledged": 1, "refused": 1,
        "finalized": 1, "declined": 0, "expired": 0, "unresolved": 0,
        "overdue": 0, "other_expired": 0,
    });
    let slots = json!({
        "total": 2, "with_block": 1, "finalized_in_slot": 1, "justified_on_merged_proofs": 0,
        "root_by_deadline": 0, "missed_proposals": 1, "backup_proposals": 1,
        "finalized_by_confirm": 1,
    });
    assert_eq!((&report["payments"], &report["slots"]), (&payments, &slots));
    let page = std::fs::read_to_string(directory.path().join(HTML_REPORT_FILE)).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
}

/// Both nodes are down from 6 s to 30 s, so no status exists after time 0.
fn add_outage(run: &mut RunDescription) {
    let window = json!({
        "kind": "rollback", "rollback_s": 7.5, "nodes": [0, 1], "start_ms": 6_000, "end_ms": 30_000,
    });
    run.fault_windows.push(serde_json::from_value(window).unwrap());
    run.end_ms = 32_000;
    run.failed_attempts =
        [("<no_finality>".to_owned(), 28_000), ("undecided".to_owned(), 951)].into();
    run.failed_attempts_by_second = [(9, 28_000), (13, 951)].into();
}

#[test]
fn the_charts_show_an_outage_and_payments_at_their_finalization_time() {
    let directory = write_run(record_history, add_outage);
    let options = CheckOptions {
        directory: directory.path().into(),
        audit_logs: AuditLogs::Skipped,
        fault_windows_file: None,
    };
    let history = History::read_files(&options).unwrap();
    let [network, ..] = html::list_lag_series(&history);
    assert!(network.points.contains(&(29.0, 7.0)), "{:?}", network.points);
    let periods = build_report(&options, &history).unwrap().1;
    let rates = periods
        .iter()
        .map(|item| [item.offered_tps, item.finalized_tps, item.failed_attempts_per_s]);
    let expected = [[0.5, 0.0, 0.0], [0.0, 0.25, 0.0], [0.0, 0.0, 7_000.0]];
    assert_eq!(Vec::from_iter(rates.take(3)), expected);
}

#[test]
fn the_page_lists_failed_attempts_and_fault_parameters() {
    let directory = write_run(record_history, add_outage);
    check_directory(&directory, AuditLogs::Skipped).unwrap();
    let page = std::fs::read_to_string(directory.path().join(HTML_REPORT_FILE)).unwrap();
    for expected in [
        "failed attempts</dt><dd>28951<",
        "without a quorum</dt><dd>24.00 s<",
        "<td>&lt;no_finality&gt;<td>28000",
        "rollback_s = 7.5",
        "p99.9 latency",
    ] {
        assert!(page.contains(expected), "{expected}");
    }
}

#[test]
fn the_page_shows_a_completed_change_and_a_retired_node() {
    let directory = write_run(record_history, |run| {
        let text = "name = 'change'\nseed = 1\nduration_s = 8\nload = [{ tps = 1 }]\n\
            network = { nodes = 2, validators = 2, wallets = 2 }\n\
            change = [{ at_s = 1, remove = 'nodes:1' }]";
        run.scenario = Scenario::from_toml(text).unwrap();
        let [approved_ms, accepted_ms, handover_ms, finality_ms] = [1_000, 2_000, 3_000, 5_000];
        run.changes = vec![ChangeTimes { approved_ms, accepted_ms, handover_ms, finality_ms }];
    });
    check_directory(&directory, AuditLogs::Skipped).unwrap();
    let page = std::fs::read_to_string(directory.path().join(HTML_REPORT_FILE)).unwrap();
    for expected in [
        "<td>1<td>1.0 s<td>2.0 s<td>3.0 s<td>5.0 s",
        "handover: 3.0 s to 5.0 s",
        "not_ready: 0.0 s to 5.0 s",
        "retired: 5.0 s to 8.0 s",
    ] {
        assert!(page.contains(expected), "{expected}");
    }
}

#[test]
fn latencies_are_reported_before_the_first_fault_and_at_honest_entry_nodes() {
    let scenario = Scenario { duration_s: 40.0, ..Scenario::default() };
    let window = json!({
        "kind": "byzantine", "behavior": "withhold", "nodes": [1], "start_ms": 10_000, "end_ms": 40_000,
    });
    let fault_windows = vec![serde_json::from_value(window).unwrap()];
    let run =
        RunDescription { scenario, fault_windows, end_ms: 40_000, ..RunDescription::default() };
    let results = [(0, 1_000, PaymentState::Finalized, 1), (1, 12_000, PaymentState::Expired, 0)]
        .map(|(node, scheduled_ms, state, height)| PaymentResult {
            submission: Submission {
                outcome: SubmissionOutcome::Acknowledged,
                entry_node: NodeIndex(node),
                scheduled_ms,
                answer_delay_ms: 300,
                ..Submission::default()
            },
            second_entry_node: None,
            second_acknowledgement_delay_ms: None,
            state,
            height: Height(height),
        });
    let blocks = [BlockSample {
        node: NodeIndex(2),
        time_ms: 6_000,
        height: Height(1),
        ..Default::default()
    }];
    let summary = summarize_payments(
        &run,
        &run.build_timeline(),
        &blocks,
        &results,
        &Default::default(),
        &Default::default(),
    );
    assert_eq!((summary.finality.max, summary.counts.other_expired), (None, 1));
    let (latencies, honest) = (summary.latencies, summary.latencies.honest_entry.unwrap());
    assert_eq!((honest.finality_latency_ms.max, honest.payments.expired), (Some(5_000), 0));
    assert_eq!(latencies.pre_fault_latency_ms.unwrap().max, Some(5_000));
    assert_eq!(latencies.acknowledgement_latency_ms.max, Some(300));
    assert_eq!(latencies.finality_after_acknowledgement_ms.p50, Some(4_700));
}

#[test]
fn latency_does_not_end_at_a_restarted_node_before_it_is_ready() {
    let window = json!({ "kind": "kill", "nodes": [1], "start_ms": 100, "end_ms": 200 });
    let run = RunDescription {
        scenario: Scenario { duration_s: 40.0, ..Scenario::default() },
        fault_windows: vec![serde_json::from_value(window).unwrap()],
        end_ms: 40_000,
        ..RunDescription::default()
    };
    let results = [PaymentResult {
        submission: Submission::default(),
        second_entry_node: None,
        second_acknowledgement_delay_ms: None,
        state: PaymentState::Finalized,
        height: Height(1),
    }];
    let blocks = [(1, 9_000), (2, 6_000)].map(|(node, time_ms)| BlockSample {
        node: NodeIndex(node),
        time_ms,
        height: Height(1),
        ..BlockSample::default()
    });
    let timeline = run.build_timeline();
    for (time_ms, expected_ms) in [(5_000, 9_000), (9_000, 6_000)] {
        let status =
            StatusSample { node: NodeIndex(1), time_ms, is_ready: true, ..Default::default() };
        let liveness = check_liveness(&[status], &timeline);
        let summary =
            summarize_payments(&run, &timeline, &blocks, &results, &Default::default(), &liveness);
        assert_eq!(summary.finality.max, Some(expected_ms));
    }
}

#[test]
fn a_block_that_the_next_vote_round_finalizes_is_not_counted_as_confirmed() {
    let timeline = RunDescription { end_ms: 12_000, ..RunDescription::default() }.build_timeline();
    let samples = [(0, 4_999), (1, 5_010), (2, 1_700)].map(|(slot, finalized_ms)| SlotSample {
        slot: Slot(slot),
        proposer_rank: Some(0),
        justified_ms: Some(1_000),
        finalized_ms: Some(finalized_ms),
        ..SlotSample::default()
    });
    let counts = summarize_slots(&samples, Slot(0)..Slot(3), &timeline).counts;
    assert_eq!((counts.finalized_by_confirm, counts.finalized_in_slot), (2, 1));
}

#[test]
fn refusals_above_the_capacity_are_reported_apart() {
    let directory = write_run(record_history, |run| run.capacity_tps = 0);
    let report = check_directory(&directory, AuditLogs::Skipped).unwrap();
    assert_eq!(report["finality_latency_ms"]["max"], 4_500);
    assert_eq!(report["refused_above_capacity"], 1);
}

#[test]
fn an_unanswered_half_of_a_double_spend_is_invalid_if_rejected_and_in_no_block() {
    let scenario = Scenario { duration_s: 8.0, ..Scenario::default() };
    let run = RunDescription { scenario, ..RunDescription::default() };
    for (kind, state, height, expected_offered) in [
        (PaymentKind::RejectedDoubleSpend, PaymentState::Expired, 0, 0),
        (PaymentKind::RejectedDoubleSpend, PaymentState::Declined, 1, 1),
        (PaymentKind::DoubleSpend, PaymentState::Expired, 0, 1),
    ] {
        let submission =
            Submission { kind, outcome: SubmissionOutcome::Indeterminate, ..Default::default() };
        let result = PaymentResult {
            submission,
            second_entry_node: None,
            second_acknowledgement_delay_ms: None,
            state,
            height: Height(height),
        };
        let counts = summarize_payments(
            &run,
            &run.build_timeline(),
            &[],
            &[result],
            &Default::default(),
            &Default::default(),
        )
        .counts;
        assert_eq!(counts.offered, expected_offered, "{result:?}");
    }
}

#[test]
fn drift_has_the_median_and_the_maximum_of_each_quarter() {
    let record = |recorder: &Recorder| {
        record_history(recorder);
        for (time_ms, open_files) in [(0, 1.0), (1, 9.0), (1_999, 2.0), (6_000, 4.0), (8_000, 7.0)]
        {
            let rss_bytes = 10.0 * open_files * usage::BYTES_PER_MIB;
            let sample = UsageSample { time_ms, rss_bytes, open_files, ..Default::default() };
            recorder.append_observation(Observation::Usage(sample));
        }
    };
    let directory = write_run(record, |run| {
        run.disk_sizes = [0, 10, 20, 30, 40].map(|size| vec![size, size + 1, size + 5]);
    });
    let drift = &check_directory(&directory, AuditLogs::Skipped).unwrap()["drift"];
    for (pointer, expected) in [
        ("/finality_latency_ms/0/p50", json!(4_500)),
        ("/finality_latency_ms/1/p50", json!(null)),
        ("/rss_mib", json!([20.0, null, null, 40.0])),
        ("/max_rss_mib", json!([90.0, null, null, 40.0])),
        ("/open_files", json!([2.0, null, null, 4.0])),
        ("/max_open_files", json!([9.0, null, null, 4.0])),
        ("/data_bytes", json!([11, 21, 31, 41])),
        ("/max_data_bytes", json!([15, 25, 35, 45])),
    ] {
        assert_eq!(drift.pointer(pointer), Some(&expected), "{pointer}");
    }
}

#[test]
fn missing_evidence_or_an_exit_fails_the_run() {
    let empty_directory = tempfile::tempdir().unwrap();
    let add_exit: fn(&mut RunDescription) = |run| run.exit_messages.push("node 1 exited".into());
    for (directory, audit_logs, expected) in [
        (write_run(|_| {}, |_| {}), AuditLogs::Skipped, "recorded no finalized block"),
        (write_run(record_history, add_exit), AuditLogs::Skipped, "node 1 exited"),
        (
            write_run(record_history, |_| {}),
            AuditLogs::Directory(empty_directory.path().into()),
            "has no entries",
        ),
    ] {
        let report = check_directory(&directory, audit_logs).unwrap();
        assert_eq!(report["passed"], false);
        assert!(report["violations"].to_string().contains(expected), "{report}");
    }
}

#[test]
fn another_format_version_is_refused() {
    let directory = write_run(record_history, |run| run.format_version = 99);
    let error = check_directory(&directory, AuditLogs::Skipped).unwrap_err();
    assert!(error.to_string().contains("format_version 99"), "{error}");
}

#[test]
fn corrupt_records_give_an_error_or_a_verdict() {
    let directory = write_run(record_history, |_| {});
    let entries = std::fs::read_dir(directory.path().join(RECORDS_DIRECTORY)).unwrap();
    for path in entries.map(|entry| entry.unwrap().path()) {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let original = std::fs::read(&path).unwrap();
        std::fs::write(&path, &original[..original.len() - 2]).unwrap();
        assert!(check_directory(&directory, AuditLogs::Skipped).is_err(), "{path:?}");
        for _ in 0..100 {
            let mut bytes = original.clone();
            let index = rng.random_range(0..bytes.len());
            let value = [0xff, b'9', rng.random()][rng.random_range(0..3)];
            bytes[index..].iter_mut().take(rng.random_range(1..12)).for_each(|byte| *byte = value);
            std::fs::write(&path, bytes).unwrap();
            if let Ok(report) = check_directory(&directory, AuditLogs::Skipped) {
                assert_eq!(report["passed"], report["violations"] == json!([]));
            }
        }
        std::fs::write(&path, original).unwrap();
    }
}
