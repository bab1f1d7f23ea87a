//! An established connection: its reader, its writer and its stall detector, which end together.

use slotfin_types::ProtocolVersion;
use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use crate::{
    addresses::AddressExchange,
    boot_registry::Boot,
    class::TrafficClass,
    coding::{ChunkReader, ChunkSender},
    error::ConnectionError,
    handshake::Purpose,
    liveness::Liveness,
    reader::Reader,
    segment_reader::SegmentReader,
    socket::TcpMonitor,
    state::{NetworkState, Peer},
    tls::{TlsStream, WireRevision},
    writer,
};

/// What the handshake established.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionInfo {
    pub purpose: Purpose,
    pub local_boot: Boot,
    pub peer_boot: Boot,
    /// The highest protocol version that both sides support.
    pub version: ProtocolVersion,
    pub revision: WireRevision,
    pub remote_address: SocketAddr,
    pub is_dialer: bool,
    pub round_trip: Duration,
}

/// An authenticated connection that carries one traffic class in both directions.
pub(crate) struct Connection {
    pub info: ConnectionInfo,
    state: Arc<NetworkState>,
    peer: Arc<Peer>,
    stream: Box<TlsStream>,
}

impl Connection {
    pub fn new(
        state: Arc<NetworkState>,
        peer: Arc<Peer>,
        stream: TlsStream,
        info: ConnectionInfo,
    ) -> Self {
        state.counters.connections_opened.add_count(1);
        Self { info, state, peer, stream: Box::new(stream) }
    }

    /// Transfers packets until the connection fails.
    pub async fn transfer_packets(mut self) -> ConnectionError {
        let (state, peer, class) = (&self.state, &*self.peer, self.info.purpose.class);
        let liveness = Liveness::new(class, state.get_table().timeouts, self.info.round_trip);
        let channel = match state.endpoint.open_channel(&self.stream) {
            Ok(channel) => channel,
            Err(error) => return error.into(),
        };
        let monitor = TcpMonitor::new(self.stream.get_ref().0);
        let (input, output) = tokio::io::split(&mut self.stream);
        let output = ChunkSender::new((output, monitor), &channel, state, peer, class);
        let has_records =
            class == TrafficClass::Chain && self.info.revision >= WireRevision::ADDRESSES;
        let (exchange, address_messages) = has_records.then(|| AddressExchange::open(peer)).unzip();
        let (input, exchange) = (ChunkReader::new(input, &channel), exchange.as_deref());
        let input = SegmentReader::new(input, state, peer, &liveness, exchange);
        let reader = Reader { input, state, peer, class };
        let Err(error): Result<Infallible, _> = tokio::select! {
            result = reader.read_frames() => result,
            result = writer::write_frames(output, state, peer, class, &liveness, address_messages) => {
                result
            }
            Some(never) = async { Some(exchange?.send_messages(state).await) } => Ok(never),
            () = liveness.wait_for_stall() => Err(ConnectionError::Timeout("an acknowledgement")),
        };
        tracing::debug!(peer = %peer.node, ?class, %error, "connection closed");
        error
    }
}

impl Drop for Connection {
    /// An injected partition is silent, so a duplicate keeps the socket open until the heal.
    fn drop(&mut self) {
        if self.peer.link.is_blocked()
            && let Ok(socket) = socket2::SockRef::from(self.stream.get_ref().0).try_clone()
        {
            self.peer.link.close_after_heal(socket);
        }
    }
}
