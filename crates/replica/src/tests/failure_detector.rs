use slotfin_consensus::{Challenge, Nonce};
use slotfin_types::*;

use super::fixtures::*;
use crate::{
    context::Context,
    failure_detector::FailureDetector,
    message::{Answer, Probe, Status},
};

fn create_answer(probe: Probe, clock: UnixMs) -> Answer {
    Answer { probe, clock, is_intact: true, lease: None, status: Status::default() }
}

/// Probes all peers. Those in `clock_offsets` answer after 40 ms.
fn exchange_probes(
    context: &mut Context,
    detector: &mut FailureDetector,
    clock_offsets: &[(u32, u64)],
) {
    let peers = Vec::from_iter(detector.iter_peer_indexes());
    let challenge = Challenge { nonce: Nonce(context.now()), ..Challenge::default() };
    let probe = Probe { challenge, sent_at: context.now() };
    detector.record_probe(&probe, &peers);
    advance_time(context, 40);
    for (peer, offset_ms) in clock_offsets {
        let answer = create_answer(probe, probe.sent_at + 20 + offset_ms);
        assert!(detector.record_answer(context, NodeIndex(*peer), &answer));
    }
    detector.update_reachability(context);
}

fn create_connected_detector() -> (Context, FailureDetector) {
    let mut context = create_context();
    let mut detector = FailureDetector::new(&context);
    exchange_probes(&mut context, &mut detector, &[(1, 500), (2, 600), (3, 90_000)]);
    (context, detector)
}

fn list_live_nodes(
    context: &Context,
    detector: &mut FailureDetector,
    settled_round: u64,
) -> Vec<usize> {
    detector.update_live_nodes(context, Round(settled_round), true);
    detector.live_nodes().iter().collect()
}

#[test]
fn a_silent_peer_is_unreachable_after_the_probe_timeout() {
    let (mut context, mut detector) = create_connected_detector();
    assert_eq!(detector.hop_ms(), 20);
    let timeout_at =
        context.now() + context.timing().probe_timeout_ms(40, context.membership().node_count());
    exchange_probes(&mut context, &mut detector, &[(1, 0), (2, 0)]);
    for (now, is_reachable) in [(timeout_at, true), (timeout_at + 1, false)] {
        context.set_time(now);
        detector.update_reachability(&context);
        assert_eq!(detector.reachable_peers().contains(3), is_reachable);
    }
    assert_eq!(list_live_nodes(&context, &mut detector, 0), [0, 1, 2]);
}

#[test]
fn a_peer_that_is_behind_or_cannot_sign_is_not_live() {
    let (mut context, mut detector) = create_connected_detector();
    let status = Status { progress: create_progress(4), ..Status::default() };
    detector.record_status(&mut context, NodeIndex(1), status);
    detector.record_status(
        &mut context,
        NodeIndex(2),
        Status { first_duty_slot: SLOT + 1, ..status },
    );
    assert_eq!(list_live_nodes(&context, &mut detector, 4), [0, 1]);
}

#[test]
fn exclusions_never_take_away_the_quorum() {
    let (mut context, mut detector) = create_connected_detector();
    detector.exclude_peer(&mut context, NodeIndex(1), "test");
    assert_eq!(list_live_nodes(&context, &mut detector, 0), [0, 2, 3]);
    detector.exclude_peer(&mut context, NodeIndex(2), "test");
    assert_eq!(list_live_nodes(&context, &mut detector, 0), [0, 1, 2, 3]);
}

#[test]
fn the_median_clock_ignores_an_outlier_and_answers_from_before_a_pause() {
    let (mut context, mut detector) = create_connected_detector();
    assert_eq!(detector.find_median_clock_offset(&context), Some(500));
    detector.discard_samples(Nonce(context.now() + 1));
    let challenge = Challenge { nonce: Nonce(context.now()), ..Challenge::default() };
    let old_answer = create_answer(Probe { challenge, sent_at: context.now() }, context.now());
    for peer in Vec::from_iter(detector.iter_peer_indexes()) {
        assert!(!detector.record_answer(&mut context, peer, &old_answer));
    }
    assert_eq!(detector.find_median_clock_offset(&context), None);
}
