//! Decides which relayed packets a node delivers and forwards: each one once, only while it is
//! current, and a limited number for each origin.

use std::collections::BTreeSet;

use slotfin_types::{Hash, Packet, RelayTree, Slot, hash_parts};
use ssz::Encode as _;

/// Separates these signatures from those of TLS, which uses the same key.
const SIGNATURE_DOMAIN: &[u8] = b"slotfin relayed packet v1";
/// The limit on the packets of one origin and traffic class whose slots are not stale.
pub const MAX_RECENT_PACKETS: usize = 4_096;

/// The digest that an origin signs. The SSZ encoding of `tree` omits its signature.
pub fn compute_relay_digest(chain_id: &Hash, packet: &Packet, tree: &RelayTree) -> Hash {
    hash_parts(&[
        SIGNATURE_DOMAIN,
        &chain_id.0,
        &[packet.topic as u8],
        &packet.slot.0.to_le_bytes(),
        &packet.epoch.0.to_le_bytes(),
        &packet.padding_bytes.to_le_bytes(),
        &hash_parts(&[&packet.body]).0,
        &tree.as_ssz_bytes(),
    ])
}

/// The origin of a relayed packet did not sign it, so its sender is faulty.
#[derive(Debug, thiserror::Error)]
#[error("a relayed packet has an invalid signature of its origin")]
pub struct InvalidOriginSignature;

/// The relayed packets that were accepted from one origin in one traffic class.
#[derive(Default)]
pub struct RelayFilter {
    /// The slot in which `digests` was last pruned.
    pruned_slot: Slot,
    digests: BTreeSet<(Slot, Hash)>,
}

impl RelayFilter {
    /// Whether to deliver and forward `packet`. A stale packet, a duplicate and a packet beyond
    /// `MAX_RECENT_PACKETS` are refused without a call of `is_signed`.
    pub fn admit_packet(
        &mut self,
        current_slot: Slot,
        packet: &Packet,
        compute_digest: impl FnOnce() -> Hash,
        is_signed: impl FnOnce(&Hash) -> bool,
    ) -> Result<bool, InvalidOriginSignature> {
        if std::mem::replace(&mut self.pruned_slot, current_slot) != current_slot {
            self.digests.retain(|(slot, _)| RelayTree::is_slot_relayed(*slot, current_slot));
        }
        if packet.is_stale(current_slot) || self.digests.len() >= MAX_RECENT_PACKETS {
            return Ok(false);
        }
        let digest = compute_digest();
        let is_new = self.digests.insert((packet.slot, digest));
        if is_new && !is_signed(&digest) {
            self.digests.remove(&(packet.slot, digest));
            return Err(InvalidOriginSignature);
        }
        Ok(is_new)
    }

    /// Whether the filter holds no digest.
    pub fn is_empty(&self) -> bool {
        self.digests.is_empty()
    }
}
