use std::sync::Arc;

use slotfin_types::*;

use super::fixtures::*;
use crate::{certificate_server::CertificateServer, context::Context, lock_tracker::LockTracker};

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
        server.queue_pull(NodeIndex(1), create_progress(held_round));
        assert_eq!(count_answers(&mut context, &mut server, &locks), expected_count);
    }
}

#[test]
fn large_certificates_are_paced() {
    let (mut context, mut server) = (create_context(), CertificateServer::default());
    let certificate = Certificate { pieces: vec![create_votes(18, Hash([1; 32]))] };
    let peer_count = (20 << 20) / certificate.get_wire_bytes();
    let locks = create_lock_tracker(&context, Some(Arc::new(certificate)));
    (1..=peer_count).for_each(|peer| server.queue_pull(NodeIndex(peer as u32), create_progress(0)));
    let mut answer_count = 0;
    while answer_count < peer_count {
        answer_count += count_answers(&mut context, &mut server, &locks);
        advance_time(&mut context, 100);
        assert!(context.get_slot_offset_ms() < 3_900, "{answer_count} of {peer_count} answers");
    }
    // 20 MiB take 1.7 s at 100 Mbit/s.
    assert!(context.get_slot_offset_ms() >= 1_500);
}
