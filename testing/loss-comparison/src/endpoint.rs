//! The TLS and QUIC configurations of both sides.

use std::{any::Any, net::SocketAddr, sync::Arc, time::Instant};

use anyhow::Result;
use quinn::{
    congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};

pub const SERVER_NAME: &str = "benchmark";
/// An Ed25519 PKCS #8 document with a public seed.
const KEY: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20\
    01234567890123456789012345678901";

pub fn create_tls_configs() -> Result<(rustls::ServerConfig, rustls::ClientConfig)> {
    let key = PrivateKeyDer::from(PrivatePkcs8KeyDer::from(KEY));
    let certificate = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?
        .self_signed(&rcgen::KeyPair::try_from(&key)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.der().clone())?;
    Ok((
        rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.der().clone()], key)?,
        rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth(),
    ))
}

/// CUBIC with a lower bound on its congestion window.
struct BoundedCubic {
    cubic: Box<dyn Controller>,
    min_window_bytes: u64,
}

impl Controller for BoundedCubic {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_app_limited: bool,
        rtt: &quinn_proto::RttEstimator,
    ) {
        self.cubic.on_ack(now, sent, bytes, is_app_limited, rtt);
    }
    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.cubic.on_congestion_event(now, sent, is_persistent, lost_bytes);
    }
    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }
    fn window(&self) -> u64 {
        self.cubic.window().max(self.min_window_bytes)
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), ..*self })
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

struct BoundedCubicFactory(u64);

impl ControllerFactory for BoundedCubicFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let cubic = Arc::new(CubicConfig::default()).build(now, mtu);
        Box::new(BoundedCubic { cubic, min_window_bytes: self.0 })
    }
}

/// Without `min_window_bytes`, the congestion control is BBR.
pub fn create_quic_endpoint(
    min_window_bytes: Option<u64>,
    address: SocketAddr,
) -> Result<quinn::Endpoint> {
    let mut transport = quinn::TransportConfig::default();
    transport.stream_receive_window((16u32 << 20).into()).send_window(64 << 20);
    transport.congestion_controller_factory(match min_window_bytes {
        None => Arc::new(BbrConfig::default()),
        Some(bytes) => Arc::new(BoundedCubicFactory(bytes)),
    });
    transport
        .datagram_send_buffer_size(64 << 20)
        .datagram_receive_buffer_size(Some(64 << 20))
        .max_concurrent_uni_streams(10_000u32.into());
    let (transport, (server, client)) = (Arc::new(transport), create_tls_configs()?);
    let mut server =
        quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server)?));
    let mut client = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client)?));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let socket = std::net::UdpSocket::bind(address)?;
    // The kernel caps these at `net.core.rmem_max` and `net.core.wmem_max`.
    socket2::SockRef::from(&socket).set_recv_buffer_size(8 << 20)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(8 << 20)?;
    let runtime = Arc::new(quinn::TokioRuntime);
    let mut endpoint = quinn::Endpoint::new(Default::default(), Some(server), socket, runtime)?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}
