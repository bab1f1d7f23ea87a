//! The routes from which followers sync, and the status of a follower.

use serde_json::json;
use slotfin_api::{ApiConfig, UpstreamReport};
use slotfin_replica::SyncState;
use slotfin_types::{Hash, Slot, api::ErrorCode};

use crate::{
    client::{TestServer, assert_error},
    fake_node::{FakeNode, create_account},
};

#[tokio::test]
async fn a_poll_ends_with_a_later_round_or_its_timeout_also_on_a_node_that_is_not_ready() {
    let server = TestServer::start();
    server.set_sync_state(SyncState::Syncing);
    let fetch_report =
        async |query| server.get(&format!("/v1/finality?{query}")).await.text().await.unwrap();
    assert_eq!(fetch_report("wait_ms=1").await, "0");
    let (report, ()) = tokio::join!(fetch_report("after_round=4&wait_ms=120000"), async {
        for _ in 0..2 {
            fetch_report("wait_ms=20&after_round=100").await;
            server.node.finalize_block(Vec::new());
        }
    });
    assert_eq!(report, "8");
    let time_ms = server.get_json("/v1/status").await["time_ms"].to_string();
    assert_eq!(server.get("/v1/finality").await.headers()["Slotfin-Time-Ms"], time_ms);
    assert_eq!(server.post("/v1/sync", "old").await.bytes().await.unwrap().len(), 3_000);
}

#[tokio::test]
async fn a_candidate_ends_a_poll_that_prefers_it_unless_there_is_a_later_proof() {
    let server = TestServer::start();
    server.node.finalize_block(Vec::new());
    for (round, expected) in [(0, "4"), (4, "candidate")] {
        let url =
            format!("http://{}/v1/finality?after_round={round}&wait_ms=120000", server.address);
        let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
        let response = request.header("prefer", "candidate").send().await.unwrap();
        assert_eq!(response.text().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn proofs_and_recent_blocks_wait_for_the_rate_of_followers() {
    let max_follower_mbit_s = Some(1.try_into().unwrap());
    let server = TestServer::with_config(ApiConfig { max_follower_mbit_s, ..ApiConfig::default() });
    let start = std::time::Instant::now();
    // Each answer takes 48 ms of the rate, of which 500 ms may be sent ahead.
    for _ in 0..20 {
        assert_eq!(server.post("/v1/sync", "recent").await.bytes().await.unwrap().len(), 6_000);
    }
    assert_eq!(server.get("/v1/finality").await.status(), 200);
    assert!(start.elapsed().as_millis() >= 20 * 48 - 500);
}

#[tokio::test]
async fn bad_requests_and_disabled_routes_are_refused() {
    let server = TestServer::start();
    assert_error(server.post("/v1/sync", "x").await, 400, ErrorCode::Malformed, &["body"]).await;
    assert_error(
        server.post("/v1/sync", vec![0; 1_025]).await,
        413,
        ErrorCode::TooLarge,
        &["1024"],
    )
    .await;
    assert_error(
        server.get("/v1/finality?after_round=-1").await,
        400,
        ErrorCode::Malformed,
        &["after_round"],
    )
    .await;
    let server = TestServer::with_config(ApiConfig { serve_sync: false, ..ApiConfig::default() });
    for response in [server.get("/v1/finality").await, server.post("/v1/sync", "old").await] {
        assert_error(response, 404, ErrorCode::NotFound, &["api.serve_sync"]).await;
    }
}

fn start_follower(error: Option<&str>) -> TestServer {
    let (node, url, error) = (FakeNode::new(), "http://private:1".into(), error.map(String::from));
    node.state.lock().upstreams = Some(vec![UpstreamReport { url, claimed_slot: Slot(7), error }]);
    TestServer::with_node(node)
}

#[tokio::test]
async fn only_a_follower_is_stale_while_a_checkpoint_is_over_a_slot_ahead_of_its_clock() {
    let path = format!("/v1/accounts/{}", create_account(0));
    for (server, is_follower) in [(start_follower(None), true), (TestServer::start(), false)] {
        for (slot, is_ahead) in [(1, false), (2, true)] {
            server
                .node
                .status
                .send_modify(|status| status.justified.round = Slot(slot).to_vote_round());
            let status = server.get_json("/v1/status").await;
            assert_eq!(
                [&status["is_follower"], &status["is_stale"]],
                [is_follower, is_follower && is_ahead]
            );
            if is_follower && is_ahead {
                assert_eq!(status["diagnosis"]["code"], "clock_behind_chain");
                assert_error(
                    server.get(&path).await,
                    503,
                    ErrorCode::NoFinality,
                    &["ahead of its clock"],
                )
                .await;
            }
        }
    }
}

#[tokio::test]
async fn a_follower_that_has_just_started_reports_a_stall_only_once_it_is_stale() {
    let server = start_follower(None);
    server.set_sync_state(SyncState::Syncing);
    for (elapsed_ms, expected) in [(0, "waits for a checkpoint"), (60_000, "have stalled")] {
        server.node.state.lock().time_ms += elapsed_ms;
        let diagnosis = server.get_json("/v1/status").await["diagnosis"].take();
        assert_eq!(diagnosis["code"], "awaiting_finality");
        assert!(diagnosis["message"].as_str().unwrap().contains(expected), "{diagnosis}");
    }
}

#[tokio::test]
async fn a_stale_follower_that_is_importing_a_proven_block_does_not_blame_its_upstreams() {
    let server = start_follower(None);
    server.node.state.lock().time_ms += 60_000;
    server.node.status.send_modify(|status| status.justified.root = Hash([7; 32]));
    assert_eq!(server.get_json("/v1/status").await["diagnosis"]["code"], "catching_up");
}

#[tokio::test]
async fn only_the_metrics_name_the_url_of_a_failed_upstream() {
    let server = start_follower(Some("Connection refused"));
    server.node.status.send_modify(|status| status.is_quorum_reachable = false);
    let message = "no upstream of this follower answers; upstream 0: Connection refused";
    assert_eq!(
        server.get_json("/v1/status").await["diagnosis"],
        json!({"code": "no_upstream", "message": message})
    );
    assert_error(server.get("/health/serving").await, 503, ErrorCode::NoFinality, &["no upstream"])
        .await;
    let metrics = server.get("/metrics").await.text().await.unwrap();
    assert!(metrics.contains("slotfin_upstream_up{upstream=\"http://private:1\"} 0"));
    // A ratio of 0 would raise the alert for a lost quorum.
    assert!(!metrics.contains("slotfin_live_stake_ratio"));
}
