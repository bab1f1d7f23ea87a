//! Opens four byte streams to each peer, as TLS connections or as streams of one QUIC connection.

use std::{any::Any, net::SocketAddr, sync::Arc, time::Instant};

use anyhow::{Result, bail};
use quinn::{
    congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpSocket,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Arguments, answer_messages};

pub type Input = Box<dyn AsyncRead + Send + Unpin>;
pub type Output = Box<dyn AsyncWrite + Send + Unpin>;

pub const STREAM_COUNT: usize = 4;
const SERVER_NAME: &str = "benchmark";
/// An Ed25519 PKCS #8 document with a public seed.
const KEY: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20\
    01234567890123456789012345678901";

fn create_tls_configs() -> Result<(rustls::ServerConfig, rustls::ClientConfig)> {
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

fn create_quic_endpoint(arguments: &Arguments, address: SocketAddr) -> Result<quinn::Endpoint> {
    let mut transport = quinn::TransportConfig::default();
    transport.stream_receive_window((16u32 << 20).into()).send_window(64 << 20);
    transport.congestion_controller_factory(match arguments.congestion.as_str() {
        "bbr" => Arc::new(BbrConfig::default()),
        "cubic" => Arc::new(BoundedCubicFactory(arguments.min_window_kib << 10)),
        other => bail!("--congestion must be bbr or cubic with --quic, not {other}"),
    });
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

fn create_tcp_socket(arguments: &Arguments) -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.set_reuseaddr(true)?;
    socket2::SockRef::from(&socket).set_tcp_congestion(arguments.congestion.as_bytes())?;
    Ok(socket)
}

pub async fn serve_peers(arguments: &Arguments, address: SocketAddr) -> Result<()> {
    if arguments.quic {
        let endpoint = create_quic_endpoint(arguments, address)?;
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(async {
                let connection = incoming.await?;
                while let Ok((output, input)) = connection.accept_bi().await {
                    tokio::spawn(answer_messages(Box::new(input), Box::new(output)));
                }
                anyhow::Ok(())
            });
        }
        return Ok(());
    }
    let socket = create_tcp_socket(arguments)?;
    socket.bind(address)?;
    let listener = socket.listen(4096)?;
    let acceptor = TlsAcceptor::from(Arc::new(create_tls_configs()?.0));
    loop {
        let handshake = acceptor.accept(listener.accept().await?.0);
        tokio::spawn(async {
            let (input, output) = tokio::io::split(handshake.await?);
            answer_messages(Box::new(input), Box::new(output)).await
        });
    }
}

/// Returns each peer's streams in descending priority.
pub async fn connect_peers(
    arguments: &'static Arguments,
    address: SocketAddr,
) -> Result<Vec<Vec<(Input, Output)>>> {
    let connector = TlsConnector::from(Arc::new(create_tls_configs()?.1));
    let local_ip = if address.ip().is_loopback() { address.ip() } else { [0; 4].into() };
    let endpoint = arguments
        .quic
        .then(|| create_quic_endpoint(arguments, (local_ip, 0).into()))
        .transpose()?;
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..arguments.peers {
        let (connector, endpoint) = (connector.clone(), endpoint.clone());
        tasks.spawn(async move {
            let mut streams = Vec::<(Input, Output)>::new();
            if let Some(endpoint) = endpoint {
                let connection = endpoint.connect(address, SERVER_NAME)?.await?;
                for index in 0..STREAM_COUNT {
                    let (output, input) = connection.open_bi().await?;
                    output.set_priority(-(index as i32))?;
                    streams.push((Box::new(input), Box::new(output)));
                }
            } else {
                for _ in 0..STREAM_COUNT {
                    let socket = create_tcp_socket(arguments)?.connect(address).await?;
                    let (input, output) =
                        tokio::io::split(connector.connect(SERVER_NAME.try_into()?, socket).await?);
                    streams.push((Box::new(input), Box::new(output)));
                }
            }
            Ok(streams)
        });
    }
    tasks.join_all().await.into_iter().collect()
}
