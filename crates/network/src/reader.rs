//! The receiving half of a connection. It applies size limits, the age limit (R13) and the peer's
//! quotas before it allocates a body, then authenticates, relays and delivers the packet.

use std::{convert::Infallible, sync::Arc};

use slotfin_egress::{Frame, TrafficClass};
use slotfin_types::{Genesis, Packet, RelayTree};
use tokio::io::AsyncRead;

use crate::{
    error::ConnectionError,
    frame::{self, FrameError, Header},
    inbox::Delivery,
    relay,
    segment_reader::{RateLimit, SegmentReader},
    state::{NetworkState, Peer},
};

/// A connection is read at no more than this many frames in each window of its [`RateLimit`].
const FRAMES_PER_WINDOW: u32 = 1_000;

pub(crate) struct Reader<'a, R> {
    pub input: SegmentReader<'a, R>,
    pub state: &'a NetworkState,
    pub peer: &'a Peer,
    pub class: TrafficClass,
}

impl<R: AsyncRead + Unpin> Reader<'_, R> {
    pub async fn read_frames(mut self) -> Result<Infallible, ConnectionError> {
        let rate_limit = RateLimit::new(FRAMES_PER_WINDOW);
        loop {
            rate_limit.admit_item().await;
            self.read_frame().await?;
        }
    }

    async fn read_frame(&mut self) -> Result<(), ConnectionError> {
        let header = frame::decode_header(&self.input.read_array().await?)?;
        let Header { mut packet, relay_bytes, body_bytes } = header;
        if !self.class.accepts_topic(packet.topic) {
            return Err(FrameError::WrongClass(packet.topic).into());
        }
        if packet.is_stale(self.state.get_current_slot()) {
            self.state.counters.stale_packets.add_count(1);
            let byte_count = relay_bytes + body_bytes + packet.padding_bytes as usize;
            return self.input.discard_bytes(byte_count).await;
        }
        if relay_bytes > 0 {
            packet.relay = Some(Arc::new(self.read_relay_tree(relay_bytes).await?));
        }
        self.read_packet(packet, body_bytes).await
    }

    async fn read_relay_tree(&mut self, relay_bytes: usize) -> Result<RelayTree, ConnectionError> {
        let bytes = self.input.read_bytes(relay_bytes).await?;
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
        let mut filter = origin.relay_filters[TrafficClass::from_topic(packet.topic)].lock();
        let result = relay::admit_packet(
            &mut filter,
            &origin.identity,
            &state.spec.chain_id,
            state.get_current_slot(),
            packet,
        );
        // The relay may have verified the packet with the origin's other identity.
        if result.is_err() && table.peer_set.rotating_nodes.contains(tree.origin.to_usize()) {
            return Ok(false);
        }
        result.inspect_err(|error| self.peer.log_relay_failure(error))
    }

    async fn read_packet(
        &mut self,
        mut packet: Packet,
        body_bytes: usize,
    ) -> Result<(), ConnectionError> {
        let (state, sender) = (self.state, self.peer.node);
        let wire_bytes = body_bytes + packet.padding_bytes as usize;
        let peer_permit = self.peer.quotas[self.class].acquire_bytes(wire_bytes).await;
        packet.body = self.input.read_bytes(body_bytes).await?.into();
        self.input.discard_bytes(packet.padding_bytes as usize).await?;
        if Frame::is_padding(&packet) {
            return Ok(());
        }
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
}
