//! `/health/stop` on node 0 of three, whose stop needs both others.

use futures_util::future::join_all;
use slotfin_replica::PeerReport;
use slotfin_types::{
    Certificate, Change, ChangeError, ChangeVerifier, Genesis, Name, NodeIdentity, NodeIndex,
    NodeSignature, NodeUpdate, OperatorKey, Parallelism, Round, SignedChange, ValidatorEntry,
    ValidatorSet,
    api::{ErrorCode, SyncProgress},
    session_graph::SessionAnswer,
};

use crate::{
    client::{TestServer, assert_error},
    fake_node::FakeNode,
};

fn create_answer(peer: NodeIndex) -> SessionAnswer {
    SessionAnswer { peer, sessions: (0..3).collect(), may_be_stopping: false }
}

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
    node.state.get_mut().sessions = peers.map(create_answer).into();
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

#[tokio::test]
async fn a_needed_peer_that_keeps_asking_for_its_own_stop_forbids_this_one() {
    let server = start_server();
    server.node.state.lock().sessions[1].may_be_stopping = true;
    let response = server.get("/health/stop").await;
    assert_error(response, 503, ErrorCode::NoFinality, &["may stop too: 2;"]).await;
}

struct TrustingVerifier;

impl ChangeVerifier for TrustingVerifier {
    fn verify_certificate(&self, _: &Certificate) -> bool {
        true
    }

    fn verify_change_signatures(
        &self,
        _: &SignedChange,
        _: &ValidatorSet,
        _: &ValidatorSet,
        _: Parallelism,
    ) -> Result<(), ChangeError> {
        Ok(())
    }
}

/// Makes `change` pending, with the acceptances of `accepting_nodes`.
fn set_pending_change(server: &TestServer, change: Change, accepting_nodes: &[u32]) {
    let list_signatures = |nodes: &[u32]| {
        let sign_change = |node| NodeSignature { node, signature: Default::default() };
        nodes.iter().copied().map(NodeIndex).map(sign_change).collect()
    };
    let signed = SignedChange {
        change: Change { chain_id: server.node.spec.chain_id, ..change },
        approvals: list_signatures(&[0, 1, 2]),
        acceptances: list_signatures(accepting_nodes),
    };
    let verified = TrustingVerifier.verify_change(
        &server.node.spec,
        signed.into(),
        Parallelism::CallingThread,
    );
    server.node.state.lock().pending_change = Some(verified.unwrap().into());
}

#[tokio::test]
async fn a_node_that_the_set_of_an_accepted_change_needs_may_not_stop() {
    let server = start_server();
    let change = Change { removed_nodes: vec![NodeIndex(2)], ..Change::default() };
    set_pending_change(&server, change.clone(), &[]);
    assert_eq!(server.get("/health/stop").await.status(), 200);
    set_pending_change(&server, change, &[0, 1]);
    let response = server.get("/health/stop").await;
    assert_error(response, 503, ErrorCode::NoFinality, &["the accepted change"]).await;
}

#[tokio::test]
async fn a_joining_node_counts_for_a_stop_if_it_has_accepted_and_answers() {
    let server = start_server();
    let mut validator = ValidatorEntry {
        public_key: Default::default(),
        proof_of_possession: Default::default(),
        stake: 1,
    };
    validator.public_key.0[0] = 9;
    let update = NodeUpdate {
        node: NodeIndex(3),
        name: Name("east".into()),
        identity: NodeIdentity([9; 32]),
        operator_key: OperatorKey([9; 32]),
        validators: vec![validator],
    };
    let change = Change { nodes: vec![update], ..Change::default() };
    set_pending_change(&server, change.clone(), &[0, 1, 2, 3]);
    let response = server.get("/health/stop").await;
    assert_error(response, 503, ErrorCode::NoFinality, &["their new keys: 3."]).await;
    server.node.state.lock().sessions.push(create_answer(NodeIndex(3)));
    assert_eq!(server.get("/health/stop").await.status(), 200);
    set_pending_change(&server, change, &[0, 1, 2]);
    let response = server.get("/health/stop").await;
    assert_error(response, 503, ErrorCode::NoFinality, &["their new keys: 3."]).await;
}
