//! The model of the transport: ordered streams for each peer and traffic class, behind an upload
//! cap. As with TCP, loss and short partitions delay packets, and a disconnection drops them.

mod boots;
mod sessions;
mod uplink;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_core::BroadcastPacer;
use slotfin_network::{LinkFault, TrafficClass, sample_delay_ms};
use slotfin_testkit::{conditions::Conditions, scenario::Impairment};
use slotfin_types::{Handover, NodeIndex, Outgoing, Packet, PeerSet, Slot, UnixMs};

use crate::{context::Context, event_queue::EventQueue, report::TrafficCounters};
use sessions::{STALL_TIMEOUT_MS, Sessions};
use uplink::Uplink;

/// The one-way delay inside a site. It also makes the nodes independent within a millisecond.
const MIN_DELAY_MS: u64 = 1;
/// The frame header and one TLS record's overhead.
const FRAME_OVERHEAD_BYTES: u64 = 43;
/// The end of a stream whose packets never arrive, because its connection will be replaced.
const STALLED_STREAM_END: UnixMs = UnixMs::MAX;

/// What the transport reports to a node.
pub(crate) enum TransportEvent {
    Packet(NodeIndex, Arc<Packet>),
    Connected(NodeIndex),
    Disconnected(NodeIndex),
    /// A handshake with this node of a later epoch failed. The cluster adds the proof that it passes.
    Handover(NodeIndex, Option<Arc<Handover>>),
}

struct Transmission {
    sender: NodeIndex,
    receiver: NodeIndex,
    packet: Arc<Packet>,
}

pub(crate) struct Network {
    context: Arc<Context>,
    rng: ChaCha8Rng,
    sessions: Sessions,
    in_transit: EventQueue<Transmission>,
    /// Sent into a partition on a connection that has not timed out yet.
    blocked: Vec<Transmission>,
    pacers: Vec<BroadcastPacer>,
    /// Copies of broadcasts with their senders, until the pacer lets them enter the uplink.
    paced_copies: EventQueue<(NodeIndex, Outgoing)>,
    uplinks: Vec<Uplink>,
    /// The nodes with an entry in `uplink_wakeups`.
    busy_senders: BTreeSet<NodeIndex>,
    uplink_wakeups: EventQueue<NodeIndex>,
    /// The last arrival on each stream that has an injected delay, which keeps it in order.
    stream_ends_ms: BTreeMap<(NodeIndex, NodeIndex, usize), UnixMs>,
    pub sent_traffic: Vec<TrafficCounters>,
}

impl Network {
    pub fn new(context: Arc<Context>, seed: u64) -> Self {
        let node_count = context.scenario.get_total_node_count();
        let node_mbit_s = context.scenario.network.node_mbit_s;
        let link_mbit_s = context.options.protocol.aggregation.link_mbit_s.get();
        Self {
            sessions: Sessions::new(context.clone(), !seed),
            context,
            rng: ChaCha8Rng::seed_from_u64(seed),
            in_transit: EventQueue::default(),
            blocked: Vec::new(),
            pacers: (0..node_count as u32)
                .map(|index| BroadcastPacer::new(NodeIndex(index), link_mbit_s))
                .collect(),
            paced_copies: EventQueue::default(),
            uplinks: (0..node_count).map(|_| Uplink::new(node_mbit_s)).collect(),
            busy_senders: BTreeSet::new(),
            uplink_wakeups: EventQueue::default(),
            stream_ends_ms: BTreeMap::new(),
            sent_traffic: vec![TrafficCounters::default(); node_count],
        }
    }

    pub fn get_next_time(&self) -> Option<UnixMs> {
        [
            self.in_transit.get_next_time(),
            self.sessions.get_next_time(),
            self.paced_copies.get_next_time(),
            self.uplink_wakeups.get_next_time(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn set_peer_set(&mut self, now: UnixMs, node: NodeIndex, peer_set: PeerSet) {
        self.sessions.set_peer_set(now, node, peer_set);
    }

    /// Starts the timeouts and reconnections that follow from new `conditions`.
    pub fn apply_conditions(&mut self, now: UnixMs, conditions: &Conditions) {
        self.sessions.apply_conditions(now, conditions);
        for (node, uplink) in (0..).map(NodeIndex).zip(&mut self.uplinks) {
            let settings = &self.context.scenario.network;
            uplink.set_rate(conditions.get_node(node).get_upload_mbit_s(settings));
        }
        for transmission in std::mem::take(&mut self.blocked) {
            self.transmit_packet(now, conditions, transmission);
        }
    }

    pub fn send_packet(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        sender: NodeIndex,
        outgoing: Outgoing,
    ) {
        match self.pacers[sender.to_usize()].pace_packet(Duration::from_millis(now), &outgoing) {
            None => self.upload_packet(now, conditions, sender, outgoing),
            Some(copies) => {
                for (time, copy) in copies {
                    self.paced_copies.push_event(time.as_millis() as u64, (sender, copy));
                }
            }
        }
    }

    /// The recipients share the upload, so all copies leave when the last one does.
    fn upload_packet(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        sender: NodeIndex,
        Outgoing { mut recipients, packet }: Outgoing,
    ) {
        assert!(!recipients.contains(&sender), "node {sender} sends {:?} to itself", packet.topic);
        assert!(packet.body.len() <= Packet::MAX_BODY_BYTES, "oversized {:?}", packet.topic);
        recipients.retain(|receiver| self.sessions.is_open(sender, *receiver));
        if !recipients.is_empty() {
            let packet_bytes = self.context.scale_wire_bytes(&packet) + FRAME_OVERHEAD_BYTES;
            let byte_count = packet_bytes * recipients.len() as u64;
            // Most packets are small and find the uplink idle, so they skip its queues.
            if !packet.is_stale(self.get_node_slot(now, conditions, sender))
                && self.uplinks[sender.to_usize()].try_spend_bytes(now, byte_count)
            {
                let traffic = &mut self.sent_traffic[sender.to_usize()];
                traffic.record_packets(now, packet.topic, recipients.len() as u64, byte_count);
                return self.transmit_copies(
                    now,
                    conditions,
                    sender,
                    Outgoing { recipients, packet },
                );
            }
            self.uplinks[sender.to_usize()]
                .push_packet(Outgoing { recipients, packet }, byte_count);
            self.advance_uplink(now, conditions, sender);
        }
    }

    /// Transmits what leaves the uplink of `sender` in the millisecond `now`.
    fn advance_uplink(&mut self, now: UnixMs, conditions: &Conditions, sender: NodeIndex) {
        let index = sender.to_usize();
        let slot = self.get_node_slot(now, conditions, sender);
        while let Some(outgoing) =
            self.uplinks[index].poll_departure(now, &mut self.sent_traffic[index], |outgoing| {
                let is_open = |receiver: &NodeIndex| self.sessions.is_open(sender, *receiver);
                outgoing.packet.is_stale(slot) || !outgoing.recipients.iter().any(is_open)
            })
        {
            self.transmit_copies(now, conditions, sender, outgoing);
        }
        if !self.uplinks[index].is_idle() && self.busy_senders.insert(sender) {
            self.uplink_wakeups.push_event(now + 1, sender);
        }
    }

    fn get_node_slot(&self, now: UnixMs, conditions: &Conditions, node: NodeIndex) -> Slot {
        let clock_ms = now.saturating_add_signed(conditions.get_node(node).clock_skew_ms);
        self.context.spec.clock.get_slot(clock_ms)
    }

    fn transmit_copies(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        sender: NodeIndex,
        Outgoing { recipients, packet }: Outgoing,
    ) {
        let packet = Arc::new(packet);
        for receiver in recipients {
            if self.sessions.is_open(sender, receiver) {
                let transmission = Transmission { sender, receiver, packet: packet.clone() };
                self.transmit_packet(now, conditions, transmission);
            }
        }
    }

    fn transmit_packet(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        transmission: Transmission,
    ) {
        let Transmission { sender, receiver, .. } = transmission;
        let settings = &self.context.scenario.network;
        let link = conditions.get_link(settings, sender, receiver);
        if link.is_blocked {
            return self.blocked.push(transmission);
        }
        let Impairment { delay_ms, jitter_ms, loss_percent } = link.impairment;
        let class = TrafficClass::from_topic(transmission.packet.topic);
        let stream = (sender, receiver, class as usize);
        let previous_ms = self.stream_ends_ms.get(&stream).copied().unwrap_or(0);
        if previous_ms == STALLED_STREAM_END {
            return;
        }
        let mut arrival_ms = previous_ms.max(now + MIN_DELAY_MS + delay_ms);
        if link != Conditions::new(&[], now).get_link(settings, sender, receiver) {
            let fault = LinkFault { delay_ms, jitter_ms, loss_percent, ..LinkFault::default() };
            let byte_count = self.context.scale_wire_bytes(&transmission.packet) as usize;
            let transit_ms = MIN_DELAY_MS + sample_delay_ms(&fault, byte_count, &mut self.rng);
            if transit_ms > STALL_TIMEOUT_MS.end {
                self.stream_ends_ms.insert(stream, STALLED_STREAM_END);
                return self.sessions.report_stall(now, [sender, receiver]);
            }
            arrival_ms = arrival_ms.max(now + transit_ms);
            self.stream_ends_ms.insert(stream, arrival_ms);
        }
        self.in_transit.push_event(arrival_ms, transmission);
    }

    /// Passes each event that is due at `now` to `deliver_event`, with the node that it is for.
    pub fn deliver_due_events(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        mut deliver_event: impl FnMut(NodeIndex, TransportEvent),
    ) {
        let mut closed_links = BTreeSet::new();
        self.sessions.run_due_transitions(now, |node, event| {
            if let TransportEvent::Disconnected(peer) = event {
                closed_links.insert((node, peer));
            }
            deliver_event(node, event);
        });
        if !closed_links.is_empty() {
            self.blocked.retain(|item| !closed_links.contains(&(item.sender, item.receiver)));
            self.stream_ends_ms
                .retain(|(sender, receiver, _), _| !closed_links.contains(&(*sender, *receiver)));
        }
        while let Some((_, copies)) = self.paced_copies.pop_due_events(now) {
            for (sender, copy) in copies {
                self.upload_packet(now, conditions, sender, copy);
            }
        }
        while let Some((_, senders)) = self.uplink_wakeups.pop_due_events(now) {
            for sender in senders {
                self.busy_senders.remove(&sender);
                self.advance_uplink(now, conditions, sender);
            }
        }
        while let Some((_, transmissions)) = self.in_transit.pop_due_events(now) {
            for Transmission { sender, receiver, packet } in transmissions {
                if self.sessions.is_open(sender, receiver) {
                    deliver_event(receiver, TransportEvent::Packet(sender, packet));
                }
            }
        }
    }
}
