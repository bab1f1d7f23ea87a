//! The memory of request bodies.

use reqwest::Method;
use slotfin_api::ApiConfig;

use crate::{
    client::TestServer,
    fake_node::create_payment,
    http2::trust_loopback,
    limits::{read_until_closed, send_bytes},
};

#[tokio::test]
async fn a_chunked_body_takes_only_the_memory_of_its_size() {
    let server =
        TestServer::with_config(ApiConfig { memory_bytes: 128 << 20, ..ApiConfig::default() });
    let body = serde_json::to_string(&slotfin_types::SignedChange::default()).unwrap()
        + &" ".repeat(200_000);
    let head = "POST /v1/changes HTTP/1.1\r\nconnection: close\r\ntransfer-encoding: chunked";
    let request = format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
    let response = read_until_closed(send_bytes(&server, request.as_bytes()).await).await;
    assert!(response.contains("refused by the fake node"), "{response}");
    server.wait_for_metric("slotfin_http_buffered_body_bytes", 0).await;
}

#[tokio::test]
async fn unfinished_bodies_of_two_clients_give_way_to_a_third() {
    // The memory holds four bodies of 1 MiB.
    let server = TestServer::with_config(trust_loopback(ApiConfig {
        memory_bytes: 32 << 20,
        body_timeout_ms: 600_000.try_into().unwrap(),
        ..ApiConfig::default()
    }));
    let mut responses = Vec::new();
    for host in [1, 1, 2, 2] {
        let head = "POST /v1/payments/batch HTTP/1.1\r\ncontent-length: 1048576";
        let request = format!("{head}\r\nx-forwarded-for: 192.0.2.{host}\r\n\r\n{:9000}", "[]");
        responses.push(Box::pin(read_until_closed(send_bytes(&server, request.as_bytes()).await)));
    }
    server.wait_for_metric("slotfin_http_buffered_body_bytes", 4 << 20).await;
    let batch =
        server
            .build_request(Method::POST, "/v1/payments/batch")
            .json(&vec![create_payment(1, 0); 100]);
    assert_eq!(batch.send().await.unwrap().status(), 200);
    let (refusal, ..) = futures_util::future::select_all(responses).await;
    assert!(refusal.starts_with("HTTP/1.1 429"), "{refusal}");
}
