//! Serves certificates, handovers and the proofs of blocks with valid but misleading extra content.

use slotfin_chain::rewrite_attached_proof;
use slotfin_core::Effect;
use slotfin_replica::ReplicaInput;
use slotfin_types::{
    Bitfield, Certificate, Packet, PartialCertificate, Repeat, Signatures, Topic, UnixMs,
    ValidatorIndex, Verified,
};
use ssz::Decode as _;

use crate::behavior::{Behavior, FaultyNode};

/// The pieces that are added in even slots, which leaves a certificate within the limits.
const ACCEPTED_PIECE_COUNT: usize = 16;

/// Prepends one vote with an invented source to each certificate of a vote round.
pub(crate) struct PoisonProofs;

/// Splits the node's votes into one piece for each validator, and adds empty repeats to each proof.
pub(crate) struct InflateProofs;

fn split_votes(votes: &Verified<PartialCertificate>) -> impl Iterator<Item = PartialCertificate> {
    (votes.signers.iter())
        .filter_map(|signer| votes.select_signers(&Bitfield::from_iter([signer])))
        .map(Verified::into_inner)
}

/// Keeps `certificate` well-formed: each piece adds a signer to those before it.
fn prepend_pieces(certificate: &mut Certificate, pieces: impl Iterator<Item = PartialCertificate>) {
    certificate.pieces.splice(..0, pieces);
    let mut signers = Bitfield::default();
    certificate.pieces.retain(|piece| {
        let has_new_signer = !piece.signers.is_subset(&signers);
        signers.insert_all(&piece.signers);
        has_new_signer
    });
}

fn rewrite_sent_certificate(effect: &mut Effect, rewrite: impl FnOnce(&mut Certificate)) {
    let Effect::Send(outgoing) = effect else { return };
    let packet = &outgoing.packet;
    let rewritten = match packet.topic {
        Topic::Blocks | Topic::Sync => rewrite_attached_proof(packet, rewrite),
        Topic::Certificates => Certificate::from_ssz_bytes(&packet.body).ok().map(|mut decoded| {
            rewrite(&mut decoded);
            Packet::new(packet.topic, packet.slot, &decoded).pad_to(decoded.get_wire_bytes())
        }),
        _ => None,
    };
    if let Some(packet) = rewritten {
        outgoing.packet = packet;
    }
}

impl Behavior for PoisonProofs {
    fn rewrite_effect(&mut self, node: &FaultyNode, _: UnixMs, mut effect: Effect) -> Vec<Effect> {
        rewrite_sent_certificate(&mut effect, |certificate| {
            let mut vote = certificate.pieces[0].vote;
            vote.source.root.0[0] ^= 1;
            if vote.is_well_formed() {
                prepend_pieces(certificate, split_votes(&node.keys.sign_votes(vote)).take(1));
            }
        });
        vec![effect]
    }
}

impl Behavior for InflateProofs {
    fn rewrite_effect(
        &mut self,
        node: &FaultyNode,
        now: UnixMs,
        mut effect: Effect,
    ) -> Vec<Effect> {
        let mut effects = Vec::new();
        if let Effect::Replica(ReplicaInput::VotesSigned(votes)) = &effect {
            effects.extend(split_votes(votes).map(|piece| node.broadcast_partial(now, &piece)));
        }
        rewrite_sent_certificate(&mut effect, |certificate| {
            let votes = node.keys.sign_votes(certificate.pieces[0].vote);
            let is_even_slot = node.spec.clock.get_slot(now).0.is_multiple_of(2);
            let piece_count = if is_even_slot { ACCEPTED_PIECE_COUNT } else { usize::MAX };
            prepend_pieces(certificate, split_votes(&votes).take(piece_count));
            for PartialCertificate { signers, signatures, .. } in &mut certificate.pieces {
                if let Signatures::Proof(proof) = signatures
                    && proof.repeats.is_empty()
                {
                    let validators = signers.iter().map(|index| ValidatorIndex(index as u32));
                    proof
                        .repeats
                        .extend(validators.map(|validator| Repeat { validator, extra_count: 0 }));
                }
            }
        });
        effects.push(effect);
        effects
    }
}
