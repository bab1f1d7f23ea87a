//! A node that is not ready, or is stale, names the cause in its status.

use serde_json::Value;
use slotfin_replica::{SigningBlocker, SyncState};
use slotfin_types::{Shedding, Slot, Stake, api::UplinkStatus};

use crate::client::TestServer;

#[tokio::test]
async fn the_status_names_the_most_specific_cause() {
    let server = TestServer::start();
    let node = &server.node;
    let get_code = async || server.get_json("/v1/status").await["diagnosis"]["code"].clone();
    let set_clock = |slot| node.state.lock().time_ms = node.spec.clock.get_slot_start(Slot(slot));
    assert_eq!(get_code().await, Value::Null);
    node.status.send_modify(|status| status.sync_state = SyncState::Syncing);
    assert_eq!(get_code().await, "awaiting_finality");

    node.status.send_modify(|status| status.sync_state = SyncState::Ready);
    node.finalize_block(Vec::new());
    set_clock(9);
    assert_eq!(get_code().await, "awaiting_finality");
    node.status.send_modify(|status| status.live_stake = Stake(1));
    assert_eq!(get_code().await, "no_live_quorum");

    node.status.send_modify(|status| status.sync_state = SyncState::Recovering);
    for (blocker, expected_code) in [
        (SigningBlocker::Recovering, "recovering"),
        (SigningBlocker::DataLoss, "data_loss"),
        (SigningBlocker::NoQuorumConnected, "no_quorum_connected"),
    ] {
        node.status.send_modify(|status| status.signing_blocker = Some(blocker));
        assert_eq!(get_code().await, expected_code);
    }
    node.state.lock().versions.incompatible_nodes = vec![slotfin_types::NodeIndex(1)];
    let diagnosis = server.get_json("/v1/status").await["diagnosis"].take();
    assert_eq!(diagnosis["code"], "version_mismatch");
    assert!(diagnosis["message"].as_str().unwrap().contains("nodes [1] run release 353a9c9"));
    set_clock(1);
    assert_eq!(get_code().await, "clock_behind_chain");
    node.status.send_modify(|status| status.clock_offset_ms = -9_000);
    assert_eq!(get_code().await, "clock_skew");
}

#[tokio::test]
async fn the_status_and_the_metrics_show_the_upload_rate_and_the_shedding() {
    let server = TestServer::start();
    let uplink = UplinkStatus {
        measured_mbit_s: Some(4),
        typical_mbit_s: Some(10),
        is_slow: true,
        shedding: Shedding::NoConfirmRound,
    };
    server.node.status.send_modify(|status| status.uplink = uplink);
    let expected = serde_json::json!({
        "measured_mbit_s": 4, "typical_mbit_s": 10, "is_slow": true, "shedding": "no_confirm_round",
    });
    assert_eq!(server.get_json("/v1/status").await["uplink"], expected);
    let metrics = server.get("/metrics").await.text().await.unwrap();
    for expected_line in [
        "slotfin_uplink_measured_bytes_per_second 500000",
        "slotfin_uplink_typical_bytes_per_second 1250000",
        "slotfin_uplink_slow 1",
        "slotfin_shedding_level 2",
    ] {
        assert!(metrics.lines().any(|line| line == expected_line), "{expected_line}");
    }
}

#[tokio::test]
async fn a_node_whose_pool_refuses_every_payment_for_its_clock_is_unhealthy() {
    let server = TestServer::start();
    (0..3).for_each(|_| server.node.finalize_block(Vec::new()));
    server.node.state.lock().refusal = Some(slotfin_types::api::ErrorCode::NoFinality);
    crate::client::wait_until(async || server.get("/health").await.status() == 503).await;
    assert_eq!(server.get_json("/v1/status").await["diagnosis"]["code"], "clock_behind_chain");
    server.node.state.lock().refusal = None;
    assert_eq!(server.get("/health").await.status(), 200);
}

#[tokio::test]
async fn the_live_stake_of_a_previous_set_does_not_exceed_the_total_stake() {
    let server = TestServer::start();
    server.node.status.send_modify(|status| status.live_stake.0 = 4);
    let status = server.get_json("/v1/status").await;
    assert_eq!(status["live_stake"], status["total_stake"]);
}

#[tokio::test]
async fn a_validator_that_finalizes_but_cannot_sign_has_a_diagnosis() {
    let server = TestServer::start();
    server.node.status.send_modify(|status| {
        status.signing_blocker = Some(slotfin_replica::SigningBlocker::ClockSkew);
        status.clock_offset_ms = 3_000;
    });
    assert_eq!(server.get_json("/v1/status").await["diagnosis"]["code"], "clock_skew");
    assert_eq!(server.get("/health").await.status(), 503);
    assert_eq!(server.get("/health/serving").await.status(), 200);
}

#[tokio::test]
async fn a_node_that_lacks_history_serves_but_is_not_healthy() {
    let server = TestServer::start();
    for (stage, query, expected_status) in [
        ("backfill", "", 503),
        ("backfill", "?max_missing_blocks=6", 503),
        ("backfill", "?max_missing_blocks=7", 200),
        ("backfill", "?max_missing_blocks=-1", 400),
        ("blocks", "?max_missing_blocks=7", 503),
    ] {
        server.node.state.lock().sync_progress = Some(slotfin_types::api::SyncProgress {
            stage: stage.into(),
            completed_count: 3,
            total_count: 10,
            missing_heights: Vec::new(),
        });
        let response = server.get(&format!("/health{query}")).await;
        assert_eq!(response.status(), expected_status, "{stage} {query}");
        assert_eq!(server.get("/health/serving").await.status(), 200);
    }
    let fetch_metrics = async || server.get("/metrics").await.text().await.unwrap();
    assert!(fetch_metrics().await.contains("\nslotfin_healthy 0"));
    server.node.state.lock().sync_progress = None;
    assert!(fetch_metrics().await.contains("\nslotfin_healthy 1"));
}

#[tokio::test]
async fn a_node_that_replicates_no_payment_is_unhealthy() {
    let server = TestServer::start();
    server.node.state.lock().is_observer = true;
    server.node.state.lock().is_replication_stalled = true;
    for amount in 1..=20 {
        let body = serde_json::to_vec(&crate::fake_node::create_payment(amount, 0)).unwrap();
        assert_eq!(server.post("/v1/payments", body).await.status(), 504);
    }
    crate::client::wait_until(async || server.get("/health").await.status() == 503).await;
    assert_eq!(server.get_json("/v1/status").await["diagnosis"]["code"], "admission_closed");
    server.node.state.lock().is_replication_stalled = false;
    assert_eq!(server.get("/health").await.status(), 200);
}

#[tokio::test]
async fn a_node_with_a_quorum_of_stake_is_healthy_although_its_peers_confirm_late() {
    let server = TestServer::start();
    server.node.state.lock().is_replication_stalled = true;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(server.get("/health").await.status(), 200);
}
