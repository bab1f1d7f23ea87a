//! The model of the transport: ordered streams for each peer and traffic class, behind each node's
//! [`Egress`] and uplink. As with TCP, loss and short partitions delay packets, and a disconnection
//! drops them.

mod boots;
mod sessions;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    sync::Arc,
};

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use slotfin_core::{
    ConnectionId, Egress, Frame, Grant, MARKER_ACKNOWLEDGEMENT_DELAY_MS, MarkerAcknowledgement,
    TrafficClass,
};
use slotfin_network::{LinkFault, sample_delay_ms};
use slotfin_testkit::{conditions::Conditions, scenario::Impairment};
use slotfin_types::{Handover, Membership, NodeIndex, Outgoing, Packet, PeerSet, UnixMs};

use crate::{context::Context, event_queue::EventQueue, report::TrafficCounters};
use sessions::{STALL_TIMEOUT_MS, Sessions};
use uplink::Uplink;

/// The one-way delay inside a site. It also makes the nodes independent within a millisecond.
const MIN_DELAY_MS: u64 = 1;
/// The frame header and one TLS record's overhead.
const FRAME_OVERHEAD_BYTES: u64 = 43;
/// The memory for send queues.
const SEND_MEMORY_BYTES: u64 = 256 << 20;
/// The end of a stream whose packets never arrive, because its connection will be replaced.
const STALLED_STREAM_END: UnixMs = UnixMs::MAX;

/// What the transport reports to a node.
pub(crate) enum TransportEvent {
    Packet(NodeIndex, Arc<Frame>),
    UploadRate(Option<NonZeroU32>),
    Connected(NodeIndex),
    Disconnected(NodeIndex),
    /// A handshake with this node of a later epoch failed. The cluster adds the proof that it passes.
    Handover(NodeIndex, Option<Arc<Handover>>),
}

enum Transmission {
    Frame {
        sender: NodeIndex,
        receiver: NodeIndex,
        frame: Arc<Frame>,
    },
    /// From `peer` to `node`, which sent the marker.
    Acknowledgement {
        node: NodeIndex,
        peer: NodeIndex,
        acknowledgement: MarkerAcknowledgement,
    },
}

/// Fewer senders in a millisecond are too little work to divide among threads.
const MIN_PARALLEL_UPLINKS: usize = 64;

pub(crate) struct Network {
    context: Arc<Context>,
    rng: ChaCha8Rng,
    sessions: Sessions,
    in_transit: EventQueue<Transmission>,
    /// Sent into a partition on a connection that has not timed out yet, with the sender.
    blocked: Vec<(NodeIndex, Grant)>,
    uplinks: Vec<Uplink>,
    uplink_wakeups: EventQueue<NodeIndex>,
    /// Each node's earliest entry in `uplink_wakeups`.
    wakeup_times: Vec<Option<UnixMs>>,
    /// The last arrival on each stream that has an injected delay, which keeps it in order.
    stream_ends_ms: BTreeMap<(NodeIndex, ConnectionId), UnixMs>,
    pub sent_traffic: Vec<TrafficCounters>,
}

fn create_uplink(context: &Context, node: NodeIndex) -> Uplink {
    let mut egress =
        Egress::new(node, SEND_MEMORY_BYTES, context.options.protocol.aggregation.link_mbit_s);
    egress.set_stakes(&context.spec.membership);
    Uplink::new(egress, context.scenario.network.node_mbit_s)
}

/// Queues `packets`, and returns what enters the queue of `uplink` at `now`. The kernel of a paused
/// process still sends what its sockets hold.
fn advance_uplink(
    context: &Context,
    now: UnixMs,
    conditions: &Conditions,
    sender: NodeIndex,
    (uplink, traffic): (&mut Uplink, &mut TrafficCounters),
    packets: Vec<Outgoing>,
) -> Vec<(UnixMs, Grant)> {
    let state = conditions.get_node(sender);
    let slot = context.spec.clock.get_slot(now.saturating_add_signed(state.clock_skew_ms));
    let (mut packets, mut departures) = (packets.into_iter(), Vec::new());
    loop {
        if let Some(Outgoing { recipients, packet }) = packets.next() {
            assert!(
                !recipients.contains(&sender),
                "node {sender} sends {:?} to itself",
                packet.topic
            );
            assert!(packet.body.len() <= Packet::MAX_BODY_BYTES, "oversized {:?}", packet.topic);
            let byte_count = context.scale_wire_bytes(&packet) + FRAME_OVERHEAD_BYTES;
            uplink.egress.push_frame(now, recipients, Frame::new(packet, byte_count));
        }
        loop {
            if !state.is_paused
                && let Some(grant) = uplink.egress.poll_grant(now, slot)
            {
                departures.extend(uplink.write_grant(now, grant, traffic));
            } else if let Some(departure) = uplink.poll_departure(now, traffic) {
                departures.push(departure);
            } else {
                break;
            }
        }
        if packets.len() == 0 {
            return departures;
        }
    }
}

impl Network {
    pub fn new(context: Arc<Context>, seed: u64) -> Self {
        let node_count = context.scenario.get_total_node_count();
        let nodes = (0..node_count as u32).map(NodeIndex);
        Self {
            sessions: Sessions::new(context.clone(), !seed),
            uplinks: nodes.map(|node| create_uplink(&context, node)).collect(),
            context,
            rng: ChaCha8Rng::seed_from_u64(seed),
            in_transit: EventQueue::default(),
            blocked: Vec::new(),
            uplink_wakeups: EventQueue::default(),
            wakeup_times: vec![None; node_count],
            stream_ends_ms: BTreeMap::new(),
            sent_traffic: vec![TrafficCounters::default(); node_count],
        }
    }

    pub fn get_next_time(&self) -> Option<UnixMs> {
        [
            self.in_transit.get_next_time(),
            self.sessions.get_next_time(),
            self.uplink_wakeups.get_next_time(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn set_peer_set(&mut self, now: UnixMs, node: NodeIndex, peer_set: PeerSet) {
        self.sessions.set_peer_set(now, node, peer_set);
    }

    pub fn set_stakes(&mut self, node: NodeIndex, membership: &Membership) {
        self.uplinks[node.to_usize()].egress.set_stakes(membership);
    }

    /// Starts the timeouts and reconnections that follow from new `conditions`.
    pub fn apply_conditions(&mut self, now: UnixMs, conditions: &Conditions) {
        self.sessions.apply_conditions(now, conditions);
        for (node, uplink) in (0..).map(NodeIndex).zip(&mut self.uplinks) {
            let state = conditions.get_node(node);
            if state.is_down {
                *uplink = create_uplink(&self.context, node);
            }
            uplink.set_rate(state.get_upload_mbit_s(&self.context.scenario.network));
            self.uplink_wakeups.push_event(now, node);
            self.wakeup_times[node.to_usize()] = Some(now);
        }
        for (sender, grant) in std::mem::take(&mut self.blocked) {
            self.transmit_grant(now, conditions, sender, (now, grant));
        }
    }

    /// Queues the packets of each of `senders`, which are in ascending order, and transmits what enters
    /// the queues of their uplinks at `now`.
    pub fn send_packets(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        senders: Vec<(NodeIndex, Vec<Outgoing>)>,
    ) {
        let mut uplinks =
            (0..).map(NodeIndex).zip(self.uplinks.iter_mut().zip(&mut self.sent_traffic));
        let tasks: Vec<_> = (senders.into_iter())
            .filter_map(|(sender, packets)| {
                Some((uplinks.find(|(node, _)| *node == sender)?, packets))
            })
            .collect();
        let run_task = |((sender, link), packets)| {
            (sender, advance_uplink(&self.context, now, conditions, sender, link, packets))
        };
        let results: Vec<_> = if tasks.len() < MIN_PARALLEL_UPLINKS {
            tasks.into_iter().map(run_task).collect()
        } else {
            tasks.into_par_iter().map(run_task).collect()
        };
        for (sender, departures) in results {
            for departure in departures {
                self.transmit_grant(now, conditions, sender, departure);
            }
            self.schedule_uplink(now, conditions, sender);
        }
    }

    fn schedule_uplink(&mut self, now: UnixMs, conditions: &Conditions, sender: NodeIndex) {
        let (index, state) = (sender.to_usize(), conditions.get_node(sender));
        let uplink = &self.uplinks[index];
        let grant_time = uplink.egress.get_next_wakeup(now).filter(|_| !state.is_paused);
        if let Some(time) = grant_time.into_iter().chain(uplink.get_next_turn_time()).min()
            && self.wakeup_times[index].is_none_or(|earliest| time < earliest)
        {
            self.wakeup_times[index] = Some(time);
            self.uplink_wakeups.push_event(time, sender);
        }
    }

    fn transmit_grant(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        sender: NodeIndex,
        (departure_time, grant): (UnixMs, Grant),
    ) {
        let (settings, receiver) = (&self.context.scenario.network, grant.connection.peer);
        if !self.sessions.is_open(sender, receiver) {
            return;
        }
        let link = conditions.get_link(settings, sender, receiver);
        if link.is_blocked {
            return self.blocked.push((sender, grant));
        }
        let Impairment { delay_ms, jitter_ms, loss_percent } = link.impairment;
        let stream = (sender, grant.connection);
        let previous_ms = self.stream_ends_ms.get(&stream).copied().unwrap_or(0);
        if previous_ms == STALLED_STREAM_END {
            return;
        }
        let mut arrival_ms = previous_ms.max(departure_time + MIN_DELAY_MS + delay_ms);
        if link != Conditions::new(&[], now).get_link(settings, sender, receiver) {
            let fault = LinkFault { delay_ms, jitter_ms, loss_percent, ..LinkFault::default() };
            let byte_count = grant.get_byte_count() as usize;
            let transit_ms =
                MIN_DELAY_MS + sample_delay_ms(&fault, byte_count, grant.is_last(), &mut self.rng);
            if transit_ms > STALL_TIMEOUT_MS.end {
                self.stream_ends_ms.insert(stream, STALLED_STREAM_END);
                return self.sessions.report_stall(now, [sender, receiver]);
            }
            arrival_ms = arrival_ms.max(departure_time + transit_ms);
            self.stream_ends_ms.insert(stream, arrival_ms);
        }
        if let Some(marker_id) = grant.marker_id
            && let return_link = conditions.get_link(settings, receiver, sender)
            && !(return_link.is_blocked || conditions.get_node(receiver).is_paused)
        {
            let acknowledgement = MarkerAcknowledgement { marker_id, receive_time_ms: arrival_ms };
            let return_ms =
                MARKER_ACKNOWLEDGEMENT_DELAY_MS + MIN_DELAY_MS + return_link.impairment.delay_ms;
            self.in_transit.push_event(
                arrival_ms + return_ms,
                Transmission::Acknowledgement { node: sender, peer: receiver, acknowledgement },
            );
        }
        if grant.is_last() && !Frame::is_padding(&grant.frame.packet) {
            let transmission = Transmission::Frame { sender, receiver, frame: grant.frame };
            self.in_transit.push_event(arrival_ms, transmission);
        }
    }

    /// Passes each event that is due at `now` to `deliver_event`, with the node that it is for.
    pub fn deliver_due_events(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        mut deliver_event: impl FnMut(NodeIndex, TransportEvent),
    ) {
        self.run_session_transitions(now, &mut deliver_event);
        let mut senders = Vec::new();
        while let Some((_, nodes)) = self.uplink_wakeups.pop_due_events(now) {
            senders.extend(nodes.into_iter().filter(|node| {
                self.wakeup_times[node.to_usize()].take_if(|time| *time <= now).is_some()
            }));
        }
        while let Some((_, transmissions)) = self.in_transit.pop_due_events(now) {
            for transmission in transmissions {
                match transmission {
                    Transmission::Frame { sender, receiver, frame } => {
                        if self.sessions.is_open(sender, receiver) {
                            deliver_event(receiver, TransportEvent::Packet(sender, frame));
                        }
                    }
                    Transmission::Acknowledgement { node, peer, acknowledgement } => {
                        let egress = &mut self.uplinks[node.to_usize()].egress;
                        egress.record_acknowledgement(now, peer, acknowledgement);
                        if let Some(mbit_s) = egress.poll_rate_change(now) {
                            deliver_event(node, TransportEvent::UploadRate(mbit_s));
                        }
                        senders.extend(egress.get_next_wakeup(now).map(|_| node));
                    }
                }
            }
        }
        senders.sort_unstable();
        senders.dedup();
        let senders = senders.into_iter().map(|sender| (sender, Vec::new()));
        self.send_packets(now, conditions, senders.collect());
    }

    fn run_session_transitions(
        &mut self,
        now: UnixMs,
        mut deliver_event: impl FnMut(NodeIndex, TransportEvent),
    ) {
        let mut closed_links = BTreeSet::new();
        self.sessions.run_due_transitions(now, |node, event| {
            let uplink = &mut self.uplinks[node.to_usize()];
            match event {
                TransportEvent::Connected(peer) => {
                    uplink.egress.open_session(peer);
                    for class in TrafficClass::ALL {
                        uplink.egress.set_connection_open(ConnectionId { peer, class }, true);
                    }
                }
                TransportEvent::Disconnected(peer) => {
                    uplink.close_session(peer);
                    closed_links.insert((node, peer));
                }
                _ => {}
            }
            deliver_event(node, event);
        });
        if !closed_links.is_empty() {
            let is_open = |sender, id: ConnectionId| !closed_links.contains(&(sender, id.peer));
            self.blocked.retain(|(sender, grant)| is_open(*sender, grant.connection));
            self.stream_ends_ms.retain(|(sender, id), _| is_open(*sender, *id));
        }
    }
}
