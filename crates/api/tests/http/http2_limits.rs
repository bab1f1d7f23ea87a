//! HTTP/2 clients that read nothing or send too much.

use std::{io, time::Duration};

use slotfin_api::ApiConfig;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use crate::{
    client::{TEST_TIMEOUT, TestServer, wait_until},
    http2::trust_loopback,
};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// The `index`-th request of a connection. `extra_headers` are in HPACK.
fn encode_request(index: u32, path: &str, extra_headers: &[u8]) -> Vec<u8> {
    let block = [&[0x82, 0x86, 0x04, path.len() as u8], path.as_bytes(), extra_headers].concat();
    encode_frame(HEADERS, 5, 2 * index + 1, &block)
}

/// A connection with small socket buffers, whose streams have a window of `window_bytes`.
async fn open_connection(server: &TestServer, window_bytes: u32) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.set_send_buffer_size(64 << 10).unwrap();
    let mut socket = socket.connect(server.address).await.unwrap();
    let settings =
        encode_frame(SETTINGS, 0, 0, &[&[0, 4][..], &window_bytes.to_be_bytes()].concat());
    socket.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()).await.unwrap();
    socket
}

/// Reads up to the next frame of one of `kinds`. Fails if the server closes the connection first.
async fn read_until_frame(socket: &mut TcpStream, kinds: &[u8]) -> io::Result<()> {
    let read_frames = async {
        loop {
            let length_and_kind = socket.read_u32().await?;
            socket.read_exact(&mut vec![0; 5 + (length_and_kind >> 8) as usize]).await?;
            if kinds.contains(&(length_and_kind as u8)) {
                return Ok(());
            }
        }
    };
    timeout(TEST_TIMEOUT, read_frames).await.unwrap()
}

fn create_config(send_timeout_ms: u32) -> ApiConfig {
    ApiConfig {
        send_timeout_ms: send_timeout_ms.try_into().unwrap(),
        header_timeout_ms: 600_000.try_into().unwrap(),
        ..ApiConfig::default()
    }
}

#[tokio::test]
async fn a_client_that_reads_no_resets_cannot_send_invalid_requests_without_end() {
    // The server would keep about 100 MiB for their resets.
    let requests: Vec<_> = (1..200_000)
        .flat_map(|index| encode_request(index, "/", b"\0\x0aconnection\x01x"))
        .collect();
    for config in [create_config(600_000), trust_loopback(create_config(600_000))] {
        let server =
            TestServer::with_config(ApiConfig { max_threads: 1.try_into().unwrap(), ..config });
        let mut socket = open_connection(&server, 0).await;
        socket.write_all(&encode_request(0, "/health/live", b"")).await.unwrap();
        read_until_frame(&mut socket, &[HEADERS]).await.unwrap();
        // The one worker would read a readable socket long before it has answered 100 others.
        let (mut remaining, mut blocked_count) = (&requests[..], 0);
        while blocked_count < 100 {
            assert!(!remaining.is_empty(), "the server has read all requests");
            match socket.try_write(remaining) {
                Ok(byte_count) => (remaining, blocked_count) = (&remaining[byte_count..], 0),
                Err(_) => {
                    assert_eq!(server.get("/health/live").await.status(), 200);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    blocked_count += 1;
                }
            }
        }
    }
}

#[tokio::test]
async fn a_stream_with_a_closed_window_ends_after_the_send_timeout() {
    let server = TestServer::with_config(create_config(100));
    for (path, window_bytes) in [("/openapi.json", 0), ("/openapi.json", 1), ("/v1/blocks/0", 0)] {
        let mut socket = open_connection(&server, window_bytes).await;
        socket.write_all(&encode_request(0, path, b"")).await.unwrap();
        let _reset_or_close = read_until_frame(&mut socket, &[RST_STREAM]).await;
        server.wait_for_metric("slotfin_http_request_bytes", 0).await;
    }
}

#[tokio::test]
async fn a_stalled_stream_of_a_proxy_is_reset_and_its_connection_stays() {
    let server = TestServer::with_config(trust_loopback(create_config(100)));
    let mut socket = open_connection(&server, 0).await;
    for index in 0..3 {
        socket.write_all(&encode_request(index, "/v1/blocks/0", b"")).await.unwrap();
        read_until_frame(&mut socket, &[RST_STREAM]).await.unwrap();
    }
}

#[tokio::test]
async fn a_new_connection_replaces_one_with_a_closed_window() {
    let config = ApiConfig { max_connections: 1.try_into().unwrap(), ..create_config(600_000) };
    let server = TestServer::with_config(config);
    let mut socket = open_connection(&server, 0).await;
    socket.write_all(&encode_request(0, "/v1/status", b"")).await.unwrap();
    read_until_frame(&mut socket, &[HEADERS]).await.unwrap();
    wait_until(async || server.get("/v1/status").await.status() == 200).await;
}

#[tokio::test]
async fn connections_that_have_carried_a_burst_count_toward_the_memory() {
    // Each keeps over 300 KiB. The limit on one client's connections is 120.
    let server =
        TestServer::with_config(ApiConfig { memory_bytes: 8 << 20, ..create_config(600_000) });
    let burst: Vec<_> =
        (0..256).flat_map(|index| encode_request(index, "/health/live", b"")).collect();
    let send_burst = async || {
        let mut socket = open_connection(&server, 1 << 10).await;
        socket.write_all(&burst).await?;
        for _ in 0..256 {
            read_until_frame(&mut socket, &[DATA, RST_STREAM]).await?;
        }
        io::Result::Ok(socket)
    };
    let mut sockets = Vec::new();
    while let Ok(socket) = send_burst().await {
        sockets.push(socket);
        assert!(sockets.len() * (300 << 10) < 8 << 20);
    }
    assert!(sockets.len() > 1);
}

#[tokio::test]
async fn a_burst_of_one_byte_frames_does_not_close_a_proxy_s_connection() {
    let server = TestServer::with_config(trust_loopback(create_config(600_000)));
    // `POST /`, whose body follows.
    let head = encode_frame(HEADERS, 4, 1, &[0x83, 0x86, 0x84]);
    let frames =
        [head, encode_frame(DATA, 0, 1, b" ").repeat(50_000), encode_frame(DATA, 1, 1, b" ")];
    let mut socket = open_connection(&server, 1 << 10).await;
    socket.write_all(&frames.concat()).await.unwrap();
    read_until_frame(&mut socket, &[DATA]).await.unwrap();
}

#[tokio::test]
async fn connections_with_one_request_at_a_time_take_little_memory() {
    let server =
        TestServer::with_config(ApiConfig { memory_bytes: 8 << 20, ..create_config(600_000) });
    let (path, mut sockets) = (format!("/v1/accounts/{:064}", 1), Vec::new());
    for _ in 0..30 {
        let mut socket = open_connection(&server, 1 << 10).await;
        for index in 0..60 {
            socket.write_all(&encode_request(index, &path, b"")).await.unwrap();
            read_until_frame(&mut socket, &[DATA]).await.unwrap();
        }
        sockets.push(socket);
    }
}
