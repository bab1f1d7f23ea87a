//! The public listener: its routes, its certificate, and the limits of plain HTTP under TLS.

use std::{
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use reqwest::{Client, ClientBuilder, Version};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs, pki_types::CertificateDer};
use slotfin_api::{ApiConfig, Listeners, TlsCertificate, TlsConfig};
use slotfin_types::{
    Payment,
    api::{BlockResponse, ErrorCode},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    client::{TEST_TIMEOUT, TestServer, assert_error, wait_until},
    fake_node::create_payment,
};

/// A self-signed certificate with its files.
struct Identity {
    config: TlsConfig,
    certificate: CertificateDer<'static>,
    _directory: tempfile::TempDir,
}

impl Identity {
    fn generate() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let config = TlsConfig {
            listen: "127.0.0.1:0".parse().unwrap(),
            certificate_file: directory.path().join("chain.pem"),
            key_file: directory.path().join("key.pem"),
        };
        std::fs::write(&config.certificate_file, generated.cert.pem()).unwrap();
        std::fs::write(&config.key_file, generated.signing_key.serialize_pem()).unwrap();
        Self { config, certificate: generated.cert.der().clone(), _directory: directory }
    }

    fn configure_client(&self) -> ClientBuilder {
        let root = reqwest::Certificate::from_der(&self.certificate).unwrap();
        let builder = Client::builder().no_proxy().timeout(TEST_TIMEOUT);
        builder.tls_built_in_root_certs(false).add_root_certificate(root)
    }
}

struct TlsServer {
    plain: TestServer,
    address: SocketAddr,
    identity: Identity,
    certificate: TlsCertificate,
}

impl TlsServer {
    fn start(config: ApiConfig) -> Self {
        let identity = Identity::generate();
        let certificate = TlsCertificate::read_files(&identity.config).unwrap();
        let [plain, listener] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        let plain = TestServer::with_listeners(
            ApiConfig { tls: Some(identity.config.clone()), ..config },
            Listeners { plain, tls: Some((listener, certificate.clone())) },
        );
        Self { plain, address, identity, certificate }
    }

    fn get_url(&self, path: &str) -> String {
        format!("https://{}{path}", self.address)
    }

    /// A client of HTTP/1.1 over TLS 1.2, and one of HTTP/2 over TLS 1.3.
    fn create_clients(&self) -> [(Client, Version); 2] {
        let old = self.identity.configure_client().max_tls_version(reqwest::tls::Version::TLS_1_2);
        let new = self.identity.configure_client();
        [
            (old.http1_only().build().unwrap(), Version::HTTP_11),
            (new.build().unwrap(), Version::HTTP_2),
        ]
    }

    async fn send_bytes(&self, request: &[u8]) -> std::io::Result<TlsStream<TcpStream>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.identity.certificate.clone()).unwrap();
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let socket = TcpStream::connect(self.address).await?;
        let connector = TlsConnector::from(Arc::new(config));
        let mut stream = connector.connect(self.address.ip().into(), socket).await?;
        stream.write_all(request).await?;
        stream.flush().await.map(|()| stream)
    }

    async fn send_unencrypted_bytes(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        socket
    }
}

async fn wait_until_closed(mut socket: impl AsyncRead + Unpin) {
    let _ = timeout(TEST_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap();
}

/// Timeouts that no test reaches.
fn create_config(memory_bytes: usize) -> ApiConfig {
    let timeout_ms = 600_000.try_into().unwrap();
    ApiConfig {
        memory_bytes,
        header_timeout_ms: timeout_ms,
        send_timeout_ms: timeout_ms,
        ..ApiConfig::default()
    }
}

fn create_payments(count: u64) -> Vec<Payment> {
    let payment = create_payment(1, 0);
    (1..=count).map(|amount| Payment { amount, ..payment }).collect()
}

#[tokio::test]
async fn only_the_public_routes_are_served() {
    let server = TlsServer::start(ApiConfig::default());
    for (client, version) in server.create_clients() {
        let response = client.get(server.get_url("/v1/status")).send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.version()), (200, version));
        for path in ["/", "/metrics", "/health/stop", "/v1/changes", "/v1/blocks", "//metrics"] {
            let response = client.get(server.get_url(path)).send().await.unwrap();
            assert_error(response, 404, ErrorCode::NotFound, &["api.listen"]).await;
        }
    }
    assert_eq!(server.plain.get("/metrics").await.status(), 200);
}

#[tokio::test]
async fn a_response_to_head_has_no_body() {
    let server = TlsServer::start(ApiConfig::default());
    let status_path = format!("/v1/payments/{}", "0".repeat(64));
    for (client, _) in server.create_clients() {
        for (path, expected_status) in [("/metrics", 404), (&status_path, 200)] {
            let response = client.head(server.get_url(path)).send().await.unwrap();
            assert_eq!(response.status(), expected_status, "{path}");
            assert_eq!(response.bytes().await.unwrap(), "", "{path}");
        }
    }
}

#[tokio::test]
async fn large_bodies_are_whole_in_both_directions_although_the_client_pauses() {
    let server = TlsServer::start(ApiConfig::default());
    server.plain.node.finalize_block(create_payments(20_000));
    let expected = server.plain.get("/v1/blocks/1").await.bytes().await.unwrap();
    let block: BlockResponse = serde_json::from_slice(&expected).unwrap();
    let ids = Vec::from_iter(block.payments.iter().flatten().take(1_000).map(|payment| payment.id));
    for (client, _) in server.create_clients() {
        let response = client.get(server.get_url("/v1/blocks/1")).send().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(response.bytes().await.unwrap() == expected);
        let request = client.post(server.get_url("/v1/payments/statuses")).json(&ids);
        let response = request.send().await.unwrap().error_for_status().unwrap();
        assert_eq!(response.json::<Vec<serde_json::Value>>().await.unwrap().len(), ids.len());
    }
}

#[tokio::test]
async fn a_connection_whose_handshake_stalls_or_is_invalid_is_closed() {
    let header_timeout_ms = 100.try_into().unwrap();
    let server = TlsServer::start(ApiConfig { header_timeout_ms, ..ApiConfig::default() });
    for bytes in [&b""[..], b"\x16\x03\x01\x02\x00\x01", b"GET /health HTTP/1.1\r\n\r\n"] {
        wait_until_closed(server.send_unencrypted_bytes(bytes).await).await;
    }
}

#[tokio::test]
async fn a_corrupt_record_closes_its_connection_only() {
    let server = TlsServer::start(ApiConfig {
        max_threads: 1.try_into().unwrap(),
        ..create_config(1 << 30)
    });
    let (mut socket, _) = server.send_bytes(b"").await.unwrap().into_inner();
    socket.write_all(&[&b"\x17\x03\x03\x00\x20"[..], &[0; 32]].concat()).await.unwrap();
    wait_until_closed(socket).await;
    assert_eq!(server.plain.get("/health").await.status(), 200);
}

#[tokio::test]
async fn a_new_connection_replaces_a_stalled_handshake_or_reader() {
    let max_connections = 4.try_into().unwrap();
    for is_reader in [false, true] {
        let server = TlsServer::start(ApiConfig { max_connections, ..create_config(1 << 30) });
        server.plain.node.finalize_block(create_payments(20_000));
        let mut sockets = Vec::new();
        for _ in 0..4 {
            sockets.push(if is_reader {
                let request = b"GET /v1/events?from_height=1 HTTP/1.1\r\n\r\n";
                server.send_bytes(request).await.unwrap().into_inner().0
            } else {
                server.send_unencrypted_bytes(b"\x16").await
            });
        }
        let [(client, _), _] = server.create_clients();
        let get_status = async || client.get(server.get_url("/v1/status")).send().await.unwrap();
        wait_until(async || get_status().await.status() == 200).await;
    }
}

#[tokio::test]
async fn the_connection_limit_covers_the_memory_of_tls_and_its_excess_gets_429() {
    let (server, mut streams) = (TlsServer::start(create_config(4 << 20)), Vec::new());
    let [(client, _), _] = server.create_clients();
    // It is 60 without TLS.
    for _ in 0..34 {
        let response = client.get(server.get_url("/v1/events")).send().await.unwrap();
        streams.push(response.error_for_status().unwrap());
    }
    let response = client.get(server.get_url("/v1/status")).send().await.unwrap();
    assert_error(response, 429, ErrorCode::Overloaded, &["memory.budget_mib (34)"]).await;
}

#[tokio::test]
async fn incomplete_large_records_are_charged_to_their_client() {
    let (server, mut closures) = (TlsServer::start(create_config(4 << 20)), Vec::new());
    let incomplete_record = [&b"\x16\x03\x01\x40\x00"[..], &[0; 16_000]].concat();
    // These are below the limit on connections, and only their buffers exceed the memory.
    for _ in 0..20 {
        let socket = server.send_unencrypted_bytes(&incomplete_record).await;
        closures.push(Box::pin(wait_until_closed(socket)));
    }
    futures_util::future::select_all(closures).await;
}

#[tokio::test]
async fn a_stream_whose_client_reads_nothing_is_dropped() {
    let send_timeout_ms = 100.try_into().unwrap();
    let server = TlsServer::start(ApiConfig { send_timeout_ms, ..ApiConfig::default() });
    let _socket = server.send_bytes(b"GET /v1/events HTTP/1.1\r\n\r\n").await.unwrap();
    server.plain.wait_for_metric("slotfin_http_event_streams", 1).await;
    server.plain.node.finalize_block(create_payments(100_000));
    server.plain.wait_for_metric("slotfin_http_event_streams", 0).await;
    server.plain.wait_for_metric("slotfin_http_connections", 1).await;
}

#[tokio::test]
async fn a_stream_ends_with_its_client() {
    let server = TlsServer::start(ApiConfig::default());
    let socket = server.send_bytes(b"GET /v1/events HTTP/1.1\r\n\r\n").await.unwrap();
    server.plain.wait_for_metric("slotfin_http_event_streams", 1).await;
    drop(socket);
    server.plain.wait_for_metric("slotfin_http_event_streams", 0).await;
}

#[tokio::test]
async fn handshakes_count_toward_the_request_rate() {
    let max_requests_per_second_per_client = 1.try_into().unwrap();
    let server =
        TlsServer::start(ApiConfig { max_requests_per_second_per_client, ..ApiConfig::default() });
    server.send_bytes(b"").await.unwrap();
    wait_until(async || server.send_bytes(b"").await.is_err()).await;
}

#[tokio::test]
async fn a_replaced_certificate_applies_to_new_connections_only() {
    let (server, renewed) = (TlsServer::start(create_config(1 << 30)), Identity::generate());
    let is_served =
        async |client: &Client| client.get(server.get_url("/health")).send().await.is_ok();
    let [_, (connected_client, _)] = server.create_clients();
    let renewed_client = renewed.configure_client().build().unwrap();
    assert!(is_served(&connected_client).await && !is_served(&renewed_client).await);

    server.certificate.replace_with(&TlsCertificate::read_files(&renewed.config).unwrap());
    assert!(is_served(&connected_client).await && is_served(&renewed_client).await);
    assert!(!is_served(&server.create_clients()[1].0).await);
}

#[test]
fn unusable_files_are_refused_with_their_key_and_cause() {
    let (identity, other) = (Identity::generate(), Identity::generate());
    let TlsConfig { listen, certificate_file: chain, key_file: key } = identity.config.clone();
    for (certificate_file, key_file, expected) in [
        (&chain.with_extension("absent"), &key, ["api.tls.certificate_file", "No such file"]),
        (&key, &key, ["api.tls.certificate_file", "expected a certificate"]),
        (&chain, &chain, ["api.tls.key_file", "expected a private key"]),
        (&chain, &other.config.key_file, ["api.tls.key_file", "of the first certificate"]),
    ] {
        let (certificate_file, key_file) = (certificate_file.clone(), key_file.clone());
        let config = TlsConfig { listen, certificate_file, key_file };
        let message = TlsCertificate::read_files(&config).unwrap_err().to_string();
        assert!(expected.iter().all(|part| message.contains(part)), "{message}");
    }
}

#[test]
fn one_file_with_windows_line_ends_may_hold_the_key_and_the_chain() {
    let identity = Identity::generate();
    let TlsConfig { listen, certificate_file, key_file } = &identity.config;
    let parts = [key_file, certificate_file].map(|path| std::fs::read_to_string(path).unwrap());
    std::fs::write(key_file, parts.join("subject=CN = example\n").replace('\n', "\r\n")).unwrap();
    let (certificate_file, key_file) = (key_file.clone(), key_file.clone());
    TlsCertificate::read_files(&TlsConfig { listen: *listen, certificate_file, key_file }).unwrap();
}

#[tokio::test]
async fn the_operator_is_served_while_public_streams_hold_all_connections() {
    let config = ApiConfig { max_connections: 16.try_into().unwrap(), ..ApiConfig::default() };
    let (server, mut streams) = (TlsServer::start(config), Vec::new());
    for host in 2..18 {
        let builder = server.identity.configure_client().http1_only();
        let client = builder.local_address(Some([127, 0, 0, host].into())).build().unwrap();
        let stream = client.get(server.get_url("/v1/events")).send().await.unwrap();
        streams.push(stream.error_for_status().unwrap());
    }
    assert_eq!(server.plain.get("/v1/status").await.status(), 200);
}

#[test]
#[should_panic(expected = "an expired certificate is accepted")]
fn known_issue_an_expired_certificate_is_refused() {
    let (identity, key) = (Identity::generate(), rcgen::KeyPair::generate().unwrap());
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let certificate = parameters.self_signed(&key).unwrap();
    std::fs::write(&identity.config.certificate_file, certificate.pem()).unwrap();
    std::fs::write(&identity.config.key_file, key.serialize_pem()).unwrap();
    let result = TlsCertificate::read_files(&identity.config);
    assert!(result.is_err(), "an expired certificate is accepted");
}
