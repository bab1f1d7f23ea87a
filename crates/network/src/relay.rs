//! Authenticates relayed packets. The origin signs each one, and every hop verifies it once, so the
//! protocol cores can charge a packet to its origin whichever relay delivered it.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use slotfin_types::{Hash, NodeIdentity, Packet, Slot};

use crate::{
    frame::FrameError,
    relay_filter::{InvalidOriginSignature, RelayFilter, compute_relay_digest},
};

/// Signs `packet` as its origin, if it has a relay tree.
pub(crate) fn sign_packet(key: &Ed25519KeyPair, chain_id: &Hash, packet: &mut Packet) {
    let Some(mut tree) = packet.relay.take() else { return };
    let signature = key.sign(&compute_relay_digest(chain_id, packet, &tree).0);
    Arc::make_mut(&mut tree).signature = signature.as_ref().try_into().ok();
    packet.relay = Some(tree);
}

/// [`RelayFilter::admit_packet`] with the Ed25519 key of `origin_identity`.
pub(crate) fn admit_packet(
    filter: &mut RelayFilter,
    origin_identity: &NodeIdentity,
    chain_id: &Hash,
    current_slot: Slot,
    packet: &Packet,
) -> Result<bool, FrameError> {
    let tree = packet.relay.as_ref().ok_or(FrameError::InvalidRelayTree)?;
    let public_key = UnparsedPublicKey::new(&ED25519, &origin_identity.0);
    let is_signed = |digest: &Hash| {
        tree.signature.is_some_and(|signature| public_key.verify(&digest.0, &signature).is_ok())
    };
    filter
        .admit_packet(
            current_slot,
            packet,
            || compute_relay_digest(chain_id, packet, tree),
            is_signed,
        )
        .map_err(|InvalidOriginSignature| FrameError::InvalidOriginSignature(tree.origin))
}

#[cfg(test)]
mod tests {
    use crate::relay_filter::MAX_RECENT_PACKETS;
    use slotfin_types::{NodeIndex, Outgoing, RelayTree, Topic};

    use super::*;
    use crate::derive_identity;

    const CHAIN_ID: Hash = Hash([9; 32]);
    const SEED: [u8; 32] = [1; 32];

    fn make_packet(seed: [u8; 32], chain_id: Hash, slot: u64, message: u64) -> Packet {
        let packet = Packet::new(Topic::Payments, Slot(slot), &message);
        let mut packet = Outgoing::to_members(NodeIndex(0), &(0..9).collect(), 2, 0, packet).packet;
        sign_packet(&Ed25519KeyPair::from_seed_unchecked(&seed).unwrap(), &chain_id, &mut packet);
        packet
    }

    fn admit_packet(
        filter: &mut RelayFilter,
        slot: u64,
        packet: &Packet,
    ) -> Result<bool, FrameError> {
        super::admit_packet(filter, &derive_identity(&SEED).unwrap(), &CHAIN_ID, Slot(slot), packet)
    }

    fn get_tree(packet: &mut Packet) -> &mut RelayTree {
        Arc::make_mut(packet.relay.as_mut().unwrap())
    }

    #[test]
    fn the_signature_covers_the_key_the_chain_and_every_field() {
        let valid = make_packet(SEED, CHAIN_ID, 5, 0);
        let mutations: [fn(&mut Packet); 9] = [
            |packet| packet.topic = Topic::Blocks,
            |packet| packet.slot = Slot(6),
            |packet| packet.epoch.0 = 1,
            |packet| packet.padding_bytes = 1,
            |packet| packet.body = vec![1; 8].into(),
            |packet| get_tree(packet).fanout = 3,
            |packet| get_tree(packet).rotation = 1,
            |packet| get_tree(packet).members = (1..8).collect(),
            |packet| get_tree(packet).signature = None,
        ];
        let mutated = mutations.map(|mutate_packet| {
            let mut packet = valid.clone();
            mutate_packet(&mut packet);
            packet
        });
        let foreign =
            [make_packet([2; 32], CHAIN_ID, 5, 0), make_packet(SEED, Hash([8; 32]), 5, 0)];
        let mut filter = RelayFilter::default();
        for packet in mutated.iter().chain(&foreign) {
            let expected = Err(FrameError::InvalidOriginSignature(NodeIndex(0)));
            assert_eq!(admit_packet(&mut filter, 5, packet), expected, "{packet:?}");
        }
        assert_eq!(admit_packet(&mut filter, 5, &valid), Ok(true));
    }

    #[test]
    fn a_replayed_packet_is_admitted_once() {
        let (mut filter, packet) = (RelayFilter::default(), make_packet(SEED, CHAIN_ID, 5, 0));
        let admission_slots: Vec<_> = (0..20)
            .flat_map(|slot| [slot; 2])
            .filter(|slot| admit_packet(&mut filter, *slot, &packet).unwrap())
            .collect();
        assert_eq!(admission_slots, [3]);
        assert!(filter.is_empty());
    }

    #[test]
    fn an_origin_at_its_limit_is_refused_until_its_packets_are_stale() {
        let mut filter = RelayFilter::default();
        for index in 0..=MAX_RECENT_PACKETS {
            let packet = make_packet(SEED, CHAIN_ID, 5, index as u64);
            assert_eq!(admit_packet(&mut filter, 5, &packet), Ok(index < MAX_RECENT_PACKETS));
        }
        assert_eq!(admit_packet(&mut filter, 8, &make_packet(SEED, CHAIN_ID, 8, 0)), Ok(true));
    }
}
