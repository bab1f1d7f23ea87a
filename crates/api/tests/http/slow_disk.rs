//! Disk reads that stall, and the threads on which they run.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use slotfin_api::{ApiConfig, ApiServer, ThreadHooks};
use slotfin_types::Height;

use crate::{
    client::{TestServer, wait_until},
    fake_node::{FakeNode, create_payment},
    http2::trust_loopback,
    limits::send_bytes,
};

/// Stalls the disk until it is dropped, so that the server of a failed test can stop.
struct DiskStall<'a>(&'a FakeNode);

impl<'a> DiskStall<'a> {
    fn new(node: &'a FakeNode) -> Self {
        node.state.lock().first_stalled_read = Some(0);
        Self(node)
    }
}

impl Drop for DiskStall<'_> {
    fn drop(&mut self) {
        self.0.state.lock().first_stalled_read = None;
    }
}

fn start_single_worker() -> TestServer {
    let max_threads = 1.try_into().unwrap();
    TestServer::with_config(trust_loopback(ApiConfig { max_threads, ..ApiConfig::default() }))
}

#[tokio::test]
async fn a_stalled_read_of_a_new_receipt_blocks_no_other_request() {
    let (server, payment) = (start_single_worker(), create_payment(1, 0));
    server.node.finalize_block(vec![payment]);
    server.node.state.lock().are_receipts_cached = true;
    let _stall = DiskStall::new(&server.node);
    let request =
        format!("GET /v1/payments/{}/receipt HTTP/1.0\r\n\r\n", server.node.compute_id(&payment));
    let _socket = send_bytes(&server, request.as_bytes()).await;
    wait_until(async || !server.node.state.lock().read_heights.is_empty()).await;
    assert_eq!(server.get("/health/live").await.status(), 200);
}

#[tokio::test]
async fn a_slow_summary_of_the_validator_set_blocks_no_other_request() {
    let server = start_single_worker();
    server.node.state.lock().is_pending_change_on_disk = true;
    let _stall = DiskStall::new(&server.node);
    let _socket = send_bytes(&server, b"GET /v1/validators HTTP/1.0\r\n\r\n").await;
    wait_until(async || !server.node.state.lock().read_heights.is_empty()).await;
    assert_eq!(server.get("/health/live").await.status(), 200);
}

/// The first reads after 60 requests for height 0, and another client's for height 1. `None` if the
/// machine was so slow that queued requests may have reached their timeout of 5 s.
async fn record_read_order() -> Option<Vec<Height>> {
    let start = std::time::Instant::now();
    let is_late = || start.elapsed().as_secs() >= 5;
    let server = start_single_worker();
    server.node.finalize_block(Vec::new());
    let (_stall, mut sockets) = (DiskStall::new(&server.node), Vec::new());
    for height in [0; 60].into_iter().chain([1]) {
        let request = format!(
            "GET /v1/blocks/{height}?payments=false HTTP/1.0\r\nx-forwarded-for: 192.0.2.{height}\r\n\r\n"
        );
        sockets.push(send_bytes(&server, request.as_bytes()).await);
    }
    let expected_line = format!("slotfin_http_connections {}", sockets.len() + 1);
    wait_until(async || server.has_metric_line(&expected_line).await || is_late()).await;
    server.get("/v1/status").await;
    server.node.state.lock().first_stalled_read = Some(10);
    wait_until(async || server.node.state.lock().read_heights.len() >= 12 || is_late()).await;
    let heights = server.node.state.lock().read_heights.clone();
    (!is_late()).then_some(heights)
}

#[tokio::test]
async fn a_backlog_of_header_reads_does_not_precede_another_client_s_read() {
    let mut order = None;
    wait_until(async || {
        order = record_read_order().await;
        order.is_some()
    })
    .await;
    let heights = order.unwrap();
    assert!(heights.contains(&Height(1)), "{heights:?}");
}

/// Without one, Tokio panics at the first read for which the operating system refuses a thread.
#[tokio::test]
async fn a_blocking_thread_outlasts_tokio_s_idle_timeout() {
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    struct ThreadGuard;
    impl Drop for ThreadGuard {
        fn drop(&mut self) {
            HAS_ENDED.store(true, Ordering::Relaxed);
        }
    }
    thread_local!(static GUARD: ThreadGuard = const { ThreadGuard });
    let prepare_blocking_thread = || GUARD.with(|_| {});
    let hooks = ThreadHooks { prepare_blocking_thread, ..ThreadHooks::default() };
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _server =
        ApiServer::start(ApiConfig::default(), listener, Arc::new(FakeNode::new()), hooks);
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    assert!(!HAS_ENDED.load(Ordering::Relaxed));
}
