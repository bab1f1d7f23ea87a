//! Which messages of a large network go to only a few peers.

use slotfin_types::{NodeIndex, Outgoing};
use ssz::Decode as _;

use super::harness::{Harness, SLOT_START_MS};
use crate::{ReplicaOutput, message::ControlMessage};

const NODE_COUNT: usize = 500;

fn create_harness(rank: usize) -> Harness {
    let mut harness = Harness::start_in_network(NODE_COUNT, rank);
    harness.run_until(SLOT_START_MS);
    harness.outputs.clear();
    harness
}

/// The recipient of each copy of the sent messages that satisfy `predicate`.
fn list_recipients(
    harness: &Harness,
    predicate: impl Fn(ControlMessage) -> bool,
) -> Vec<NodeIndex> {
    let mut nodes = Vec::new();
    for output in &harness.outputs {
        if let ReplicaOutput::Send(Outgoing { recipients, packet }) = output
            && ControlMessage::from_ssz_bytes(&packet.body).is_ok_and(&predicate)
        {
            nodes.extend(recipients);
        }
    }
    nodes
}

#[test]
fn only_backups_probe_the_proposer_often() {
    for (rank, expected_count) in [(3, 5), (200, 0)] {
        let mut harness = create_harness(rank);
        harness.run_until(SLOT_START_MS + 1_000);
        let probed =
            list_recipients(&harness, |message| matches!(message, ControlMessage::Probe(_)));
        let count = probed.iter().filter(|node| **node == harness.ranking[0]).count();
        assert_eq!(count, expected_count, "rank {rank}");
    }
}

#[test]
fn evidence_goes_to_a_logarithmic_number_of_peers() {
    let mut harness = create_harness(200);
    let mut signed = harness.create_proposal(0);
    harness.pass_verified_proposal(signed.clone());
    harness.outputs.clear();
    signed.proposal.header.payment_count = 1;
    harness.pass_verified_proposal(signed);
    let recipients =
        list_recipients(&harness, |message| matches!(message, ControlMessage::Proposal(_)));
    assert_eq!(recipients.len(), 2 * 6);
}

#[test]
fn a_new_lock_goes_to_all_peers_and_a_new_finalized_round_to_a_few() {
    for (is_lock_new, expected_count) in [(true, NODE_COUNT - 1), (false, 24)] {
        let mut harness = create_harness(200);
        let crate::Replica { control_plane, context, detector, .. } = &mut harness.replica;
        let mut status = control_plane.announced_status();
        status.progress.finalized_round.0 += 2;
        status.progress.lock_round.0 += 2 * u64::from(is_lock_new);
        control_plane.announce_status(context, detector, status);
        while context.pop_output().is_some() {}
        harness.run_until(SLOT_START_MS + 10);
        let recipients =
            list_recipients(&harness, |message| matches!(message, ControlMessage::Status(_)));
        assert_eq!(recipients.len(), expected_count);
    }
}
