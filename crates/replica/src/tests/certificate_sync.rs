use slotfin_aggregation::{Task, TaskResult};
use slotfin_consensus::Tally;
use slotfin_types::*;

use super::fixtures::*;
use crate::{
    ReplicaOutput,
    certificate_sync::{CertificateSync, FaultyPeer},
    context::Context,
};

fn record_claims(claimed_rounds: &[(u32, u64)], delay_ms: u64) -> (Context, CertificateSync) {
    let (mut context, mut sync) = (create_context(), CertificateSync::default());
    for (peer, round) in claimed_rounds {
        sync.record_claim(
            &mut context,
            NodeIndex(*peer),
            create_progress(*round),
            create_progress(0),
            delay_ms,
        );
    }
    (context, sync)
}

fn poll_pulls(context: &mut Context, sync: &mut CertificateSync, verified_round: u64) -> Vec<u32> {
    let (verified, peers) = (create_progress(verified_round), (1..NODE_COUNT).collect());
    let pulls = sync.poll_due_pulls(context, create_pacer(0), verified, &Tally::default(), &peers);
    pulls.into_iter().map(|(peer, _)| peer.0).collect()
}

#[test]
fn claimants_are_asked_in_turn_and_a_false_claim_delays_nobody() {
    let (mut context, mut sync) = record_claims(&[(1, 9_000), (2, 18), (3, 18)], 0);
    assert_eq!(poll_pulls(&mut context, &mut sync, 0), [2, 1]);
    assert!(poll_pulls(&mut context, &mut sync, 0).is_empty());
    advance_time(&mut context, Timing::DEFAULT.pull_timeout_ms(0));
    assert_eq!(poll_pulls(&mut context, &mut sync, 0), [3, 1]);
}

#[test]
fn a_claim_that_is_superseded_during_its_delay_causes_no_pull() {
    for (verified_round, expected_peers) in [(0, &[1][..]), (20, &[])] {
        let (mut context, mut sync) = record_claims(&[(1, 20)], 400);
        assert!(poll_pulls(&mut context, &mut sync, 0).is_empty());
        advance_time(&mut context, 400);
        assert_eq!(poll_pulls(&mut context, &mut sync, verified_round), expected_peers);
    }
}

#[test]
fn only_a_requested_and_verified_certificate_is_returned() {
    let certificate = create_certificate(18, Hash([1; 32])).1;
    let packet =
        Packet::new(Topic::Certificates, SLOT, &*certificate).pad_to(certificate.get_wire_bytes());
    let (verified, tally) = (create_progress(0), Tally::default());
    for (sender, is_valid, is_returned) in [(1, true, true), (1, false, false), (2, true, false)] {
        let ((mut context, mut sync), sender) = (record_claims(&[(1, 18)], 0), NodeIndex(sender));
        poll_pulls(&mut context, &mut sync, 0);
        assert_eq!(sync.receive_certificate(&context, sender, &packet, verified), Ok(()));
        assert!(sync.poll_certificate(&mut context, verified, &tally).is_none());
        while let Some(ReplicaOutput::Run(Task::Verify { task_id, partial })) = context.pop_output()
        {
            let partial = is_valid.then(|| Verified::assume_verified(partial));
            let outcome = sync.record_task_result(TaskResult { task_id, partial });
            assert_eq!(outcome.err(), (!is_valid).then_some(FaultyPeer(sender)));
        }
        assert_eq!(sync.poll_certificate(&mut context, verified, &tally).is_some(), is_returned);
    }
}
