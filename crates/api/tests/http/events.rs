//! The server-sent event stream.

use futures_util::future::join_all;
use reqwest::{Method, Response};
use slotfin_replica::SyncState;
use slotfin_types::{
    Height,
    api::{BlockResponse, ErrorCode},
};

use crate::{
    client::TestServer,
    fake_node::{create_account, create_payment},
};

struct EventReader {
    response: Response,
    buffer: String,
}

impl EventReader {
    fn new(response: Response) -> Self {
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { response, buffer: String::new() }
    }

    /// `None` at the end of the stream.
    async fn read_block(&mut self) -> Option<BlockResponse> {
        loop {
            let Some(end) = self.buffer.find("\n\n") else {
                self.buffer += str::from_utf8(&self.response.chunk().await.unwrap()?).unwrap();
                continue;
            };
            let event: String = self.buffer.drain(..end + 2).collect();
            if !event.starts_with(':') {
                let (fields, data) = event.split_once("data: ").unwrap();
                let block: BlockResponse = serde_json::from_str(data).unwrap();
                assert_eq!(fields, format!("event: finalized_block\nid: {}\n", block.height));
                return Some(block);
            }
        }
    }

    async fn read_height(&mut self) -> Option<u64> {
        Some(self.read_block().await?.height.0)
    }
}

#[tokio::test]
async fn has_no_gap_between_history_and_new_blocks() {
    let server = TestServer::start();
    let node = server.node.clone();
    (0..20).for_each(|_| node.finalize_block(Vec::new()));
    let mut reader = EventReader::new(server.get("/v1/events?from_height=0").await);
    let writer =
        std::thread::spawn(move || (20..300).for_each(|_| node.finalize_block(Vec::new())));
    for expected_height in 0..=300 {
        assert_eq!(reader.read_height().await, Some(expected_height));
    }
    writer.join().unwrap();
}

#[tokio::test]
async fn starts_at_the_requested_height() {
    let server = TestServer::start();
    (0..3).for_each(|_| server.node.finalize_block(Vec::new()));
    let request = server.build_request(Method::GET, "/v1/events?from_height=0");
    let streams = [
        (request.header("Last-Event-ID", "1").send().await.unwrap(), 2),
        (server.get("/v1/events").await, 4),
        (server.get("/v1/events?from_height=5").await, 5),
    ];
    (3..5).for_each(|_| server.node.finalize_block(Vec::new()));
    for (response, expected_height) in streams {
        assert_eq!(EventReader::new(response).read_height().await, Some(expected_height));
    }
}

#[tokio::test]
async fn filters_by_recipient_from_one_read_of_the_block() {
    let server = TestServer::start();
    let mut payments: Vec<_> = (0..2_000).map(|index| create_payment(index, index % 5)).collect();
    // This key shares the prefix by which the recipient index is sorted.
    payments[0].recipient.0[31] ^= 1;
    let paths = [0, 1, 4, 5]
        .map(|index| (index, format!("/v1/events?recipient={}", create_account(index))));
    let responses = join_all(paths.iter().map(|(_, path)| server.get(path))).await;
    server.node.finalize_block(payments.clone());
    for ((index, _), response) in paths.iter().zip(responses) {
        let block = EventReader::new(response).read_block().await.unwrap();
        let expected =
            payments.iter().filter(|payment| payment.recipient == create_account(*index));
        let expected_ids: Vec<_> =
            expected.map(|payment| server.node.compute_id(payment)).collect();
        let ids: Vec<_> = block.payments.unwrap().iter().map(|payment| payment.id).collect();
        assert_eq!(ids, expected_ids);
    }
    assert_eq!(server.node.state.lock().block_read_count, 1);
}

#[tokio::test]
async fn a_cached_block_is_not_served_after_a_sync_has_left_it_unlinked() {
    let server = TestServer::start();
    (0..9).for_each(|_| server.node.finalize_block(Vec::new()));
    for height in [2, 9] {
        let path = format!("/v1/blocks/{height}?payments=true");
        assert_eq!(server.get(&path).await.status(), 200);
        server.node.state.lock().unavailable_heights.insert(Height(height), ErrorCode::Syncing);
        server.node.state.lock().gap_count += 1;
        assert_eq!(server.get(&path).await.status(), 503);
    }
}

#[tokio::test]
async fn ends_before_a_missing_block_instead_of_skipping_it() {
    let server = TestServer::start();
    (0..3).for_each(|_| server.node.finalize_block(Vec::new()));
    server.node.state.lock().unavailable_heights.insert(Height(2), ErrorCode::Syncing);
    let mut reader = EventReader::new(server.get("/v1/events?from_height=1").await);
    assert_eq!([reader.read_height().await, reader.read_height().await], [Some(1), None]);
}

#[tokio::test]
async fn ends_when_the_node_is_no_longer_ready_or_stops() {
    let server = TestServer::start();
    let mut reader = EventReader::new(server.get("/v1/events").await);
    server.set_sync_state(SyncState::Syncing);
    assert_eq!(reader.read_height().await, None);
    server.set_sync_state(SyncState::Ready);
    let mut reader = EventReader::new(server.get("/v1/events").await);
    drop(server);
    assert_eq!(reader.read_height().await, None);
}

#[tokio::test]
async fn a_stream_above_the_tip_gets_keep_alives_while_blocks_are_finalized() {
    let server = TestServer::start();
    let mut response = server.get("/v1/events?from_height=1000000").await;
    let finalize_blocks = async {
        loop {
            server.node.finalize_block(Vec::new());
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        chunk = response.chunk() => assert_eq!(chunk.unwrap().unwrap(), ": keep-alive\n\n"),
        () = finalize_blocks => {}
    }
}
