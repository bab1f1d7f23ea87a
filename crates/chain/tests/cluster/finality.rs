//! Finalization, its conflicts, and the answers that follow from it.

use slotfin_chain::{ChainError, HistoryError, PaymentStatus};
use slotfin_types::{Checkpoint, Height, PaymentId, Round, Slot};

use crate::{
    harness::{Cluster, SLOT_MS},
    node::{VALID_SIGNATURE, derive_account},
};

#[test]
fn reports_finality_only_after_it_is_durable() {
    let mut cluster = Cluster::new(1, 1);
    let id = cluster.submit_payments(0, 1, VALID_SIGNATURE)[0];
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, Slot(1), cluster.spec.genesis_header.compute_root());
    let checkpoint = Checkpoint { round: Round(2), root: header.compute_root() };
    let tips = cluster.nodes[0].get_view().subscribe_tip();
    cluster.send_finalize(0, checkpoint);
    while !cluster.nodes[0].has_finalized(checkpoint) {
        let view = cluster.nodes[0].get_view();
        assert_eq!(view.find_payment(&id), Ok(PaymentStatus::Undecided));
        assert_eq!(view.read_header(Height(1)), Err(HistoryError::NotFinalized));
        assert_eq!(view.get_balance(&derive_account(0)), Ok((100_000, Height(0))));
        assert!(!tips.has_changed().unwrap() && cluster.get_slot() == Slot(1));
        cluster.run_for(1);
    }
    assert_eq!(*tips.borrow(), header);
    cluster.nodes[0].disk.lose_power(1);
    cluster.restart_node(0);
    assert_eq!(cluster.nodes[0].get_view().get_tip(), header);
    assert!(matches!(
        cluster.nodes[0].get_view().find_payment(&id),
        Ok(PaymentStatus::Included(_))
    ));
}

#[test]
fn finalizes_a_later_checkpoint_of_the_tip_without_expiring_payments() {
    let mut cluster = Cluster::new(2, 1);
    let checkpoint = Checkpoint { round: Round(20), ..cluster.finalize_slots(1, 1) };
    cluster.send_finalize(0, checkpoint);
    cluster.run_for(100);
    assert!(cluster.nodes[0].has_finalized(checkpoint));
    let find_by_expiry = |slot| {
        let id = PaymentId(std::array::from_fn(|index| if index == 3 { slot } else { 0 }));
        cluster.nodes[0].get_view().find_payment(&id)
    };
    assert_eq!(find_by_expiry(1), Ok(PaymentStatus::Expired));
    assert_eq!(find_by_expiry(2), Ok(PaymentStatus::Undecided));
}

#[test]
fn ignores_a_proof_for_a_finalized_ancestor() {
    let mut cluster = Cluster::new(3, 2);
    let ancestor = cluster.finalize_slots(2, 5);
    let tip = cluster.finalize_slots(3, 5);
    // After a restart, node 1 no longer finds the ancestor by its root.
    cluster.restart_node(1);
    for index in 0..2 {
        cluster.send_finalize(index, ancestor);
        cluster.send_finalize(index, Checkpoint { round: tip.round + 1, ..ancestor });
    }
    cluster.run_for(500);
    assert_eq!(cluster.nodes[1].get_view().get_tip().compute_root(), tip.root);
    let checkpoint = cluster.finalize_slots(1, 5);
    assert!(cluster.nodes.iter().all(|node| node.has_finalized(checkpoint)));
}

#[test]
fn stops_on_conflicting_finality() {
    for (local_count, foreign_count) in [(1, 1), (1, 3), (3, 1), (2, 60)] {
        let mut cluster = Cluster::new(4, 2);
        cluster.nodes[1].partition = 1;
        (0..local_count).for_each(|_| _ = cluster.finalize_slot(1, 2));
        let checkpoint = cluster.finalize_slots(foreign_count, 2);
        cluster.nodes[1].partition = 0;
        cluster.send_finalize(1, checkpoint);
        cluster.run_for(SLOT_MS);
        let Some(ChainError::ConflictingFinality { proofs, .. }) = &cluster.nodes[1].error else {
            panic!("the error is {:?}", cluster.nodes[1].error);
        };
        let [local, foreign] = proofs.clone().map(|proof| proof.unwrap().checkpoint);
        assert!(cluster.nodes[1].has_finalized(local) && foreign == checkpoint);
        assert!(!cluster.nodes[1].has_finalized(checkpoint));
    }
}

#[test]
fn stops_on_a_failed_write() {
    let mut cluster = Cluster::new(5, 2);
    cluster.finalize_slots(1, 5);
    cluster.nodes[1].disk.fail_after(0);
    let checkpoint = cluster.finalize_slots(1, 5);
    assert!(matches!(cluster.nodes[1].error, Some(ChainError::Storage(_))));
    assert!(!cluster.nodes[1].has_finalized(checkpoint));
}

#[test]
fn prunes_only_on_request_and_never_guesses_a_status() {
    let mut cluster = Cluster::new(6, 2);
    cluster.nodes[1].config.retained_blocks = Some(160);
    cluster.restart_node(1);
    let id = cluster.submit_payments(0, 1, VALID_SIGNATURE)[0];
    cluster.finalize_slots(200, 1);
    cluster.restart_node(1);
    let (full_view, pruned_view) = (cluster.nodes[0].get_view(), cluster.nodes[1].get_view());
    assert!(matches!(full_view.find_payment(&id), Ok(PaymentStatus::Included(_))));
    assert_eq!(pruned_view.find_payment(&id), Err(HistoryError::Pruned));
    assert_eq!(pruned_view.read_header(Height(39)), Err(HistoryError::Pruned));
    assert_eq!(pruned_view.read_header(Height(40)), full_view.read_header(Height(40)));
    assert_eq!(
        pruned_view.get_balance(&derive_account(0)),
        full_view.get_balance(&derive_account(0))
    );
}
