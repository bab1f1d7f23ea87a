use slotfin_consensus::ForkChoice;
use slotfin_types::*;

use super::fixtures::*;
use crate::{ReplicaOutput, lock_tracker::Certified};

#[test]
fn a_lock_needs_its_block_and_an_fsync() {
    let mut context = create_context();
    let mut locks = create_lock_tracker(&context, None);
    let mut fork_choice = ForkChoice::new(context.spec().genesis_header);
    let header = create_proposal(&context, NodeIndex(1)).proposal.header;
    let (checkpoint, certificate) = create_certificate(20, header.compute_root());
    assert!(locks.add_pending_lock(checkpoint, certificate));
    locks.save_best_lock(&mut context, &fork_choice);
    assert!(take_outputs(&mut context).is_empty());
    assert_eq!(locks.iter_missing_blocks(&fork_choice).count(), 1);

    fork_choice.add_block(header);
    locks.save_best_lock(&mut context, &fork_choice);
    locks.save_best_lock(&mut context, &fork_choice);
    assert!(matches!(
        take_outputs(&mut context)[..],
        [ReplicaOutput::Chain(ChainCommand::SaveLock { .. })]
    ));
    assert_eq!(locks.get_verified_progress(), create_progress(20));
    assert_eq!(locks.get_durable_progress(), create_progress(0));

    assert!(locks.record_saved_lock(&context, checkpoint));
    assert_eq!(locks.get_durable_progress(), create_progress(20));
    assert_eq!(locks.get_settled_lock_round(&context), Round(0));
    advance_time(&mut context, Timing::DEFAULT.lock_settling_ms());
    assert_eq!(locks.get_settled_lock_round(&context), Round(20));
}

#[test]
fn a_restored_lock_never_falls() {
    let context = create_context();
    let (lock, lock_certificate) = create_certificate(18, Hash([1; 32]));
    let mut locks = create_lock_tracker(&context, Some(lock_certificate));
    let (checkpoint, certificate) = create_certificate(16, Hash([2; 32]));
    assert!(!locks.add_pending_lock(checkpoint, certificate.clone()));
    let finalized = Certified { checkpoint, certificate: Some(certificate) };
    assert!(!locks.record_finalized(&context, finalized, BlockHeader::default()));
    assert_eq!((locks.lock().checkpoint, locks.finalized().checkpoint), (lock, checkpoint));
}

#[test]
fn a_certificate_whose_block_never_arrives_expires() {
    let mut context = create_context();
    let mut locks = create_lock_tracker(&context, None);
    let (checkpoint, certificate) = create_certificate(20, Hash([1; 32]));
    locks.add_pending_lock(checkpoint, certificate);
    for expected_round in [20, 20, 0] {
        advance_time(&mut context, Timing::DEFAULT.slot_ms());
        locks.expire_pending_locks(&context);
        assert_eq!(locks.get_verified_progress(), create_progress(expected_round));
    }
}

#[test]
fn peers_need_no_lock_while_its_certificate_occupies_their_links_for_over_an_interval() {
    for (mbit_s, expected_round) in [(25, 0), (100, 18)] {
        let mut context = create_context();
        context.set_uplinks(Uplinks::new(context.membership(), &[mbit_s; NODE_COUNT]));
        let votes = PartialCertificate {
            signers: (0..2_700).collect(),
            signatures: Signatures::Raw(vec![BlsSignature::default(); 2_700]),
            ..create_votes(18, Hash([1; 32]))
        };
        let locks = create_lock_tracker(&context, Some(Certificate { pieces: vec![votes] }.into()));
        assert_eq!(locks.get_settled_lock_round(&context), Round(expected_round));
    }
}
