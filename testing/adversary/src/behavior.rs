//! What each Byzantine behavior implements, and what it may use.

use std::sync::Arc;

use slotfin_aggregation::encode_counted_partial;
use slotfin_core::{Effect, SigningKeys};
use slotfin_crypto::WalletKey;
use slotfin_mempool::BatchKeys;
use slotfin_replica::message::ControlMessage;
use slotfin_types::{
    ChainSpec, NodeIndex, Outgoing, Packet, PartialCertificate, Payment, Topic, UnixMs,
};
use ssz::Decode as _;

/// The keys of a faulty node's validators and identity, and the wallets' signature scheme.
pub trait AdversaryKeys: SigningKeys + BatchKeys {
    /// Sets the signature of `payment`, whose sender is `wallet`.
    fn sign_payment(&self, wallet: &WalletKey, payment: Payment) -> Payment;
}

/// The node that an adversary controls.
pub(crate) struct FaultyNode {
    pub spec: Arc<ChainSpec>,
    pub index: NodeIndex,
    pub keys: Arc<dyn AdversaryKeys>,
}

impl FaultyNode {
    pub fn list_peers(&self) -> Vec<NodeIndex> {
        self.spec.membership.iter_nodes().filter(|node| *node != self.index).collect()
    }

    /// Sends `partial` directly to all peers, under the header of the current slot.
    pub fn broadcast_partial(&self, now: UnixMs, partial: &PartialCertificate) -> Effect {
        let packet = encode_counted_partial(self.spec.clock.get_slot(now), partial);
        Effect::Send(Outgoing { recipients: self.list_peers(), packet })
    }
}

/// The methods of `slotfin_core::Interceptor`, with exclusive access to the behavior's state.
pub(crate) trait Behavior: Send {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect>;

    fn admit_packet(&mut self, _now: UnixMs, _peer: NodeIndex, _packet: &Packet) -> bool {
        true
    }

    fn is_relaying(&self) -> bool {
        true
    }
}

pub(crate) fn decode_control_message(packet: &Packet) -> Option<ControlMessage> {
    (packet.topic == Topic::Control).then(|| ControlMessage::from_ssz_bytes(&packet.body).ok())?
}
