use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::IteratorRandom as _;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{BlockError, ExecutedBlock, Ledger};
use slotfin_types::{AccountKey, Block, BlockHeader, Hash, Outcome, Payment, Slot, merkle};

use crate::fixture::{
    BAD_SIGNATURE, OPENING_BALANCE, SLOT_MS, TestChain, TestNode, create_payment, derive_key,
};
use crate::snapshots::reload_snapshot;

pub fn create_block(
    node: &TestNode,
    parent: &BlockHeader,
    slot: Slot,
    body: Vec<(Payment, Outcome)>,
) -> Block {
    let (payments, outcomes) = body.into_iter().unzip();
    let mut block = Block { header: BlockHeader::default(), payments, outcomes, change: None };
    block.header = BlockHeader {
        slot,
        height: parent.height + 1,
        parent_root: parent.compute_root(),
        proposer: node.index,
        payment_count: block.payments.len() as u32,
        payments_root: merkle::compute_root(block.compute_leaves()),
        parent_state_root: node.ledger.compute_state_root(&parent.compute_root()).unwrap(),
    };
    block
}

pub fn import_block(node: &mut TestNode, block: Block) -> Result<ExecutedBlock, BlockError> {
    node.ledger.import_block(Arc::new(block))
}

/// The state after one block, computed naively.
#[derive(Clone)]
struct Model {
    header: BlockHeader,
    balances: BTreeMap<AccountKey, u64>,
    bodies: BTreeSet<[u8; 92]>,
}

impl Model {
    fn apply_payment(&mut self, payment: Payment) -> Option<(Payment, Outcome)> {
        self.bodies.insert(payment.encode_body()).then(|| {
            let balance = self.balances.entry(payment.sender).or_default();
            if *balance < payment.amount {
                return (payment, Outcome::InsufficientFunds);
            }
            *balance -= payment.amount;
            *self.balances.entry(payment.recipient).or_default() += payment.amount;
            (payment, Outcome::Paid)
        })
    }
}

/// The wallets in use straddle the end of genesis and of the first page, so forks assign different
/// indexes to the same new accounts.
#[test]
fn random_forks_match_a_naive_model() {
    const WALLETS: std::ops::Range<u64> = 16_360..16_460;
    let chain = TestChain::new(1, 16_380, 1_000);
    for seed in 0..6 {
        let (mut rng, mut node) = (ChaCha8Rng::seed_from_u64(seed), chain.start_node(0, 0));
        let balances = (WALLETS.start..16_380).map(|wallet| (derive_key(wallet), OPENING_BALANCE));
        let header = chain.spec.genesis_header;
        let genesis = Model { header, balances: balances.collect(), bodies: BTreeSet::new() };
        let mut models = BTreeMap::from([(node.get_tip_root(), genesis)]);
        for _ in 0..120 {
            let mut model = models.values().choose(&mut rng).unwrap().clone();
            let (parent, slot) = (model.header, model.header.slot + rng.random_range(1..3));
            let body = (0..rng.random_range(0..40)).filter_map(|_| {
                let [sender, recipient] = [(); 2].map(|()| rng.random_range(WALLETS));
                let payment = create_payment(sender, recipient, rng.random_range(1..4) << 17, 0);
                let expiry_slot = slot.0 as u32 + rng.random_range(0..4);
                model.apply_payment(Payment { expiry_slot, ..payment })
            });
            let block = create_block(&node, &parent, slot, body.collect());
            model.header = block.header;
            models.insert(import_block(&mut node, block).unwrap().root, model);
            if rng.random_bool(0.7) {
                continue;
            }
            let children =
                models.iter().filter(|entry| entry.1.header.parent_root == node.get_tip_root());
            let (root, model) = children.choose(&mut rng).unwrap();
            node.ledger.finalize_block(root).unwrap();
            if rng.random_bool(0.2) {
                let state_root = node.ledger.compute_state_root(root);
                node.ledger =
                    Ledger::new(chain.spec.clone(), reload_snapshot(&node.ledger.take_snapshot()));
                assert_eq!(node.ledger.compute_state_root(root), state_root, "seed {seed}");
            }
            for key in WALLETS.map(derive_key) {
                let expected =
                    (model.balances.get(&key).copied().unwrap_or(0), model.header.height);
                assert_eq!(node.ledger.get_reader().get_account(&key), expected, "seed {seed}");
            }
            models.retain(|root, _| node.ledger.compute_state_root(root).is_some());
        }
    }
}

fn assert_invalid(node: &mut TestNode, block: Block, expected_text: &str) {
    match import_block(node, block) {
        Err(BlockError::Invalid(text)) => assert!(text.contains(expected_text), "{text}"),
        other => panic!("expected an invalid block ({expected_text}), got {other:?}"),
    }
}

#[test]
fn invalid_bodies_are_rejected_with_their_cause() {
    let mut node = TestChain::new(1, 10, 3).start_node(0, 0);
    let (genesis, valid) = (node.ledger.get_finalized_header(), create_payment(0, 1, 5, 0));
    for (payments, expected_text) in [
        (vec![valid, Payment { amount: 0, ..valid }], "payments[1].amount is 0"),
        (vec![Payment { expiry_slot: 4, ..valid }], "expiry_slot is 4"),
        (vec![Payment { expiry_slot: 156, ..valid }], "expiry_slot is 156"),
        (vec![valid, valid], "payments[1] repeats"),
        (vec![valid, Payment { amount: OPENING_BALANCE, ..valid }], "outcomes[1]"),
        ((1..5).map(|amount| Payment { amount, ..valid }).collect(), "payment_count is 4"),
    ] {
        let body = payments.into_iter().map(|payment| (payment, Outcome::Paid)).collect();
        let block = create_block(&node, &genesis, Slot(5), body);
        assert_invalid(&mut node, block, expected_text);
    }
    let body = [5, 155].map(|expiry_slot| (Payment { expiry_slot, ..valid }, Outcome::Paid));
    let block = create_block(&node, &genesis, Slot(5), body.to_vec());
    assert!(import_block(&mut node, block).is_ok());
}

#[test]
fn a_pending_id_does_not_validate_another_signature() {
    let (node, valid) = (TestChain::new(1, 10, 3).start_node(0, 0), create_payment(0, 1, 5, 0));
    assert!(node.submit_payments(0, [valid])[0].is_ok());
    let mut forged = valid;
    forged.signature.0[0] = BAD_SIGNATURE;
    assert!(node.pool.has_valid_signatures(&[valid]));
    assert!(!node.pool.has_valid_signatures(&[valid, forged]));
    assert_eq!(node.pool.get_stats().counters.verified_signatures, 2);
}

#[test]
fn wrong_headers_are_invalid_and_wrong_bodies_only_mismatch() {
    let mut node = TestChain::new(1, 10, 3).start_node(0, 0);
    let body = vec![(create_payment(0, 1, 5, 0), Outcome::Paid)];
    let block = create_block(&node, &node.ledger.get_finalized_header(), Slot(1), body);
    let modify_block = |modify: fn(&mut Block)| {
        let mut block = block.clone();
        modify(&mut block);
        block
    };
    assert_invalid(&mut node, modify_block(|block| block.header.slot.0 = 0), "slot is 0");
    assert_invalid(&mut node, modify_block(|block| block.header.height.0 = 2), "height is 2");
    let wrong_state = modify_block(|block| block.header.parent_state_root.0[0] ^= 1);
    assert_invalid(&mut node, wrong_state, "parent_state_root");
    let orphan = modify_block(|block| block.header.parent_root = Hash::default());
    assert_eq!(import_block(&mut node, orphan).unwrap_err(), BlockError::UnknownParent);
    for wrong_body in [
        modify_block(|block| block.payments[0].amount = 0),
        modify_block(|block| block.payments[0].signature.0[0] = BAD_SIGNATURE),
        modify_block(|block| block.payments.push(block.payments[0])),
        modify_block(|block| block.outcomes[0] = Outcome::InsufficientFunds),
        modify_block(|block| block.outcomes.clear()),
    ] {
        assert_eq!(import_block(&mut node, wrong_body).unwrap_err(), BlockError::BodyMismatch);
    }
    assert!(import_block(&mut node, block).is_ok());
}

#[test]
fn an_id_is_valid_once_on_each_chain() {
    let chain = TestChain::new(1, 10, 3);
    let mut node = chain.start_node(0, 0);
    let body = vec![(create_payment(0, 1, 5, 0), Outcome::Paid)];
    let [first, sibling] = [1, 2].map(|slot| {
        let genesis = node.ledger.get_finalized_header();
        let block = create_block(&node, &genesis, Slot(slot), body.clone());
        import_block(&mut node, block).unwrap()
    });
    let replay = create_block(&node, &first.block.header, Slot(20), body);
    assert_invalid(&mut node, replay.clone(), "repeats");
    node.finalize_block(&first);
    assert_invalid(&mut node, replay.clone(), "repeats");
    assert_eq!(node.ledger.finalize_block(&sibling.root), Err(BlockError::UnknownParent));
    node.ledger = Ledger::new(chain.spec.clone(), reload_snapshot(&node.ledger.take_snapshot()));
    assert_invalid(&mut node, replay, "repeats");
}

#[test]
fn blocks_skip_their_ancestors_payments_and_are_empty_after_three_unfinalized() {
    let mut node = TestChain::new(1, 10, 100).start_node(0, 0);
    let mut parent_root = node.get_tip_root();
    for slot in 1..=4 {
        let payment = create_payment(0, 1, 5, slot);
        assert!(node.submit_payments((slot - 1) * SLOT_MS, [payment])[0].is_ok());
        node.handle_tick(slot * SLOT_MS);
        let (built, _) = node.build_block(slot, parent_root);
        assert_eq!(built.block.payments, if slot <= 3 { vec![payment] } else { vec![] });
        parent_root = built.root;
    }
}
