//! The queues from the transport to the drivers. They are bounded in bytes by quotas: a packet
//! holds its share until the driver drops it, and a peer without quota is not read.

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};
use slotfin_types::{Handover, NodeIdentity, NodeIndex, Packet, ProtocolVersion, Topic};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Charged for each packet, which bounds the number of small ones.
const PACKET_OVERHEAD_BYTES: usize = 4 << 10;

type QuotaPermit = Option<OwnedSemaphorePermit>;

/// A received packet. It counts against its sender's quota until it is dropped.
#[derive(Debug)]
pub struct Delivery {
    /// The authenticated peer; for a relayed packet, this node's parent in the tree.
    pub sender: NodeIndex,
    /// The packet.
    pub packet: Packet,
    /// When the packet entered its inbox.
    pub arrival_time: std::time::Instant,
    _permits: [QuotaPermit; 2],
}

impl Delivery {
    pub(crate) fn new(sender: NodeIndex, packet: Packet, permits: [QuotaPermit; 2]) -> Self {
        Self { sender, packet, arrival_time: std::time::Instant::now(), _permits: permits }
    }
}

/// An event of a control connection. A peer's packets lie between its `Connected` and its
/// `Disconnected`, which alternate.
#[derive(Debug)]
pub enum ControlEvent {
    /// A session with this identity and highest common version began. Packets of all classes can be
    /// sent from now on.
    Connected(NodeIndex, NodeIdentity, ProtocolVersion),
    /// The session ended, and its unsent packets were dropped.
    Disconnected(NodeIndex),
    /// The measured upload rate changed, in Mbit/s. `None` if the link limits nothing.
    UploadRate(Option<std::num::NonZeroU32>),
    /// A packet of topic `Control` or `PartialControl`.
    Packet(Delivery),
}

/// The receiving ends, one for each consumer and priority.
pub struct Inboxes {
    /// Topics `Control` and `PartialControl`, and the sessions' events.
    pub control: Receiver<ControlEvent>,
    /// Topics `Partials` and `Certificates`.
    pub consensus: Receiver<Delivery>,
    /// Topic `Payments`.
    pub payments: Receiver<Delivery>,
    /// Topic `PaymentControl`.
    pub payment_control: Receiver<Delivery>,
    /// Topic `Blocks`.
    pub blocks: Receiver<Delivery>,
    /// Topic `Sync`.
    pub sync: Receiver<Delivery>,
    /// Unverified handover proofs from nodes without a session.
    pub handovers: Receiver<Arc<Handover>>,
}

/// The sending ends of [`Inboxes`]. What is sent to a dropped receiver is discarded.
pub(crate) struct InboxSenders {
    control: Sender<ControlEvent>,
    consensus: Sender<Delivery>,
    payments: Sender<Delivery>,
    payment_control: Sender<Delivery>,
    blocks: Sender<Delivery>,
    sync: Sender<Delivery>,
}

pub(crate) fn create_inboxes(handovers: Receiver<Arc<Handover>>) -> (InboxSenders, Inboxes) {
    let control = unbounded();
    let [consensus, payments, payment_control, blocks, sync] = std::array::from_fn(|_| unbounded());
    (
        InboxSenders {
            control: control.0,
            consensus: consensus.0,
            payments: payments.0,
            payment_control: payment_control.0,
            blocks: blocks.0,
            sync: sync.0,
        },
        Inboxes {
            control: control.1,
            consensus: consensus.1,
            payments: payments.1,
            payment_control: payment_control.1,
            blocks: blocks.1,
            sync: sync.1,
            handovers,
        },
    )
}

impl InboxSenders {
    pub fn deliver_event(&self, event: ControlEvent) {
        self.control.send(event).ok();
    }

    pub fn deliver_packet(&self, delivery: Delivery) {
        let inbox = match delivery.packet.topic {
            Topic::Control | Topic::PartialControl => {
                return self.deliver_event(ControlEvent::Packet(delivery));
            }
            Topic::Partials | Topic::Certificates => &self.consensus,
            Topic::Payments => &self.payments,
            Topic::PaymentControl => &self.payment_control,
            Topic::Blocks => &self.blocks,
            Topic::Sync => &self.sync,
        };
        inbox.send(delivery).ok();
    }
}

/// A limit on received bytes that no driver has processed yet.
pub(crate) struct Quota {
    capacity_bytes: usize,
    semaphore: Arc<Semaphore>,
}

impl Quota {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, semaphore: Arc::new(Semaphore::new(capacity_bytes)) }
    }

    /// Waits for quota, first come first served. A packet above the capacity takes all of it.
    pub async fn acquire_bytes(&self, wire_bytes: usize) -> QuotaPermit {
        let cost = (wire_bytes + PACKET_OVERHEAD_BYTES).min(self.capacity_bytes);
        self.semaphore.clone().acquire_many_owned(cost as u32).await.ok()
    }
}
