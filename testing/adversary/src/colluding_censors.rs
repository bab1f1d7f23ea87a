//! Censors that vote on time, and prefer each other's blocks whatever those omit. Each replaces the
//! block that its chain has built by a valid one of its own choice.

use std::collections::BTreeMap;

use slotfin_chain::ChainInput;
use slotfin_consensus::rank_proposers;
use slotfin_core::Effect;
use slotfin_mempool::PoolInput;
use slotfin_mempool::wire::{BatchMessage, BatchPacket, BatchRange, Manifest, Position};
use slotfin_replica::ReplicaInput;
use slotfin_types::{
    BlockHeader, ChainCommand, ChainEvent, NodeIndex, Outcome, Outgoing, Packet, Slot, Topic,
    UnixMs, merkle,
};
use ssz::Encode as _;

use crate::batch_source::{BatchSource, Funding};
use crate::behavior::{Behavior, FaultyNode};

/// A [`PartialCensor`] omits one in this many entry nodes, in even and in odd slots.
const OMITTED_ORIGIN_DIVISORS: [u32; 2] = [4, 16];
/// It keeps a batch for this many slots, and omits older ones.
const RETAINED_SLOTS: u64 = 8;

/// The effects that propose `batches`, which are in the order of their positions, in place of the
/// payments of `header`. The block is valid if each payment is new and funded.
fn propose_batches(header: BlockHeader, batches: &[BatchMessage]) -> [Effect; 2] {
    let payments = batches.iter().flat_map(|batch| &batch.payments);
    let leaves = Vec::from_iter(payments.map(|payment| payment.compute_leaf(Outcome::Paid)));
    let header = BlockHeader {
        payment_count: leaves.len() as u32,
        payments_root: merkle::compute_root(leaves),
        ..header
    };
    let ranges = BatchRange::from_seals(batches.iter().map(|batch| &batch.seal));
    let manifest = Manifest { ranges, prefixes: Vec::new() }.as_ssz_bytes();
    let built = ChainEvent::BlockBuilt { header, manifest: manifest.clone() };
    let import = ChainCommand::ImportProposal { header, manifest };
    [Effect::Replica(ReplicaInput::Chain(built)), Effect::Chain(ChainInput::Command(import))]
}

fn get_chain_event(effect: &Effect) -> Option<&ChainEvent> {
    match effect {
        Effect::Replica(ReplicaInput::Chain(event)) => Some(event),
        _ => None,
    }
}

/// Fills its block with `max_block_payments` payments of its own, and omits all others. As the first
/// proposer of an odd slot, it broadcasts them half a slot early, so that a quorum has reported them.
#[derive(Default)]
pub(crate) struct DustCensor {
    source: Option<BatchSource>,
    /// The last slot for which an early broadcast was considered, and its batches.
    prepared: (Slot, Vec<BatchMessage>),
}

impl DustCensor {
    /// Returns a full block of batches, and the effects that send them to all pools.
    fn broadcast_dust(
        &mut self,
        node: &FaultyNode,
        now: UnixMs,
    ) -> (Vec<BatchMessage>, Vec<Effect>) {
        let (peers, slot) = (node.list_peers(), node.spec.clock.get_slot(now));
        let source = (self.source).get_or_insert_with(|| {
            BatchSource::new(node, now, 0, Vec::new(), Funding::Funded, 0.0)
        });
        let count = node.spec.set.parameters.max_block_payments as usize;
        let batches = source.seal_batches(node, slot, count);
        let effects = batches.iter().map(|batch| batch.to_packet(slot)).flat_map(|packet| {
            // A pool takes no packet from its own node.
            let local = peers.first().map(|peer| PoolInput::Packet(*peer, packet.clone()));
            let outgoing = Outgoing { recipients: peers.clone(), packet };
            local.map(Effect::Pool).into_iter().chain([Effect::Send(outgoing)])
        });
        let effects = effects.collect();
        (batches, effects)
    }
}

impl Behavior for DustCensor {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let clock = node.spec.clock;
        let (slot, mut effects) = (clock.get_slot(now + clock.timing.slot_ms() / 2), Vec::new());
        if self.prepared.0 < slot {
            self.prepared = (slot, Vec::new());
            if !slot.0.is_multiple_of(2) && rank_proposers(&node.spec, slot)[0] == node.index {
                (self.prepared.1, effects) = self.broadcast_dust(node, now);
            }
        }
        match get_chain_event(&effect) {
            Some(ChainEvent::BlockOmitsPayments(_)) => {}
            Some(ChainEvent::BlockBuilt { header, .. }) => {
                let mut batches = std::mem::take(&mut self.prepared.1);
                if batches.is_empty() {
                    (batches, effects) = self.broadcast_dust(node, now);
                }
                effects.extend(propose_batches(*header, &batches));
            }
            _ => effects.push(effect),
        }
        effects
    }
}

/// Omits the batches of entry nodes 1, 5, 9 and so on in even slots, and those of 1, 17, 33 and so on
/// in odd slots.
#[derive(Default)]
pub(crate) struct PartialCensor {
    /// Each batch that this node has sent or received, after the slot of its packet.
    batches: BTreeMap<Position, (Slot, BatchMessage)>,
    pruned_slot: Slot,
}

impl PartialCensor {
    fn record_batches(&mut self, packet: &Packet) {
        let decoded = (packet.topic == Topic::Payments).then(|| BatchPacket::decode(packet));
        for batch in decoded.flatten().unwrap_or_default().batches {
            let payments = batch.decode_payments().unwrap_or_default();
            let message = BatchMessage { seal: batch.seal, payments };
            self.batches.insert(batch.seal.header.position, (packet.slot, message));
        }
    }
}

impl Behavior for PartialCensor {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let slot = node.spec.clock.get_slot(now);
        if std::mem::replace(&mut self.pruned_slot, slot) != slot {
            self.batches.retain(|_, (packet_slot, _)| *packet_slot + RETAINED_SLOTS > slot);
        }
        if let Effect::Send(outgoing) = &effect {
            self.record_batches(&outgoing.packet);
        }
        match get_chain_event(&effect) {
            Some(ChainEvent::BlockOmitsPayments(_)) => Vec::new(),
            Some(ChainEvent::BlockBuilt { header, manifest }) => {
                let divisor = OMITTED_ORIGIN_DIVISORS[header.slot.0 as usize % 2];
                let manifest = Manifest::decode(manifest, header.payment_count).unwrap_or_default();
                let positions = (manifest.ranges.into_iter().flat_map(BatchRange::iter_positions))
                    .filter(|position| position.origin.0 % divisor != 1);
                let batches =
                    positions.filter_map(|position| Some(self.batches.get(&position)?.1.clone()));
                propose_batches(*header, &Vec::from_iter(batches)).into()
            }
            _ => vec![effect],
        }
    }

    fn admit_packet(&mut self, _now: UnixMs, _peer: NodeIndex, packet: &Packet) -> bool {
        self.record_batches(packet);
        true
    }
}
