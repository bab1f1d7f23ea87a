//! `/health/stop` on node 0 of three, whose stop needs both others.

use futures_util::future::join_all;
use slotfin_replica::PeerReport;
use slotfin_types::{
    Genesis, NodeIndex, Round,
    api::{ErrorCode, SyncProgress},
};

use crate::{
    client::{TestServer, assert_error},
    fake_node::FakeNode,
};

fn start_server() -> TestServer {
    let genesis = Genesis::without_keys(3, (0..3).map(|index| (NodeIndex(index), 1)));
    let mut node = FakeNode::from_genesis(Genesis { slot_duration_ms: 2_000, ..genesis });
    let peers = [1, 2].map(NodeIndex);
    let create_report = |node| PeerReport {
        node,
        is_reachable: true,
        is_live: true,
        missed_vote_count: 0,
        round_trip_ms: 0,
        clock_offset_ms: 0,
        lock_round: Round(0),
        finalized_round: Round(0),
        data_loss: None,
        job_time_percent: 100,
        upload_mbit_s: None,
        has_slow_uplink: false,
    };
    node.state.get_mut().peers = peers.map(create_report).into();
    node.state.get_mut().sessions = peers.map(|peer| (peer, (0..3).collect())).into();
    TestServer::with_node(node)
}

#[tokio::test]
async fn concurrent_checks_reuse_no_answer_from_before_a_peer_fell_silent() {
    let server = start_server();
    assert_eq!(server.get("/health/stop").await.status(), 200);
    server.node.state.lock().sessions.pop();
    for response in join_all([(); 3].map(|()| server.get("/health/stop"))).await {
        assert_error(response, 503, ErrorCode::NoFinality, &["silent or not live: 2;"]).await;
    }
}

#[tokio::test]
async fn a_peer_that_answers_but_is_not_live_is_no_signer() {
    let server = start_server();
    server.node.state.lock().peers[0].is_live = false;
    let response = server.get("/health/stop").await;
    assert_error(response, 503, ErrorCode::NoFinality, &["silent or not live: 1;"]).await;
}

#[tokio::test]
async fn missing_history_fails_the_health_check_but_forbids_no_stop() {
    let server = start_server();
    server.node.state.lock().sync_progress = Some(SyncProgress {
        stage: "backfill".into(),
        completed_count: 0,
        total_count: 5,
        missing_heights: Vec::new(),
    });
    assert_eq!(server.get("/health").await.status(), 503);
    assert_eq!(server.get("/health/stop").await.status(), 200);
}
