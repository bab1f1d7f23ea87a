//! Slow clients within a small memory budget.

use futures_util::{StreamExt as _, stream::FuturesUnordered};
use slotfin_api::ApiConfig;
use slotfin_types::{
    PaymentId,
    api::{BlockResponse, ErrorCode},
};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

use crate::{
    client::{TEST_TIMEOUT, TestServer, assert_error, wait_until},
    fake_node::{FakeNode, create_payment},
    limits::{read_until_closed, send_bytes},
};

/// For one client in `start_server`.
const MAX_CONNECTIONS: usize = 60;

/// It has two large chunks, and memory for one old block at a time.
fn start_server() -> TestServer {
    let timeout_ms = 600_000.try_into().unwrap();
    TestServer::with_config(ApiConfig {
        memory_bytes: 4 << 20,
        header_timeout_ms: timeout_ms,
        send_timeout_ms: timeout_ms,
        ..ApiConfig::default()
    })
}

/// The JSON of each block exceeds the socket buffers.
fn finalize_large_blocks(server: &TestServer, block_count: u64) {
    let payment = create_payment(1, 0);
    for _ in 0..block_count {
        let payments = (0..20_000).map(|amount| slotfin_types::Payment { amount, ..payment });
        server.node.finalize_block(payments.collect());
    }
}

#[tokio::test]
async fn a_new_connection_replaces_a_stalled_one() {
    for request in ["GET /health HTTP/1.1\r\nx: ", "GET /v1/events?from_height=1 HTTP/1.1\r\n\r\n"]
    {
        let (server, mut sockets) = (start_server(), Vec::new());
        finalize_large_blocks(&server, 1);
        for _ in 0..MAX_CONNECTIONS {
            sockets.push(send_bytes(&server, request.as_bytes()).await);
        }
        wait_until(async || server.get("/v1/status").await.status() == 200).await;
    }
}

#[tokio::test]
async fn a_working_stream_is_not_replaced() {
    let (server, mut streams) = (start_server(), Vec::new());
    for _ in 0..MAX_CONNECTIONS {
        streams.push(server.get("/v1/events").await.error_for_status().unwrap());
    }
    tokio::time::sleep(std::time::Duration::from_millis(1_200)).await;
    let expected = ["memory.budget_mib (60)"];
    assert_error(server.get("/v1/status").await, 429, ErrorCode::Overloaded, &expected).await;
}

#[tokio::test]
async fn slow_readers_of_old_blocks_stop_no_other_client_and_lose_no_payment() {
    let (server, mut slow_responses) = (start_server(), Vec::new());
    finalize_large_blocks(&server, 7);
    (0..3).for_each(|_| server.node.finalize_block(Vec::new()));
    for height in 1..=6 {
        slow_responses.push(server.get(&format!("/v1/blocks/{height}")).await);
    }
    let mut stream = server.get("/v1/events?from_height=7").await.error_for_status().unwrap();
    let mut line_count = 0;
    // Each of the four events has four lines.
    while line_count < 16 {
        let chunk = stream.chunk().await.unwrap().unwrap();
        line_count += chunk.iter().filter(|byte| **byte == b'\n').count();
    }
    for response in slow_responses {
        let payments = response.json::<BlockResponse>().await.unwrap().payments.unwrap();
        assert!(payments.iter().map(|payment| payment.amount).eq(0..20_000));
    }
}

#[tokio::test]
async fn large_request_heads_are_bounded_and_the_largest_client_gives_way() {
    let (server, mut sockets) = (start_server(), Vec::new());
    let request = format!("GET /health HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(12_000));
    let mut is_answered = async |host| {
        let mut socket = send_from_host(&server, host, &request).await;
        let result = socket.read_u8().await;
        sockets.push(socket);
        result.is_ok()
    };
    // Each takes 128 KiB, so 22 exceed the memory for requests.
    for host in [2, 3] {
        let mut answered_count = 0;
        while is_answered(host).await {
            answered_count += 1;
            assert!(answered_count < 22, "the heads exceed the memory");
        }
    }
    assert!(is_answered(4).await, "the heads of other clients have excluded one");
    // One more asks for the metrics.
    wait_until(async || read_metric(&server, "slotfin_http_connections").await <= 22).await;
    let large_body = serde_json::to_vec(&vec![create_payment(1, 0); 100]).unwrap();
    assert_eq!(server.post("/v1/payments/batch", large_body).await.status(), 200);
    assert_eq!(server.get("/v1/blocks/0").await.json::<BlockResponse>().await.unwrap().height.0, 0);
}

#[tokio::test]
async fn an_unread_http1_response_counts_toward_the_memory() {
    let server = TestServer::with_config(ApiConfig {
        body_timeout_ms: 600_000.try_into().unwrap(),
        header_timeout_ms: 600_000.try_into().unwrap(),
        send_timeout_ms: 600_000.try_into().unwrap(),
        ..ApiConfig::default()
    });
    let body = format!("[{}]", vec![format!("{:?}", "z".repeat(80)); 1_000].join(","));
    let request =
        format!("POST /v1/payments/batch HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    let mut socket = socket.connect(server.address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    // Unlike a read, this does not open the receive window.
    socket.peek(&mut [0]).await.unwrap();
    let metrics = server.get("/metrics").await.text().await.unwrap();
    let value = metrics.lines().find_map(|line| line.strip_prefix("slotfin_http_request_bytes "));
    assert!(value.unwrap().parse::<usize>().unwrap() > body.len(), "{value:?}");
    drop(socket);
    server.wait_for_metric("slotfin_http_request_bytes", 0).await;
}

#[tokio::test]
async fn a_block_declares_its_length_so_that_a_proxy_cannot_hide_its_truncation() {
    let server = start_server();
    finalize_large_blocks(&server, 1);
    for path in ["/v1/blocks/0", "/v1/blocks/1"] {
        let response = server
            .build_request(reqwest::Method::GET, path)
            .header("x-forwarded-for", "192.0.2.1")
            .send()
            .await
            .unwrap();
        assert!(response.headers().contains_key("content-length"));
        response.json::<BlockResponse>().await.unwrap();
    }
}

#[tokio::test]
async fn a_flood_of_connections_does_not_close_another_client_s_idle_one() {
    let (server, mut sockets) = (start_server(), Vec::new());
    let mut idle_socket = connect_from_host(&server, 2).await;
    // In the second round, the flood's own connections are stalled too.
    for _ in 0..2 {
        tokio::time::sleep(std::time::Duration::from_millis(1_200)).await;
        for host in [3, 4].repeat(MAX_CONNECTIONS - 1) {
            sockets.push(connect_from_host(&server, host).await);
        }
        // Its answer follows the acceptance of all earlier connections.
        let mut socket = connect_from_host(&server, 3).await;
        socket.write_all(b"GET /health/live HTTP/1.0\r\n\r\n").await.unwrap();
        socket.read_u8().await.unwrap();
    }
    idle_socket.write_all(b"GET /health/live HTTP/1.0\r\n\r\n").await.unwrap();
    idle_socket.read_u8().await.unwrap();
}

async fn connect_from_host(server: &TestServer, host: u8) -> tokio::net::TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(server.address).await.unwrap()
}

async fn read_metric(server: &TestServer, name: &str) -> usize {
    let metrics = server.get("/metrics").await.text().await.unwrap();
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap().parse().unwrap()
}

async fn send_from_host(server: &TestServer, host: u8, request: &str) -> tokio::net::TcpStream {
    let mut socket = connect_from_host(server, host).await;
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

#[tokio::test]
async fn the_waits_and_streams_of_two_clients_exclude_no_third() {
    let wait_path = format!("/v1/payments/{}?wait_ms=120000", "ff".repeat(32));
    for (path, metric) in
        [(&*wait_path, "slotfin_http_waits"), ("/v1/events", "slotfin_http_event_streams")]
    {
        let (server, mut sockets) = (start_server(), Vec::new());
        let request = format!("GET {path} HTTP/1.1\r\n\r\n");
        // Those that fill the table are opened without a scrape, whose connection could replace one.
        for host in [2, 3].repeat(MAX_CONNECTIONS) {
            sockets.push(send_from_host(&server, host, &request).await);
        }
        wait_until(async || read_metric(&server, metric).await > MAX_CONNECTIONS).await;
        for _ in 0..10 {
            let mut socket = send_from_host(&server, 4, "GET /v1/events HTTP/1.1\r\n\r\n").await;
            let mut status_line = [0; 12];
            socket.read_exact(&mut status_line).await.unwrap();
            assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 200");
            sockets.push(socket);
        }
    }
}

#[tokio::test]
async fn a_flood_from_ten_addresses_does_not_close_an_idle_connection() {
    let (server, mut sockets) = (start_server(), Vec::new());
    let mut idle_socket = connect_from_host(&server, 2).await;
    server.wait_for_metric("slotfin_http_connections", 2).await;
    for host in (3..13).cycle().take(80) {
        let mut socket = connect_from_host(&server, host).await;
        socket.write_all(b"GET /v1/events HTTP/1.1\r\n\r\n").await.unwrap();
        socket.read_u8().await.unwrap();
        sockets.push(socket);
        tokio::time::sleep(std::time::Duration::from_millis(30)).await;
    }
    let _ = idle_socket.write_all(b"GET /health/live HTTP/1.0\r\n\r\n").await;
    assert!(idle_socket.read_u8().await.is_ok(), "a flood has closed an idle connection");
}

/// The memory for requests holds the look-ups of 2 batches, beside the connections.
#[tokio::test]
async fn the_status_batches_of_all_clients_share_the_memory_during_their_look_ups() {
    const CLIENT_COUNT: u8 = 30;
    let (server, id) = (start_server(), PaymentId::default());
    let body = serde_json::to_string(&vec![id; 1_000]).unwrap();
    let request = format!(
        "POST /v1/payments/statuses HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let (stall, mut sockets) = (LookupStall::new(&server.node, id), Vec::new());
    let mut first_socket = connect_from_host(&server, 2).await;
    first_socket.write_all(request.as_bytes()).await.unwrap();
    server.wait_for_metric("slotfin_http_request_bytes", 640_000).await;
    for host in 3..2 + CLIENT_COUNT {
        let mut socket = connect_from_host(&server, host).await;
        socket.write_all(request.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    let mut responses = FuturesUnordered::from_iter(sockets.into_iter().map(read_until_closed));
    let find_refusal = async {
        while !responses.next().await?.contains("memory.budget_mib") {}
        Some(())
    };
    let refusal = tokio::time::timeout(TEST_TIMEOUT, find_refusal).await;
    assert_eq!(refusal, Ok(Some(())), "the batches exceed the memory");
    drop((stall, responses));
    let response = read_until_closed(first_socket).await;
    assert!(response.starts_with("HTTP/1.0 200"), "an equal batch has evicted one: {response}");
    server.wait_for_metric("slotfin_http_request_bytes", 0).await;
    assert_eq!(server.post("/v1/payments/statuses", body).await.status(), 200);
}

/// The memory for requests holds 3 of these batches, and one client's share 2.
#[tokio::test]
async fn each_item_of_a_batch_counts_toward_the_memory_however_short_it_is() {
    let payment = serde_json::to_string(&create_payment(1, 0)).unwrap();
    let transaction = serde_json::to_string(&crate::transactions::create_split(1)).unwrap();
    for (path, item) in [("/v1/payments/batch", payment), ("/v1/transactions", transaction)] {
        let (server, body) = (start_server(), format!("[{item}{}]", ",0".repeat(999)));
        server.node.state.lock().is_pool_blocked = true;
        let request =
            format!("POST {path} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut sockets = Vec::new();
        for host in [2, 2, 3] {
            sockets.push(send_from_host(&server, host, &request).await);
            wait_until(async || server.node.state.lock().submission_count == sockets.len()).await;
        }
        let read_response = async |socket| {
            let response = tokio::time::timeout(TEST_TIMEOUT, read_until_closed(socket)).await;
            response.expect("the batches exceed the memory")
        };
        let response = read_response(send_from_host(&server, 2, &request).await).await;
        assert!(response.starts_with("HTTP/1.0 429"), "{response}");
        assert_eq!(server.node.state.lock().submission_count, 3, "a refusal had an effect");

        sockets.push(send_from_host(&server, 4, &request).await);
        let response = read_response(sockets.remove(0)).await;
        assert!(response.starts_with("HTTP/1.0 504"), "{response}");
        assert_eq!(response.matches("null").count(), 1_000);
        drop(sockets);
        server.wait_for_metric("slotfin_http_request_bytes", 0).await;
    }
}

/// The 80 connections leave 128 KiB of the memory for requests, and the batch takes 250 KiB.
#[tokio::test]
async fn a_batch_is_admitted_while_streams_hold_all_connections() {
    let (server, mut sockets) = (start_server(), Vec::new());
    for host in [2, 3].repeat(40) {
        let mut socket = send_from_host(&server, host, "GET /v1/events HTTP/1.1\r\n\r\n").await;
        socket.read_u8().await.unwrap();
        sockets.push(socket);
    }
    let body = serde_json::to_vec(&vec![create_payment(1, 0); 200]).unwrap();
    assert_eq!(server.post("/v1/payments/batch", body).await.status(), 200);
}

/// Stalls the look-ups of an id until it is dropped, so that the server of a failed test can stop.
struct LookupStall<'a>(&'a FakeNode);

impl<'a> LookupStall<'a> {
    fn new(node: &'a FakeNode, id: PaymentId) -> Self {
        node.state.lock().stalled_payment_id = Some(id);
        Self(node)
    }
}

impl Drop for LookupStall<'_> {
    fn drop(&mut self) {
        self.0.state.lock().stalled_payment_id = None;
    }
}
