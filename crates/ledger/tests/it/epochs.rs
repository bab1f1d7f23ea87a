//! Terminal blocks and their children.

use slotfin_ledger::{BlockError, ExecutedBlock, FinalizedState, Ledger, prepare_payments};
use slotfin_types::{Change, Hash, Height, Name, NodeIndex, ParameterUpdate, Slot, ValidatorSets};

use crate::{
    fixture::{TestChain, create_payment},
    handovers::{append_change, end_epoch, sign_change},
    snapshots::reload_snapshot,
};

fn create_ledger(chain: &TestChain, sets: &ValidatorSets) -> Ledger {
    Ledger::new(
        sets.clone(),
        FinalizedState::from_genesis(&chain.spec, &chain.accounts_file[..], [1; 32]).unwrap(),
    )
}

/// Builds a block from ten candidates.
fn build_block(
    chain: &TestChain,
    ledger: &mut Ledger,
    slot: u64,
    parent_root: Hash,
) -> Result<ExecutedBlock, BlockError> {
    let payments: Vec<_> = (1..=10).map(|amount| create_payment(0, 1, amount, slot)).collect();
    let prepared = prepare_payments(&chain.spec.chain_id, &ledger.get_reader(), &payments);
    ledger
        .build_block(Slot(slot), NodeIndex(0), parent_root, 10, |_| vec![&prepared])
        .map(|(executed, _)| executed)
}

#[test]
fn a_terminal_block_has_children_only_after_its_own_handover_and_under_the_new_parameters() {
    let chain = TestChain::new(1, 10, 4);
    let sets = ValidatorSets::from(chain.spec.clone());
    let mut ledger = create_ledger(&chain, &sets);
    let [terminal, rival] = [6, 7].map(|value| {
        let parameters = vec![ParameterUpdate { name: Name("max_block_payments".into()), value }];
        ledger.set_pending_change(
            sign_change(
                &chain.spec,
                Change { expiry_slot: Slot(5), parameters, ..Change::default() },
            ),
            Slot(1),
        );
        build_block(&chain, &mut ledger, 1, chain.spec.anchor.root).unwrap()
    });
    assert_eq!((terminal.block.header.payment_count, terminal.block.payments.len()), (4, 3));
    assert_eq!(
        build_block(&chain, &mut ledger, 2, terminal.root).unwrap_err(),
        BlockError::UnknownEpoch
    );

    sets.append_spec(end_epoch(&chain.spec, &terminal.block));
    assert_eq!(
        build_block(&chain, &mut ledger, 2, rival.root).unwrap_err(),
        BlockError::UnknownEpoch
    );
    let child = build_block(&chain, &mut ledger, 2, terminal.root).unwrap();
    assert_eq!((child.block.payments.len(), &child.block.change), (6, &None));

    [terminal.root, child.root].iter().for_each(|root| ledger.finalize_block(root).unwrap());
    let snapshot = ledger.take_snapshot();
    assert_eq!(snapshot.encode_chunk(0).unwrap()[5..37], sets.get_latest().set.compute_hash().0);
    let grandchild = build_block(&chain, &mut ledger, 3, child.root).unwrap();
    let blocks = [terminal.block, child.block];
    let headers = blocks.each_ref().map(|block| block.header);
    let read_part = |height: Height, _| Some(blocks[height.0 as usize - 1].as_ref().clone());
    let state_root = grandchild.block.header.parent_state_root;
    assert!(create_ledger(&chain, &sets).replay_outcomes(&headers, state_root, read_part));
    assert!(Ledger::new(sets, reload_snapshot(&snapshot)).import_block(grandchild.block).is_ok());
}

#[test]
fn a_voter_rebuilds_a_terminal_block_from_its_pending_change_until_the_expiry() {
    let chain = TestChain::new(1, 10, 100);
    let sets = ValidatorSets::from(chain.spec.clone());
    let signed = sign_change(&chain.spec, Change { expiry_slot: Slot(1), ..Change::default() });
    let [current, expired] = [1, 2].map(|slot| {
        let executed =
            build_block(&chain, &mut create_ledger(&chain, &sets), slot, chain.spec.anchor.root);
        append_change(&executed.unwrap().block, signed.clone())
    });
    let mut ledger = create_ledger(&chain, &sets);
    let prepared = prepare_payments(&chain.spec.chain_id, &ledger.get_reader(), &current.payments);
    assert_eq!(
        ledger.import_candidates(&current.header, &[&prepared]).unwrap_err(),
        BlockError::BodyMismatch
    );
    ledger.set_pending_change(signed, Slot(9));
    assert_eq!(ledger.import_candidates(&current.header, &[&prepared]).unwrap().block, current);
    assert!(ledger.import_block(expired).unwrap_err().to_string().contains("expired in slot 1"));
}
