//! Which messages of a large network go to only a few peers.

use std::collections::BTreeSet;

use slotfin_types::{NodeIndex, Outgoing, Timing};
use ssz::Decode as _;

use super::harness::{Harness, SLOT_MS, SLOT_START_MS};
use crate::{
    ReplicaOutput,
    message::{ControlMessage, Status},
};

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
fn a_new_lock_goes_to_the_row_a_new_finalized_round_or_speed_to_a_few_peers_and_readiness_to_all() {
    let cases: [(fn(&mut Status), _); 4] = [
        (|status| status.progress.lock_round.0 += 2, [0, 34]),
        (|status| status.progress.finalized_round.0 += 2, [24, 0]),
        (|status| status.job_time_percent += 50, [18, 0]),
        (|status| status.first_duty_slot.0 ^= 1, [NODE_COUNT - 1, 0]),
    ];
    for (change_status, expected_counts) in cases {
        let mut harness = create_harness(200);
        let crate::Replica { control_plane, context, detector, .. } = &mut harness.replica;
        let mut status = control_plane.announced_status();
        change_status(&mut status);
        control_plane.announce_status(context, detector, status);
        harness.outputs.extend(std::iter::from_fn(|| context.pop_output()));
        let counts = [
            list_recipients(&harness, |message| matches!(message, ControlMessage::Status(_))),
            list_recipients(&harness, |message| matches!(message, ControlMessage::Digest(_))),
        ];
        assert_eq!(counts.map(|recipients| recipients.len()), expected_counts);
    }
}

/// The peers that are probed in each scan of the next `duration_ms`.
fn list_probed_peers(harness: &mut Harness, duration_ms: u64) -> Vec<Vec<NodeIndex>> {
    let run_scan = |_| {
        harness.outputs.clear();
        harness.run_until(harness.replica.context.now() + Timing::PEER_SCAN_PERIOD_MS);
        list_recipients(harness, |message| matches!(message, ControlMessage::Probe(_)))
    };
    (0..duration_ms / Timing::PEER_SCAN_PERIOD_MS).map(run_scan).collect()
}

#[test]
fn without_finality_periodic_probes_are_spread_and_at_most_a_slot_late() {
    let duration_ms = Timing::DEFAULT.slow_probe_period_ms(NODE_COUNT) + SLOT_MS;
    let mut harness = create_harness(200);
    harness.exchange_nonces();
    let scans = list_probed_peers(&mut harness, duration_ms);
    assert!(scans.iter().all(|peers| peers.len() <= 20), "{scans:?}");
    assert_eq!(BTreeSet::from_iter(scans.concat()).len(), NODE_COUNT - 1);
}

#[test]
fn periodic_probes_wait_for_the_finality_of_the_slot() {
    let mut harness = create_harness(200);
    let count_probes = |harness: &mut Harness| {
        BTreeSet::from_iter(list_probed_peers(harness, 1_500).concat()).len()
    };
    harness.certify_round(4, 5);
    harness.run_until(SLOT_START_MS + SLOT_MS);
    // The provers of its votes are still watched.
    assert!(count_probes(&mut harness) <= 5);
    harness.certify_round(6, 7);
    assert!(count_probes(&mut harness) >= NODE_COUNT * 9 / 20);
}
