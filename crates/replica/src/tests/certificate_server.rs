use std::sync::Arc;

use slotfin_types::*;

use super::fixtures::*;
use crate::{
    ReplicaOutput,
    certificate_server::CertificateServer,
    context::Context,
    lock_tracker::LockTracker,
    message::{CountedVote, PullRequest},
};

fn count_answers(
    context: &mut Context,
    server: &mut CertificateServer,
    locks: &LockTracker,
) -> usize {
    server.serve_due_pulls(context, locks, |_| create_progress(0));
    take_outputs(context).len()
}

#[test]
fn a_missing_certificate_is_sent_once_on_each_connection() {
    let (mut context, mut server) = (create_context(), CertificateServer::default());
    let locks = create_lock_tracker(&context, Some(create_certificate(18, Hash([1; 32])).1));
    for (held_round, is_new_connection, expected_count) in
        [(0, false, 1), (0, false, 0), (0, true, 1), (18, true, 0)]
    {
        if is_new_connection {
            server.record_connection(NodeIndex(1));
        }
        server.queue_pull(&context, NodeIndex(1), create_progress(held_round).into());
        assert_eq!(count_answers(&mut context, &mut server, &locks), expected_count);
    }
}

#[test]
fn large_certificates_are_paced() {
    let (mut context, mut server) = (create_context(), CertificateServer::default());
    let certificate = Certificate { pieces: vec![create_votes(18, Hash([1; 32]))] };
    let peer_count = (20 << 20) / certificate.get_wire_bytes();
    let locks = create_lock_tracker(&context, Some(Arc::new(certificate)));
    (1..=peer_count).for_each(|peer| {
        server.queue_pull(&context, NodeIndex(peer as u32), create_progress(0).into())
    });
    let mut answer_count = 0;
    while answer_count < peer_count {
        answer_count += count_answers(&mut context, &mut server, &locks);
        advance_time(&mut context, 100);
        assert!(context.now() - SLOT_START_MS < 3_900, "{answer_count} of {peer_count} answers");
    }
    // 20 MiB take 1.7 s at 100 Mbit/s.
    assert!(context.now() - SLOT_START_MS >= 1_500);
}

#[test]
fn a_voter_of_a_recent_round_is_sent_only_the_pieces_that_it_lacks() {
    for (round, counted_signers, expected_topics) in [
        (18, 0..2, &[Topic::Partials][..]),
        (18, 0..1, &[Topic::Partials; 2]),
        (18, 3..4, &[Topic::Certificates]),
        (16, 0..2, &[Topic::Certificates]),
    ] {
        let (mut context, mut server) = (create_context(), CertificateServer::default());
        let vote = create_votes(round, Hash([1; 32])).vote;
        let pieces = Vec::from_iter((0..3).map(|signer| PartialCertificate {
            vote,
            signers: Bitfield::from_iter([signer]),
            signatures: Signatures::Raw(vec![BlsSignature::default()]),
        }));
        let locks = create_lock_tracker(&context, Some(Arc::new(Certificate { pieces })));
        let counted_votes = vec![CountedVote { vote, signers: counted_signers.collect() }];
        let request = PullRequest { progress: create_progress(0), counted_votes };
        server.queue_pull(&context, NodeIndex(1), request);
        server.serve_due_pulls(&mut context, &locks, |_| create_progress(0));
        let topics = take_outputs(&mut context).into_iter().filter_map(|output| match output {
            ReplicaOutput::Send(outgoing) => Some(outgoing.packet.topic),
            _ => None,
        });
        assert_eq!(Vec::from_iter(topics), expected_topics);
    }
}

#[test]
fn members_are_served_first_and_within_a_slot_from_the_next_index_on() {
    let (mut context, mut server) = (create_context(), CertificateServer::default());
    let locks = create_lock_tracker(&context, Some(create_certificate(18, Hash([1; 32])).1));
    for (peer, delay_ms) in [(99, 0), (3, 0), (2, 100), (1, Timing::DEFAULT.slot_ms())] {
        advance_time(&mut context, delay_ms);
        server.queue_pull(&context, NodeIndex(peer), create_progress(0).into());
    }
    server.serve_due_pulls(&mut context, &locks, |_| create_progress(0));
    let recipients = take_outputs(&mut context).into_iter().filter_map(|output| match output {
        ReplicaOutput::Send(outgoing) => Some(outgoing.recipients[0].0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(recipients), [2, 3, 1, 99]);
}
