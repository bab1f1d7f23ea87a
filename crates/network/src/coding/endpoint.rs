//! The node's UDP socket, which has the address of its TCP listener, and the channels that share it.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    net::SocketAddr,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::{io::Interest, net::UdpSocket};

use super::{
    channel::Channel,
    datagram::{SECRET_BYTES, read_channel_id},
    reassembly::TotalBytes,
};
use crate::{statistics::Counter, tls::TlsStream};

/// Holds a proof from each of 14 peers. Linux caps it at `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The kernel merges consecutive datagrams up to this size.
const READ_BUFFER_BYTES: usize = 64 << 10;
const READ_BUFFER_COUNT: usize = 8;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-slotfin-datagrams";

struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
}

#[derive(Default)]
pub(crate) struct Endpoint {
    socket: OnceLock<Socket>,
    /// By the id in the datagrams that they receive.
    channels: Mutex<HashMap<u64, Arc<Channel>>>,
    shard_bytes: TotalBytes,
}

/// A channel that receives datagrams until this is dropped.
pub(crate) struct OpenChannel<'a> {
    endpoint: &'a Endpoint,
    channel: Arc<Channel>,
}

impl Deref for OpenChannel<'_> {
    type Target = Channel;
    fn deref(&self) -> &Channel {
        &self.channel
    }
}

impl Drop for OpenChannel<'_> {
    fn drop(&mut self) {
        self.endpoint.channels.lock().remove(&self.channel.receive_key.channel_id);
    }
}

impl Endpoint {
    /// Until this succeeds, no datagram is sent.
    pub fn bind_socket(&self, address: SocketAddr) -> io::Result<()> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let socket = Socket { socket: socket.try_into()?, state, address };
        self.socket.set(socket).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    /// The port at which `channel` can receive datagrams, or 0 if its IP address has no socket.
    pub(super) fn get_port(&self, channel: &Channel) -> u16 {
        let address = self.socket.get().map(|socket| socket.address);
        address
            .filter(|it| it.ip().is_unspecified() || it.ip().to_canonical() == channel.local_ip)
            .map_or(0, |address| address.port())
    }

    /// The number of datagrams that one call of [`Endpoint::send_datagrams`] can send.
    pub(super) fn get_max_batch_count(&self) -> usize {
        self.socket.get().map_or(1, |socket| socket.state.max_gso_segments())
    }

    /// Derives the ids and keys of the datagrams from the TLS session of `stream` (RFC 8446, section 7.5).
    pub fn open_channel(&self, stream: &TlsStream) -> io::Result<OpenChannel<'_>> {
        let mut secrets = [[0; SECRET_BYTES]; 2];
        let output = secrets.as_flattened_mut();
        let result = match stream {
            TlsStream::Client(it) => {
                it.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
            }
            TlsStream::Server(it) => {
                it.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
            }
        };
        result.map_err(io::Error::other)?;
        let (socket, is_dialer) = (stream.get_ref().0, matches!(stream, TlsStream::Client(_)));
        let addresses = [socket.local_addr()?, socket.peer_addr()?];
        let channel =
            Arc::new(Channel::new(&secrets, addresses, is_dialer, self.shard_bytes.clone()));
        self.channels.lock().insert(channel.receive_key.channel_id, channel.clone());
        Ok(OpenChannel { endpoint: self, channel })
    }

    /// Sends datagrams of equal size. Those that the socket refuses count as lost.
    pub(super) fn send_datagrams(&self, transmit: &Transmit) {
        if let Some(Socket { socket, state, .. }) = self.socket.get()
            && let Err(error) = state.try_send(socket.into(), transmit)
        {
            tracing::debug!(%error, address = %transmit.destination, "cannot send datagrams");
        }
    }

    /// Passes each datagram to its channel, and counts those that are not authentic.
    pub async fn receive_datagrams(&self, refused_datagrams: &Counter) {
        let Some(Socket { socket, state, .. }) = self.socket.get() else { return };
        let mut storage = vec![0; READ_BUFFER_COUNT * READ_BUFFER_BYTES];
        let mut buffers =
            Vec::from_iter(storage.chunks_mut(READ_BUFFER_BYTES).map(IoSliceMut::new));
        let mut messages = [RecvMeta::default(); READ_BUFFER_COUNT];
        loop {
            let read_messages = || state.recv(socket.into(), &mut buffers, &mut messages);
            let count = socket.async_io(Interest::READABLE, read_messages).await.unwrap_or(0);
            for (message, buffer) in messages[..count].iter().zip(&mut buffers) {
                for datagram in buffer[..message.len].chunks_mut(message.stride.max(1)) {
                    let id = read_channel_id(datagram);
                    let channel = id.and_then(|id| self.channels.lock().get(&id).cloned());
                    if !channel.is_some_and(|it| it.receive_datagram(message.addr, datagram)) {
                        refused_datagrams.add_count(1);
                    }
                    // A flood must not keep the connections' tasks from this thread.
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
    }
}
