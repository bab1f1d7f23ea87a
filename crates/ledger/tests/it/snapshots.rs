use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{FinalizedState, Ledger, Snapshot, SnapshotError, SnapshotLoader};
use slotfin_types::{Height, Outcome, Payment, Slot};

use crate::execution::{create_block, import_block};
use crate::fixture::{OPENING_BALANCE, TestChain, TestNode, create_payment, derive_key};
use crate::mutation::mutate_bytes;

fn create_loader(snapshot: &Snapshot) -> SnapshotLoader {
    let first_chunk = snapshot.encode_chunk(0).unwrap();
    SnapshotLoader::new(snapshot.compute_state_root(), &first_chunk, [9; 32]).unwrap()
}

pub fn reload_snapshot(snapshot: &Snapshot) -> FinalizedState {
    let loader = create_loader(snapshot);
    for index in (0..loader.get_chunk_count()).rev().chain([1]) {
        loader.add_chunk(index, &snapshot.encode_chunk(index).unwrap()).unwrap();
    }
    loader.finish().unwrap()
}

/// Wallet 0 pays 1 to each of the wallets from 1 to `count`.
fn finalize_payments(node: &mut TestNode, slot: u64, count: u64) -> Vec<Payment> {
    let body = (1..=count).map(|recipient| {
        let expiry_slot = if recipient % 100 == 0 { 21 } else { 20 };
        (Payment { expiry_slot, ..create_payment(0, recipient, 1, slot) }, Outcome::Paid)
    });
    let block = create_block(node, &node.ledger.get_finalized_header(), Slot(slot), body.collect());
    let executed = import_block(node, block).unwrap();
    node.finalize_block(&executed);
    executed.block.payments.clone()
}

#[test]
fn a_snapshot_keeps_its_balances_and_ids_while_the_ledger_advances() {
    let chain = TestChain::new(1, 10, 50_000);
    let mut node = chain.start_node(0, 0);
    let included = finalize_payments(&mut node, 1, 35_000);
    let snapshot = node.ledger.take_snapshot();
    let later = finalize_payments(&mut node, 2, 100);
    assert_eq!(snapshot.get_chunk_count(), 1 + 3 + 2);
    assert_eq!(snapshot.encode_chunk(6), None);

    let ledger = Ledger::new(chain.spec.clone(), reload_snapshot(&snapshot));
    let child = node.ledger.get_finalized_header();
    assert_eq!(ledger.compute_state_root(&child.parent_root), Some(child.parent_state_root));
    let reader = ledger.get_reader();
    assert_eq!(reader.get_account(&derive_key(0)), (OPENING_BALANCE - 35_000, Height(1)));
    assert!((10..=35_000).all(|wallet| reader.get_account(&derive_key(wallet)).0 == 1));
    let is_included =
        |payment: &Payment| reader.is_included(&payment.compute_id(&chain.spec.chain_id));
    assert!(included.iter().all(is_included) && !later.iter().any(is_included));

    finalize_payments(&mut node, 21, 0);
    assert_eq!(node.ledger.take_snapshot().get_chunk_count(), 1 + 3, "expired ids are dropped");
}

#[test]
fn every_modified_chunk_is_refused_without_effect() {
    let chain = TestChain::new(1, 70, 1_000);
    let mut node = chain.start_node(0, 0);
    finalize_payments(&mut node, 1, 130);
    let (snapshot, mut rng) = (node.ledger.take_snapshot(), ChaCha8Rng::seed_from_u64(1));
    let state_root = snapshot.compute_state_root();
    let error = create_loader(&snapshot).finish().err();
    assert_eq!(error, Some(SnapshotError::Incomplete { added_count: 1, chunk_count: 3 }));
    let loader = create_loader(&snapshot);
    assert!(matches!(loader.add_chunk(3, &[]), Err(SnapshotError::UnknownChunk { .. })));
    for index in 0..3 {
        let chunk = snapshot.encode_chunk(index).unwrap();
        let padded_chunks =
            [32, 40, 40 << 15].map(|count| [chunk.clone(), vec![0; count]].concat());
        let mutations = std::iter::repeat_with(|| mutate_bytes(&mut rng, &chunk)).take(2_000);
        for bytes in mutations.chain(padded_chunks).filter(|bytes| *bytes != chunk) {
            let error = match index {
                0 => SnapshotLoader::new(state_root, &bytes, [0; 32]).err(),
                _ => loader.add_chunk(index, &bytes).err(),
            };
            assert_eq!(error, Some(SnapshotError::WrongChunk { index, byte_count: bytes.len() }));
        }
        loader.add_chunk(index, &chunk).unwrap();
    }
    node.ledger = Ledger::new(chain.spec.clone(), loader.finish().unwrap());
    assert_eq!(node.ledger.take_snapshot().compute_state_root(), state_root);
}

#[test]
fn applying_a_difference_removes_decided_payments_from_the_pool() {
    let chain = TestChain::new(2, 10, 100);
    let [mut leader, mut follower] = [0, 1].map(|index| chain.start_node(index, 0));
    let undecided = create_payment(3, 4, 1, 0);
    let expired = Payment { expiry_slot: 5, ..undecided };
    follower.submit_payments(0, [finalize_payments(&mut leader, 5, 1)[0], expired, undecided]);
    follower.handle_tick(100);
    crate::differences::sync_ledger(&leader.ledger, &mut follower.ledger);
    follower.port.rescan_state();
    follower.pass_events();
    assert_eq!(follower.pool.get_stats().pending_payments, 1);
    assert_eq!(follower.build_on_tip(6).0.block.payments, [undecided]);
}
