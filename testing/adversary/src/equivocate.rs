//! Signs two proposals for a slot and two votes for a round.

use slotfin_core::Effect;
use slotfin_replica::{ReplicaInput, message::ControlMessage};
use slotfin_types::{Hash, Outgoing, Packet, Proposal, SignedProposal, Topic, UnixMs, Vote};

use crate::behavior::{Behavior, FaultyNode, decode_control_message};

/// Nodes with an even index get the honest proposal, and the others get an empty block.
#[derive(Default)]
pub(crate) struct Equivocate {
    second_proposal: Option<SignedProposal>,
}

fn create_empty_variant(mut proposal: Proposal) -> Proposal {
    (proposal.header.payment_count, proposal.header.payments_root) = (0, Hash::default());
    proposal.manifest.clear();
    proposal.roster.hop_ms += 1;
    proposal
}

/// Sends `packet` to the final recipients of `outgoing` whose index modulo 2 is `parity`.
fn send_to_half(outgoing: &Outgoing, parity: usize, packet: Packet) -> Effect {
    let packet = Packet { relay: None, ..packet };
    Effect::Send(match &outgoing.packet.relay {
        Some(tree) => {
            let members = tree.members.iter().filter(|index| index % 2 == parity).collect();
            Outgoing::to_members(tree.origin, &members, tree.fanout, tree.rotation / 2, packet)
        }
        None => {
            let mut recipients = outgoing.recipients.clone();
            recipients.retain(|node| node.to_usize() % 2 == parity);
            Outgoing { recipients, packet }
        }
    })
}

impl Equivocate {
    /// `None` unless `outgoing` carries the proposal that `second_proposal` conflicts with.
    fn split_proposal(&self, outgoing: &Outgoing) -> Option<Vec<Effect>> {
        let second = self.second_proposal.as_ref()?;
        let ControlMessage::Proposal(first) = decode_control_message(&outgoing.packet)? else {
            return None;
        };
        let [first_duty, second_duty] = [&first, second]
            .map(|signed| (signed.proposal.header.proposer, signed.proposal.header.slot));
        (first_duty == second_duty).then(|| {
            let message = ControlMessage::Proposal(second.clone());
            let second_packet = Packet::new(Topic::Control, outgoing.packet.slot, &message);
            vec![
                send_to_half(outgoing, 0, outgoing.packet.clone()),
                send_to_half(outgoing, 1, second_packet),
            ]
        })
    }

    /// A vote for the second proposal of the slot, or else for the source block.
    fn create_conflicting_vote(&self, mut vote: Vote) -> Option<Vote> {
        (vote.target.root != vote.source.root).then(|| {
            vote.target.root = (self.second_proposal.as_ref().map(|signed| signed.proposal.header))
                .filter(|header| header.slot == vote.get_slot())
                .map_or(vote.source.root, |header| header.compute_root());
            vote
        })
    }
}

impl Behavior for Equivocate {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let mut effects = Vec::new();
        match &effect {
            Effect::Replica(ReplicaInput::ProposalSigned(first)) => {
                let second = node.keys.sign_proposal(create_empty_variant(first.proposal.clone()));
                self.second_proposal = second.map(|signed| signed.into_inner());
            }
            Effect::Replica(ReplicaInput::VotesSigned(votes)) => {
                effects.push(node.broadcast_partial(now, votes));
                if let Some(vote) = self.create_conflicting_vote(votes.vote) {
                    effects.push(node.broadcast_partial(now, &node.keys.sign_votes(vote)));
                }
            }
            Effect::Send(outgoing) => {
                if let Some(halves) = self.split_proposal(outgoing) {
                    return halves;
                }
            }
            _ => {}
        }
        effects.push(effect);
        effects
    }
}
