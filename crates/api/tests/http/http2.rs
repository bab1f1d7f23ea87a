//! HTTP/2, and the clients behind a trusted proxy.

use futures_util::{StreamExt as _, future::join_all, stream::FuturesUnordered};
use reqwest::{Client, Response};
use slotfin_api::ApiConfig;
use slotfin_types::api::{BlockResponse, ErrorCode, PaymentResponse};
use tokio::io::AsyncReadExt as _;

use crate::{
    client::{TestServer, assert_error},
    fake_node::create_payment,
    limits::send_bytes,
    waits::format_wait_path,
};

fn create_client() -> Client {
    Client::builder().no_proxy().http2_prior_knowledge().build().unwrap()
}

async fn forward_request(client: &Client, server: &TestServer, host: u8, path: &str) -> Response {
    let request = client.get(format!("http://{}{path}", server.address));
    request.header("x-forwarded-for", format!("192.0.2.{host}")).send().await.unwrap()
}

pub fn trust_loopback(config: ApiConfig) -> ApiConfig {
    ApiConfig { trusted_proxies: vec!["127.0.0.1".to_owned().try_into().unwrap()], ..config }
}

#[tokio::test]
async fn one_connection_carries_waits_batches_and_blocks() {
    // At the limit, a request for the metrics would replace the connection after an idle second.
    let config = ApiConfig { max_connections: 16.try_into().unwrap(), ..ApiConfig::default() };
    let (server, client) = (TestServer::with_config(config), create_client());
    let payments: Vec<_> = (1..=1_000).map(|amount| create_payment(amount, 0)).collect();
    let batch = client.post(format!("http://{}/v1/payments/batch", server.address)).json(&payments);
    assert_eq!(
        batch.send().await.unwrap().json::<Vec<PaymentResponse>>().await.unwrap().len(),
        1_000
    );
    let wait_for_payment = async |payment| {
        let id = server.node.compute_id(payment);
        let response = forward_request(&client, &server, 1, &format_wait_path(id)).await;
        let status: PaymentResponse = response.json().await.unwrap();
        assert!(status.id == id && status.status.is_terminal());
    };
    tokio::select! {
        _ = join_all(payments[..50].iter().map(wait_for_payment)) => panic!("a wait ended early"),
        () = server.wait_for_metric("slotfin_http_waits", 50) => {}
    }
    server.wait_for_metric("slotfin_http_waits", 0).await;
    tokio::join!(join_all(payments[..200].iter().map(wait_for_payment)), async {
        server.wait_for_metric("slotfin_http_waits", 200).await;
        // The other one asks for the metrics.
        server.wait_for_metric("slotfin_http_connections", 2).await;
        server.node.finalize_block(payments.clone());
    });
    let block = forward_request(&client, &server, 1, "/v1/blocks/1").await;
    assert_eq!(block.json::<BlockResponse>().await.unwrap().payments.unwrap().len(), 1_000);
    server.wait_for_metric("slotfin_http_request_bytes", 0).await;
}

/// `nghttp2`, and so curl and Node.js, reset a stream with two lengths.
#[tokio::test]
async fn a_paced_response_declares_its_length_once() {
    let server = TestServer::with_config(trust_loopback(ApiConfig::default()));
    server.node.status.send_modify(|status| status.uplink.measured_mbit_s = Some(100));
    let response = forward_request(&create_client(), &server, 1, "/openapi.json").await;
    let lengths = Vec::from_iter(response.headers().get_all("content-length").iter().cloned());
    assert_eq!(lengths, [response.bytes().await.unwrap().len().to_string()]);
}

#[tokio::test]
async fn only_the_clients_of_a_trusted_proxy_have_their_own_rates() {
    let max_requests_per_second_per_client = 1.try_into().unwrap();
    let config = ApiConfig { max_requests_per_second_per_client, ..ApiConfig::default() };
    for (config, client_name) in
        [(trust_loopback(config.clone()), "192.0.2.1"), (config, "127.0.0.1")]
    {
        let (server, client) = (TestServer::with_config(config), create_client());
        let responses =
            join_all((0..50).map(|_| forward_request(&client, &server, 1, "/v1/status")));
        let refusal = responses.await.into_iter().find(|response| response.status() != 200);
        assert_error(refusal.unwrap(), 429, ErrorCode::Overloaded, &[client_name]).await;
    }
}

#[tokio::test]
async fn clients_that_fill_the_memory_with_waits_give_way_to_another() {
    // The memory holds about 150 waits.
    let config = trust_loopback(ApiConfig { memory_bytes: 1 << 20, ..ApiConfig::default() });
    let (server, client, payment) =
        (TestServer::with_config(config), create_client(), create_payment(1, 0));
    let path = format_wait_path(Default::default());
    let mut flood: FuturesUnordered<_> =
        (0..240).map(|index| forward_request(&client, &server, index % 2, &path)).collect();
    assert_error(flood.next().await.unwrap(), 429, ErrorCode::Overloaded, &["its share"]).await;
    let path = format_wait_path(server.node.compute_id(&payment));
    let waits = join_all((0..10).map(|_| forward_request(&client, &server, 9, &path)));
    let (responses, ()) = tokio::join!(waits, async {
        assert_eq!(forward_request(&client, &server, 0, "/health").await.status(), 200);
        server.node.finalize_block(vec![payment]);
    });
    assert!(responses.iter().all(|response| response.status() == 200));
}

#[tokio::test]
async fn a_client_with_all_event_streams_gives_one_up_for_another() {
    let config = trust_loopback(ApiConfig { max_event_streams: 2, ..ApiConfig::default() });
    let (server, client) = (TestServer::with_config(config), create_client());
    let mut streams = Vec::new();
    for (host, expected_status) in [(1, 200), (1, 200), (1, 429), (2, 200), (2, 429), (3, 429)] {
        streams.push(forward_request(&client, &server, host, "/v1/events").await);
        assert_eq!(streams.last().unwrap().status(), expected_status);
    }
    assert!(streams.remove(0).bytes().await.is_err());
}

#[tokio::test]
async fn unread_responses_count_toward_the_memory() {
    let server =
        TestServer::with_config(ApiConfig { memory_bytes: 1 << 20, ..ApiConfig::default() });
    let client =
        Client::builder().no_proxy().http2_prior_knowledge().http2_initial_stream_window_size(1);
    let (client, mut responses) = (client.build().unwrap(), Vec::new());
    let url = format!("http://{}/openapi.json", server.address);
    while let Ok(response) = client.get(&url).send().await.and_then(Response::error_for_status) {
        responses.push(response);
        assert!(responses.iter().flat_map(Response::content_length).sum::<u64>() < 1 << 20);
    }
    assert!(responses.len() > 1);
    drop(responses);
    server.wait_for_metric("slotfin_http_request_bytes", 0).await;
}

#[tokio::test]
async fn a_burst_of_first_frames_does_not_count_as_a_large_request_head() {
    let server =
        TestServer::with_config(ApiConfig { memory_bytes: 1 << 20, ..ApiConfig::default() });
    let (settings, ping) = (b"\0\0\0\x04\0\0\0\0\0", b"\0\0\x08\x06\0\0\0\0\x0012345678");
    let frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..], &ping.repeat(1_000)].concat();
    let mut answers = vec![0; 1_000 * ping.len()];
    send_bytes(&server, &frames).await.read_exact(&mut answers).await.unwrap();
}

#[tokio::test]
async fn a_proxy_repeats_more_large_receipts_than_the_node_has_connections() {
    let server = TestServer::with_config(trust_loopback(ApiConfig {
        max_connections: 32.try_into().unwrap(),
        send_timeout_ms: 600_000.try_into().unwrap(),
        ..ApiConfig::default()
    }));
    let (client, payment) = (create_client(), create_payment(1, 0));
    let http1_client = Client::builder().no_proxy().build().unwrap();
    let id = server.node.compute_id(&payment);
    let url = format!("http://{}/v1/payments/{id}/receipt?wait_ms=60000", server.address);
    let fetch_receipt = async |host| {
        let build_request =
            |client: &Client| client.get(&url).header("x-forwarded-for", format!("192.0.2.{host}"));
        let wait = build_request(&client).header("slotfin-max-response-bytes", 500);
        assert_eq!(wait.send().await.unwrap().status(), 421);
        let response = build_request(&http1_client).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap();
    };
    tokio::join!(join_all((0..200).map(fetch_receipt)), async {
        server.wait_for_metric("slotfin_http_waits", 200).await;
        server.node.finalize_block(vec![payment]);
    });
}
