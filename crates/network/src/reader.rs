//! The receiving half of a connection. It applies size limits, the age limit (R13) and the peer's
//! quotas before it allocates a body, then authenticates, relays and delivers the packet.

use std::{
    convert::Infallible, future::poll_fn, io, mem::MaybeUninit, pin::Pin, sync::Arc, time::Duration,
};

use slotfin_types::{Genesis, Packet, RelayTree};
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, ReadBuf},
    time::{Instant, sleep_until},
};

use crate::{
    class::TrafficClass,
    error::ConnectionError,
    frame::{self, FrameError, HEADER_BYTES, Header, Signal},
    inbox::Delivery,
    liveness::Liveness,
    relay,
    state::{NetworkState, Peer},
};

/// A connection is read at no more than this many frames in each `RATE_WINDOW`.
const FRAMES_PER_WINDOW: usize = 1_000;
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// The plaintext size of a TLS record.
const DISCARD_BUFFER_BYTES: usize = 16 << 10;

pub(crate) struct Reader<'a, R> {
    pub input: R,
    pub state: &'a NetworkState,
    pub peer: &'a Peer,
    pub class: TrafficClass,
    pub liveness: &'a Liveness,
}

impl<R: AsyncRead + Unpin> Reader<'_, R> {
    pub async fn read_frames(mut self) -> Result<Infallible, ConnectionError> {
        loop {
            let window_end = Instant::now() + RATE_WINDOW;
            for _ in 0..FRAMES_PER_WINDOW {
                self.read_frame().await?;
            }
            sleep_until(window_end).await;
        }
    }

    async fn read_frame(&mut self) -> Result<(), ConnectionError> {
        let mut header_bytes = [0; HEADER_BYTES];
        self.input.read_exact(&mut header_bytes).await?;
        let header = frame::decode_header(&header_bytes)?;
        self.liveness.record_receive(header != Header::Signal(Signal::Acknowledgement));
        self.state.counters.received_bytes.add_count(HEADER_BYTES);
        let Header::Packet { mut packet, relay_bytes, body_bytes } = header else {
            return Ok(());
        };
        if TrafficClass::from_topic(packet.topic) != self.class {
            return Err(FrameError::WrongClass(packet.topic).into());
        }
        if packet.is_stale(self.state.get_current_slot()) {
            self.state.counters.stale_packets.add_count(1);
            return Ok(self
                .discard_bytes(relay_bytes + body_bytes + packet.padding_bytes as usize)
                .await?);
        }
        if relay_bytes > 0 {
            packet.relay = Some(Arc::new(self.read_relay_tree(relay_bytes).await?));
        }
        self.read_packet(packet, body_bytes).await
    }

    async fn read_relay_tree(&mut self, relay_bytes: usize) -> Result<RelayTree, ConnectionError> {
        let bytes = self.read_bytes(relay_bytes).await?;
        // The sender may know of nodes that join before this node does.
        let tree = frame::decode_relay_tree(&bytes, Genesis::MAX_NODES)?;
        if tree.get_parent(self.state.node) != Some(self.peer.node) {
            return Err(FrameError::WrongRelayParent.into());
        }
        Ok(tree)
    }

    /// Whether to deliver and forward `packet`. If so, its origin is authenticated.
    fn authenticate_packet(&self, packet: &Packet) -> Result<bool, FrameError> {
        let Some(tree) = &packet.relay else { return Ok(true) };
        let state = self.state;
        let table = state.get_table();
        let Some(origin) = table.peers.get(&tree.origin) else { return Ok(false) };
        let mut filter = origin.relay_filters[self.class].lock();
        relay::admit_packet(
            &mut filter,
            &origin.identity,
            &state.spec.chain_id,
            state.get_current_slot(),
            packet,
        )
        .inspect_err(|error| self.peer.log_relay_failure(error))
    }

    async fn read_packet(
        &mut self,
        mut packet: Packet,
        body_bytes: usize,
    ) -> Result<(), ConnectionError> {
        let (state, sender) = (self.state, self.peer.node);
        let wire_bytes = body_bytes + packet.padding_bytes as usize;
        let peer_permit = self.peer.quotas[self.class].acquire_bytes(wire_bytes).await;
        packet.body = self.read_bytes(body_bytes).await?.into();
        self.discard_bytes(packet.padding_bytes as usize).await?;
        if !self.authenticate_packet(&packet)? {
            state.counters.dropped_packets.add_count(1);
            return Ok(());
        }
        state.forward_packet(&packet);
        // Acquired last, so that a peer cannot hold the shared quota with an incomplete frame.
        let total_permit = state.total_quotas[self.class].acquire_bytes(body_bytes).await;
        state.inboxes.deliver_packet(Delivery::new(sender, packet, [peer_permit, total_permit]));
        Ok(())
    }

    async fn read_bytes(&mut self, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(byte_count);
        while bytes.len() < byte_count {
            let remaining_bytes = (byte_count - bytes.len()) as u64;
            let read_count = (&mut self.input).take(remaining_bytes).read_buf(&mut bytes).await?;
            self.record_progress(read_count)?;
        }
        Ok(bytes)
    }

    /// The buffer lives on the thread's stack during one poll, so a connection does not own one.
    async fn discard_bytes(&mut self, mut byte_count: usize) -> io::Result<()> {
        while byte_count > 0 {
            let read_count = poll_fn(|context| {
                let mut storage = [MaybeUninit::uninit(); DISCARD_BUFFER_BYTES];
                let mut buffer =
                    ReadBuf::uninit(&mut storage[..byte_count.min(DISCARD_BUFFER_BYTES)]);
                let poll = Pin::new(&mut self.input).poll_read(context, &mut buffer);
                poll.map_ok(|()| buffer.filled().len())
            })
            .await?;
            self.record_progress(read_count)?;
            byte_count -= read_count;
        }
        Ok(())
    }

    fn record_progress(&self, read_count: usize) -> io::Result<()> {
        if read_count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.liveness.record_receive(true);
        self.state.counters.received_bytes.add_count(read_count);
        Ok(())
    }
}
