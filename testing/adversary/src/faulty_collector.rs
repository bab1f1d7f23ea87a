//! Keeps its duties as a collector, and uses them to leave a bare quorum without pre-votes and lock
//! reports.
//!
//! It grants no lease, releases no vote and sends no pre-vote, so that every honest statement is
//! needed. In turn for each slot, it drops, delays, splits or floods the digests that it builds.

use slotfin_consensus::{MAX_PRE_VOTE_STEPS, PreVoteList};
use slotfin_core::Effect;
use slotfin_replica::{
    ReplicaInput,
    message::{ControlMessage, Digest, DigestPull, DigestSection, SignedReport},
};
use slotfin_types::{Hash, NodeIndex, Outgoing, Packet, Topic, UnixMs};

use crate::behavior::{Behavior, FaultyNode, decode_control_message};

const DELAY_MS: u64 = 1_000;
/// One in this many nodes also floods with forged signatures, which ends its duties.
const FORGER_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct FaultyCollector {
    /// Each with the time of its release.
    delayed_digests: Vec<(UnixMs, Outgoing)>,
}

fn address_message(
    recipients: Vec<NodeIndex>,
    packet: &Packet,
    message: &ControlMessage,
) -> Outgoing {
    Outgoing { recipients, packet: Packet::new(Topic::Control, packet.slot, message) }
}

/// Each recipient gets the statements of the signers of its own parity.
fn split_digest(outgoing: &Outgoing, digest: &Digest) -> Vec<Outgoing> {
    let address_half = |parity| {
        let (mut recipients, mut half) = (outgoing.recipients.clone(), digest.clone());
        recipients.retain(|peer| peer.0 % 2 == parity);
        for section in &mut half.sections {
            section.reports.retain(|signed| signed.signer.0 % 2 == parity);
        }
        address_message(recipients, &outgoing.packet, &ControlMessage::Digest(half))
    };
    [0, 1].map(address_half).into()
}

/// For the node's `own` report, sends all peers each request and every step that it may sign.
fn create_flood(
    node: &FaultyNode,
    packet: &Packet,
    digest: &Digest,
    own: SignedReport,
) -> Vec<Outgoing> {
    let round = digest.round.to_vote_round();
    let sign_steps = |step_count| {
        let roots = vec![Hash([node.index.0 as u8; 32]); step_count];
        let list = PreVoteList { roots, is_final: false };
        let root = own.compute_signing_root(&node.spec.chain_id, round, &list);
        let signer =
            NodeIndex(own.signer.0 ^ u32::from(node.index.0.is_multiple_of(FORGER_DIVISOR)));
        let signed = SignedReport { signer, signature: node.keys.sign_batch(&root), ..own };
        DigestSection { list, reports: vec![signed] }
    };
    let signers = (0..node.spec.membership.node_count()).collect();
    [
        ControlMessage::Digest(Digest {
            round,
            sections: (1..=MAX_PRE_VOTE_STEPS).map(sign_steps).collect(),
        }),
        ControlMessage::DigestPull(DigestPull { round, min_version: 0, signers }),
        ControlMessage::DirectRequest(digest.round),
    ]
    .map(|message| address_message(node.list_peers(), packet, &message))
    .into()
}

impl FaultyCollector {
    fn rewrite_digest(
        &mut self,
        node: &FaultyNode,
        now: UnixMs,
        outgoing: Outgoing,
        mut digest: Digest,
    ) -> Vec<Outgoing> {
        let mut own_report = None;
        // Its lock report keeps it live, and counts for nothing without a lease.
        for section in digest.sections.iter_mut().filter(|_| !digest.round.is_confirm()) {
            own_report = own_report
                .or(section.reports.extract_if(.., |signed| signed.signer == node.index).last());
        }
        let is_own_lock = matches!(&digest.sections[..], [DigestSection { reports, .. }]
            if reports.iter().map(|signed| signed.signer).eq([node.index]));
        let message = ControlMessage::Digest(digest.clone());
        let outgoing = address_message(outgoing.recipients, &outgoing.packet, &message);
        let is_empty = digest.sections.iter().all(|section| section.reports.is_empty());
        match (digest.round.to_slot().0 % 4, own_report) {
            _ if is_own_lock => vec![outgoing],
            (1, _) => {
                self.delayed_digests.push((now + DELAY_MS, outgoing));
                vec![]
            }
            (2, _) => split_digest(&outgoing, &digest),
            (3, Some(own)) if is_empty => create_flood(node, &outgoing.packet, &digest, own),
            _ => vec![],
        }
    }

    fn rewrite_outgoing(
        &mut self,
        node: &FaultyNode,
        now: UnixMs,
        outgoing: Outgoing,
    ) -> Vec<Outgoing> {
        match decode_control_message(&outgoing.packet) {
            Some(ControlMessage::PreVote(_)) => vec![],
            Some(ControlMessage::Digest(digest)) => {
                self.rewrite_digest(node, now, outgoing, digest)
            }
            Some(ControlMessage::Answer(mut answer)) => {
                answer.lease = None;
                vec![address_message(
                    outgoing.recipients,
                    &outgoing.packet,
                    &ControlMessage::Answer(answer),
                )]
            }
            _ => vec![outgoing],
        }
    }
}

impl Behavior for FaultyCollector {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let mut effects = match effect {
            Effect::Replica(ReplicaInput::VotesSigned(_)) => vec![],
            Effect::Send(outgoing) => {
                self.rewrite_outgoing(node, now, outgoing).into_iter().map(Effect::Send).collect()
            }
            other => vec![other],
        };
        let due_digests = self.delayed_digests.extract_if(.., |(time, _)| *time <= now);
        effects.extend(due_digests.map(|(_, outgoing)| Effect::Send(outgoing)));
        effects
    }
}
