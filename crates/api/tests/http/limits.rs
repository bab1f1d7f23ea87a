//! Size, rate, connection and time limits.

use std::{
    num::NonZeroU32,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use slotfin_api::ApiConfig;
use slotfin_types::{NodeIndex, NodeUpdate, SignedChange, ValidatorEntry, api::ErrorCode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    client::{TestServer, assert_error, wait_until},
    fake_node::create_payment,
};

const SHORT_TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(100).unwrap();
/// How long the server discards the rest of a refused request.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn send_bytes(server: &TestServer, request: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    socket.write_all(request).await.unwrap();
    socket
}

pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn a_client_that_sends_a_whole_oversized_body_still_reads_its_413() {
    let server = TestServer::start();
    let response = server.post("/v1/payments", vec![b' '; 8_193]).await;
    assert_error(response, 413, ErrorCode::TooLarge, &["8193", "8192"]).await;
    for framing in
        ["content-length: 8388608\r\n\r\n", "transfer-encoding: chunked\r\n\r\n800000\r\n"]
    {
        let request =
            format!("POST /v1/payments/batch HTTP/1.1\r\n{framing}{}", " ".repeat(8 << 20));
        // A reset is correct only if a pause of the host has used up `LINGER_TIMEOUT`.
        wait_until(async || {
            let (start, mut response) = (Instant::now(), String::new());
            let mut socket = TcpStream::connect(server.address).await.unwrap();
            let exchange = async {
                socket.write_all(request.as_bytes()).await?;
                socket.read_to_string(&mut response).await
            };
            if let Err(error) = exchange.await {
                assert!(start.elapsed() >= LINGER_TIMEOUT, "{error}");
                return false;
            }
            assert!(
                response.starts_with("HTTP/1.1 413") && response.contains("too_large"),
                "{response}"
            );
            true
        })
        .await;
    }
}

#[tokio::test]
async fn closes_a_connection_whose_headers_or_body_never_arrive() {
    let server = TestServer::with_config(ApiConfig {
        header_timeout_ms: SHORT_TIMEOUT_MS,
        ..ApiConfig::default()
    });
    assert_eq!(read_until_closed(send_bytes(&server, b"GET /health HT").await).await, "");
    let server = TestServer::with_config(ApiConfig {
        body_timeout_ms: SHORT_TIMEOUT_MS,
        ..ApiConfig::default()
    });
    let request = b"POST /v1/payments HTTP/1.1\r\ncontent-length: 9\r\n\r\n{";
    let response = read_until_closed(send_bytes(&server, request).await).await;
    assert!(
        response.starts_with("HTTP/1.1 408") && response.contains("body_timeout_ms"),
        "{response}"
    );
}

#[tokio::test]
async fn refuses_over_a_limit_and_admits_again_after_a_disconnect() {
    let cases = [
        ("max_event_streams", ApiConfig { max_event_streams: 1, ..ApiConfig::default() }),
        ("max_connections", ApiConfig { max_connections: NonZeroU32::MIN, ..ApiConfig::default() }),
        (
            "max_connections_per_client",
            ApiConfig { max_connections_per_client: NonZeroU32::MIN, ..ApiConfig::default() },
        ),
    ];
    // Concurrent, because a disconnect shows only when keep-alives fail.
    join_all(cases.map(async |(key, config)| {
        let server = TestServer::with_config(config);
        let stream = server.get("/v1/events").await;
        assert_error(server.get("/v1/events").await, 429, ErrorCode::Overloaded, &[key]).await;
        drop(stream);
        wait_until(async || server.get("/v1/events").await.status() == 200).await;
    }))
    .await;
}

#[tokio::test]
async fn refuses_a_client_over_its_request_rate() {
    let config =
        ApiConfig { max_requests_per_second_per_client: NonZeroU32::MIN, ..ApiConfig::default() };
    let server = TestServer::with_config(config);
    let requests = "GET /v1/status HTTP/1.1\r\n\r\n".repeat(50) + "GET /health HTTP/1.0\r\n\r\n";
    let responses = read_until_closed(send_bytes(&server, requests.as_bytes()).await).await;
    assert!(responses.starts_with("HTTP/1.1 200"), "{responses}");
    assert!(responses.contains("api.max_requests_per_second_per_client (1)"), "{responses}");
    assert!(responses.ends_with(r#"{"status":"ready"}"#), "{responses}");
}

#[tokio::test]
async fn drops_a_stream_whose_client_reads_nothing() {
    let server = TestServer::with_config(ApiConfig {
        send_timeout_ms: SHORT_TIMEOUT_MS,
        ..ApiConfig::default()
    });
    let _socket = send_bytes(&server, b"GET /v1/events HTTP/1.1\r\n\r\n").await;
    wait_until(async || server.has_metric_line("slotfin_http_event_streams 1").await).await;
    // Its JSON exceeds the socket buffers.
    server.node.finalize_block(vec![create_payment(1, 0); 100_000]);
    wait_until(async || server.has_metric_line("slotfin_http_event_streams 0").await).await;
    wait_until(async || server.has_metric_line("slotfin_http_connections 1").await).await;
}

#[tokio::test]
async fn over_the_connection_limit_only_monitoring_routes_are_served() {
    let config = ApiConfig { max_connections: NonZeroU32::MIN, ..ApiConfig::default() };
    let server = TestServer::with_config(config);
    let _stream = server.get("/v1/events").await;
    let oldest_socket = send_bytes(&server, b"").await;
    let _silent_sockets = join_all((0..200).map(|_| send_bytes(&server, b""))).await;
    // A client discards a response that arrives before its request has left.
    assert_eq!(read_until_closed(oldest_socket).await, "");
    for (path, expected_status) in [
        ("/v1/status", 429),
        ("/health", 200),
        ("/health/serving", 200),
        ("/health/live", 200),
        ("/metrics", 200),
    ] {
        assert_eq!(server.get(path).await.status(), expected_status, "{path}");
    }
}

#[tokio::test]
async fn a_body_of_unprintable_bytes_is_refused_before_it_is_parsed() {
    let server = TestServer::start();
    let text = format!("\"{}\"", "\x7f".repeat(600_000));
    for path in ["/v1/payments/batch", "/v1/payments/statuses", "/v1/changes"] {
        let response = server.post(path, format!("[{{\"expiry_slot\":{text}}}]")).await;
        assert_error(response, 400, ErrorCode::Malformed, &["600000 escapes"]).await;
    }
}

#[tokio::test]
async fn a_client_that_closes_its_sending_side_gets_its_answer() {
    let server = TestServer::start();
    let request = format!("GET /v1/payments/{:064}?wait_ms=100 HTTP/1.1\r\n\r\n", 0);
    let mut socket = send_bytes(&server, request.as_bytes()).await;
    socket.shutdown().await.unwrap();
    assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn the_largest_change_reaches_the_node_and_a_larger_body_does_not() {
    let (public_key, proof_of_possession, name, identity, operator_key) = Default::default();
    let validators =
        vec![ValidatorEntry { public_key, proof_of_possession, stake: 1 << 48 }; 36_800];
    let mut signed = SignedChange::default();
    signed.change.nodes.push(NodeUpdate {
        node: NodeIndex(1),
        name,
        identity,
        operator_key,
        validators,
    });
    let server = TestServer::start();
    let response = server.post("/v1/changes", serde_json::to_vec(&signed).unwrap()).await;
    assert_error(response, 422, ErrorCode::InvalidChange, &["refused by the fake node"]).await;

    let head = b"POST /v1/changes HTTP/1.1\r\nContent-Length: 16777217\r\n\r\n";
    let response = read_until_closed(send_bytes(&server, head).await).await;
    assert!(response.starts_with("HTTP/1.1 413") && response.contains("too_large"), "{response}");
}

#[tokio::test]
async fn a_request_may_have_256_headers() {
    let request = format!("GET /health HTTP/1.0\r\n{}\r\n", "x: y\r\n".repeat(256));
    let server = TestServer::start();
    let response = read_until_closed(send_bytes(&server, request.as_bytes()).await).await;
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}

#[tokio::test]
async fn one_client_of_an_http1_proxy_cannot_occupy_all_connections() {
    let config = ApiConfig { max_connections: 16.try_into().unwrap(), ..ApiConfig::default() };
    let server = TestServer::with_config(crate::http2::trust_loopback(config));
    let open_stream = async |client| {
        let request = server.build_request(reqwest::Method::GET, "/v1/events");
        request.header("x-forwarded-for", client).send().await.unwrap()
    };
    let streams = join_all((0..12).map(|_| open_stream("192.0.2.1"))).await;
    assert!(streams.iter().all(|stream| stream.status() == 200));
    assert_error(open_stream("192.0.2.1").await, 429, ErrorCode::Overloaded, &["192.0.2.1"]).await;
    assert_eq!(open_stream("192.0.2.2").await.status(), 200);
}

#[tokio::test]
async fn a_response_over_the_requested_size_is_replaced_by_421() {
    let server = TestServer::start();
    for (path, expected_status) in [("/health", 200), ("/v1/status", 421), ("/v1/blocks/0", 421)] {
        let request = server.build_request(reqwest::Method::GET, path);
        let response = request.header("slotfin-max-response-bytes", 100).send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{path}");
    }
}

#[tokio::test]
async fn remote_readers_of_a_member_share_a_quarter_of_its_measured_uplink() {
    let server = TestServer::with_config(crate::http2::trust_loopback(ApiConfig::default()));
    server.node.status.send_modify(|status| status.uplink.measured_mbit_s = Some(8));
    for payment_count in [1_000, 40_000] {
        server.node.finalize_block(vec![create_payment(1, 0); payment_count]);
    }
    let read_body = async |client, path| {
        let request = server.build_request(reqwest::Method::GET, path);
        let response = request.header("x-forwarded-for", client).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap().len()
    };
    let start = Instant::now();
    let readers = [
        ("192.0.2.1", "/v1/blocks/1"),
        ("192.0.2.2", "/v1/blocks/1"),
        ("192.0.2.3", "/openapi.json"),
    ];
    let byte_counts = join_all(readers.map(|(client, path)| read_body(client, path))).await;
    // 2 Mbit/s are 250 bytes a millisecond. 500 ms and one chunk may be sent ahead.
    let min_duration_ms = (byte_counts.iter().sum::<usize>() - (96 << 10)) / 250 - 500;
    assert!(start.elapsed().as_millis() as usize >= min_duration_ms, "the readers exceed the rate");

    // At that rate, this block would exceed `send_timeout_ms`.
    read_body("127.0.0.2", "/v1/blocks/2").await;
    server.node.state.lock().is_observer = true;
    read_body("192.0.2.1", "/v1/blocks/2").await;
}

#[tokio::test]
async fn a_stopping_node_answers_an_upload_and_a_stop_check_with_503() {
    let server = TestServer::with_config(ApiConfig {
        body_timeout_ms: 600_000.try_into().unwrap(),
        ..ApiConfig::default()
    });
    // The next check waits for the end of the slot, which has 12 s.
    server.get("/health/stop").await;
    let upload =
        format!("POST /v1/payments/batch HTTP/1.1\r\ncontent-length: 20000\r\n\r\n{:10000}", "");
    // The first answer shows that the node has read both requests.
    let mut check =
        send_bytes(&server, b"GET /health/live HTTP/1.1\r\n\r\nGET /health/stop HTTP/1.1\r\n\r\n")
            .await;
    check.read_u8().await.unwrap();
    let upload = send_bytes(&server, upload.as_bytes()).await;
    server.wait_for_metric("slotfin_http_buffered_body_bytes", 20_000).await;
    drop(server);
    for socket in [upload, check] {
        let response = read_until_closed(socket).await;
        assert!(response.contains("HTTP/1.1 503"), "{response}");
    }
}
