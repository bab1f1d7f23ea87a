//! A transport relays any packet that has a tree, so a faulty node chooses what its peers relay.

use std::sync::Arc;

use slotfin_consensus::BootId;
use slotfin_types::*;

use super::harness::{Harness, SLOT, SLOT_START_MS};
use crate::{
    ReplicaInput, ReplicaOutput,
    message::{ControlMessage, Status},
};

/// Delivers `packet` from the last-ranked node through the node with `relay_rank`.
fn pass_relayed_packet(harness: &mut Harness, relay_rank: usize, mut packet: Packet) {
    let (relay, origin) = (harness.ranking[relay_rank], harness.ranking[3]);
    let tree = RelayTree {
        origin,
        origin_fanout: 1,
        fanout: 1,
        rotation: 0,
        spared: Bitfield::default(),
        members: Bitfield::default(),
        signature: None,
    };
    packet.relay = Some(Arc::new(tree));
    harness.pass_input(ReplicaInput::Packet(relay, packet));
}

#[test]
fn a_relayed_message_neither_speaks_for_its_relay_nor_excludes_it() {
    let mut harness = Harness::new(1);
    let (status, probe) =
        (Status { boot_id: BootId(77), ..Status::default() }, harness.create_probe());
    let answer = harness.create_answer(probe, status);
    for message in [ControlMessage::Status(status), ControlMessage::Answer(answer)] {
        pass_relayed_packet(&mut harness, 0, Packet::new(Topic::Control, SLOT, &message));
    }
    for topic in [Topic::Control, Topic::Certificates] {
        pass_relayed_packet(&mut harness, 0, Packet::new(topic, SLOT, &u8::MAX));
    }
    let status_after_packets = harness.replica.detector.get_status(harness.ranking[0]);
    harness.run_until(SLOT_START_MS);
    let (detector, relay) = (&harness.replica.detector, harness.ranking[0]);
    assert_eq!(status_after_packets.boot_id, BootId(0));
    assert!(detector.live_nodes().contains(relay.to_usize()));
}

#[test]
fn relayed_proposals_do_not_spend_the_quota_for_the_proposal_of_the_relay() {
    let mut harness = Harness::new(1);
    let proposal = harness.create_proposal(0);
    let encode_proposal = |signature| {
        let signed = SignedProposal { signature, ..proposal.clone() };
        Packet::new(Topic::Control, SLOT, &ControlMessage::Proposal(signed))
    };
    for variant in 1..=100 {
        pass_relayed_packet(&mut harness, 0, encode_proposal(BlsSignature([variant; 48])));
    }
    harness
        .pass_input(ReplicaInput::Packet(harness.ranking[0], encode_proposal(proposal.signature)));
    for signature in [BlsSignature([1; 48]), proposal.signature] {
        assert!(harness.outputs.iter().any(|output| {
            matches!(output, ReplicaOutput::VerifyProposal(signed) if signed.signature == signature)
        }));
    }
}

#[test]
fn an_origin_has_one_proposal_quota_for_all_relays() {
    let mut harness = Harness::new(1);
    let proposal = harness.create_proposal(0);
    for (variant, relay_rank) in (1..=100).zip([0, 2, 3].into_iter().cycle()) {
        let signed = SignedProposal { signature: BlsSignature([variant; 48]), ..proposal.clone() };
        let packet = Packet::new(Topic::Control, SLOT, &ControlMessage::Proposal(signed));
        pass_relayed_packet(&mut harness, relay_rank, packet);
    }
    let is_verification = |output: &&_| matches!(output, ReplicaOutput::VerifyProposal(_));
    assert_eq!(harness.outputs.iter().filter(is_verification).count(), 16);
}
