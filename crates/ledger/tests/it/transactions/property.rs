//! Random blocks on random forks, compared with the reference ledger on every path to a state.

use std::collections::{BTreeSet, VecDeque};

use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{ExecutedBlock, Ledger, prepare_payments};
use slotfin_types::*;

use super::network::*;
use super::reference::ReferenceLedger;
use crate::differences::sync_ledger;
use crate::fixture::{create_payment, derive_key};
use crate::snapshots::reload_snapshot;

const FUNDED_COUNT: u64 = 6;
/// Wallets from `FUNDED_COUNT` on have no account at first.
const WALLETS: [u64; 14] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, ISSUER, COMPLIANCE];
const LANE_COUNT: u64 = 3;

struct Generator {
    rng: ChaCha8Rng,
    /// Earlier units, which are offered again.
    history: Vec<Vec<Payment>>,
}

impl Generator {
    fn draw_wallet(&mut self) -> u64 {
        *WALLETS.choose(&mut self.rng).unwrap()
    }

    fn draw_amount(&mut self) -> u64 {
        match self.rng.random_range(0..30) {
            0 => u64::MAX - self.rng.random_range(0..8_000),
            1 => self.rng.random_range(1..2_000),
            _ => self.rng.random_range(1..60),
        }
    }

    fn draw_operation(&mut self, sender: u64, state: &ReferenceLedger) -> Operation {
        let (wallet, amount) = (self.draw_wallet(), self.draw_amount());
        let role = if self.rng.random_ratio(1, 20) { self.draw_wallet() } else { sender };
        let frozen = WALLETS.into_iter().find(|other| state.frozen.contains(&derive_key(*other)));
        match (role, self.rng.random_range(0..12)) {
            (ISSUER, 0..4) => create_mint(amount),
            (ISSUER, 4..6) => create_burn(amount),
            (ISSUER, 6..10) => create_seizure(frozen.unwrap_or(wallet), amount),
            (COMPLIANCE, 0..3) => create_freeze(wallet, true),
            (COMPLIANCE, 3..10) => create_freeze(frozen.unwrap_or(wallet), false),
            (_, 11) if self.rng.random() => create_signer_change(&[sender], 1),
            (_, 10) if self.rng.random_ratio(1, 3) => {
                let key_count = self.rng.random_range(1..=8);
                let keys =
                    Vec::from_iter(WALLETS.choose_multiple(&mut self.rng, key_count).copied());
                create_signer_change(&keys, self.rng.random_range(1..=key_count as u8))
            }
            _ => create_transfer(wallet, amount),
        }
    }

    /// Most transactions are authorized and at their lane's position in `state`.
    fn draw_transaction(&mut self, state: &ReferenceLedger, expiry_slot: u32) -> Transaction {
        let sender = *[self.draw_wallet(), self.draw_wallet(), ISSUER, COMPLIANCE]
            .choose(&mut self.rng)
            .unwrap();
        let operations = Vec::from_iter(
            (0..self.rng.random_range(1..4)).map(|_| self.draw_operation(sender, state)),
        );
        let mut transaction =
            Transaction { expiry_slot, ..create_transaction(sender, &operations) };
        let current_set = state.get_signer_set(&transaction.sender);
        let mut signers = BTreeSet::new();
        for set in transaction.find_new_signer_set().into_iter().chain([&current_set]) {
            let count = usize::from(set.threshold) - usize::from(self.rng.random_ratio(1, 25));
            signers.extend(set.keys.choose_multiple(&mut self.rng, count));
        }
        signers.extend(self.rng.random_ratio(1, 25).then(|| derive_key(self.draw_wallet())));
        transaction.signers = signers.into_iter().collect();
        match self.rng.random_range(0..=LANE_COUNT) {
            0 => transaction,
            number => {
                let record = state.get_lane(transaction.sender, create_lane(number));
                move_to_lane(transaction, number, record)
            }
        }
    }

    /// Candidates that continue each other's lanes, in any order, with repeats and cut transactions.
    fn draw_units(&mut self, network: &Network, parent: &ReferenceLedger) -> Vec<Vec<Payment>> {
        let (chain_id, mut expected) = (network.chain.spec.chain_id, parent.clone());
        let mut units = Vec::new();
        for _ in 0..self.rng.random_range(0..25) {
            let expiry_slot = network.slot.0 as u32 + self.rng.random_range(1..6);
            let unit = if self.rng.random_ratio(1, 3) {
                let [sender, recipient] = [(); 2].map(|()| self.draw_wallet());
                let payment =
                    create_payment(sender, recipient, self.draw_amount(), self.rng.random());
                vec![Payment { expiry_slot, ..payment }]
            } else {
                network.encode_entries(&self.draw_transaction(&expected, expiry_slot))
            };
            if is_valid_unit(&chain_id, &unit)
                && !expected.included.contains(&unit[0].compute_id(&chain_id))
            {
                expected.apply_unit(&chain_id, &unit);
            }
            units.push(unit);
        }
        self.history.extend(units.clone());
        let recent = &self.history[self.history.len().saturating_sub(40)..];
        for mut unit in Vec::from_iter(recent.choose_multiple(&mut self.rng, 4).cloned()) {
            if unit.len() > 1 && self.rng.random() {
                unit.remove(self.rng.random_range(0..unit.len()));
            }
            units.push(unit);
        }
        units.shuffle(&mut self.rng);
        units
    }
}

fn is_valid_unit(chain_id: &Hash, unit: &[Payment]) -> bool {
    !unit[0].is_transaction_entry() || SignedTransaction::decode_entries(chain_id, unit).is_ok()
}

/// The entries and outcomes of the block that selects from `units`. It advances `state`.
fn execute_reference(
    network: &Network,
    state: &mut ReferenceLedger,
    units: &[Vec<Payment>],
    max_count: usize,
) -> (Vec<Payment>, Vec<Outcome>) {
    let (chain_id, mut ids, mut count) = (&network.chain.spec.chain_id, state.included.clone(), 0);
    let includable = units.iter().filter(|unit| {
        is_valid_unit(chain_id, unit)
            && unit[0].is_includable_at(network.slot)
            && ids.insert(unit[0].compute_id(chain_id))
    });
    let mut selected = Vec::from_iter(includable.take_while(|unit| {
        count += unit.len();
        count <= max_count
    }));
    selected.sort_by_key(|unit| {
        let signed = SignedTransaction::decode_entries(chain_id, unit).ok();
        signed.map(|signed| signed.transaction.lane_count)
    });
    let outcomes =
        selected.iter().flat_map(|unit| vec![state.apply_unit(chain_id, unit); unit.len()]);
    (selected.iter().copied().flatten().copied().collect(), outcomes.collect())
}

fn assert_state(ledger: &Ledger, expected: &ReferenceLedger, state_root: Hash) {
    assert_eq!(ledger.take_snapshot().compute_state_root(), state_root);
    let reader = ledger.get_reader();
    let state = reader.lock_state();
    assert_eq!(u128::from(state.get_supply()), expected.sum_balances());
    assert_eq!(state.compute_size().account_count, expected.balances.len() as u64);
    for (wallet, key) in WALLETS.map(|wallet| (wallet, derive_key(wallet))) {
        assert_eq!(state.get_balance(&key), expected.balances.get(&key).copied().unwrap_or(0));
        assert_eq!(state.get_signer_set(&key), expected.get_signer_set(&key));
        assert_eq!(state.is_frozen(&key), expected.frozen.contains(&key));
        for lane in (0..=LANE_COUNT).map(create_lane) {
            assert_eq!(state.get_lane(&key, &lane), expected.get_lane(key, lane));
        }
        let payment = create_payment(wallet, 0, 1, u64::MAX);
        let decline = Some(expected.clone().apply_unit(&Hash::default(), &[payment]))
            .filter(|outcome| matches!(outcome, Outcome::Frozen | Outcome::Unauthorized));
        let prepared = slotfin_ledger::PreparedPayment::new(payment, PaymentId::default());
        assert_eq!(state.check_payment(&prepared).err(), decline);
    }
}

/// Returns the outcomes that occurred.
fn run_seed(seed: u64) -> BTreeSet<u8> {
    let mut network = Network::new([1_000; FUNDED_COUNT as usize]);
    let mut generator = Generator { rng: ChaCha8Rng::seed_from_u64(seed), history: Vec::new() };
    let [mut voter, mut importer, mut lagging] = [(); 3].map(|()| network.create_ledger());
    network.replay_blocks(&mut voter);
    network.replay_blocks(&mut importer);
    let balances = (0..FUNDED_COUNT).map(|wallet| (derive_key(wallet), 1_000)).collect();
    let mut finalized = ReferenceLedger { balances, ..ReferenceLedger::default() };
    let mut unfinalized = VecDeque::<(ExecutedBlock, ReferenceLedger)>::new();
    let mut outcomes = BTreeSet::new();
    for _ in 0..40 {
        // A block that is dropped here stays in each ledger as a fork.
        unfinalized.truncate(
            unfinalized.len()
                - usize::from(!unfinalized.is_empty() && generator.rng.random_ratio(1, 5)),
        );
        let (parent_root, mut state) = match unfinalized.back() {
            Some((executed, state)) => (executed.root, state.clone()),
            None => (network.get_tip_root(), finalized.clone()),
        };
        let units = generator.draw_units(&network, &state);
        let max_count = generator.rng.random_range(0..200);
        let groups = Vec::from_iter(units.iter().map(Vec::as_slice));
        let (built, used_groups) = network.build_block(parent_root, &groups, max_count);
        let block = built.block.clone();
        let expected = execute_reference(&network, &mut state, &units, max_count);
        assert_eq!((&block.payments, &block.outcomes), (&expected.0, &expected.1), "seed {seed}");
        outcomes.extend(block.outcomes.iter().map(|outcome| outcome.to_byte()));

        let manifest = units.iter().zip(used_groups).filter(|(_, is_used)| *is_used);
        let manifest = Vec::from_iter(manifest.flat_map(|(unit, _)| unit.clone()));
        let prepared =
            prepare_payments(&network.chain.spec.chain_id, &voter.get_reader(), &manifest);
        assert_eq!(voter.import_candidates(&block.header, &[&prepared]).unwrap().block, block);
        importer.import_block(block).unwrap();
        unfinalized.push_back((built, state));

        while unfinalized.len() > generator.rng.random_range(0..3) {
            let executed;
            (executed, finalized) = unfinalized.pop_front().unwrap();
            network.finalize_block(&executed);
            voter.finalize_block(&executed.root).unwrap();
            importer.finalize_block(&executed.root).unwrap();
            match generator.rng.random_range(0..8) {
                0 => network.replay_blocks(&mut lagging),
                1 => _ = sync_ledger(&voter, &mut lagging),
                2 => {
                    lagging =
                        Ledger::new(network.sets.clone(), reload_snapshot(&voter.take_snapshot()))
                }
                _ => {}
            }
            for ledger in [&network.ledger, &voter, &importer, &lagging] {
                if ledger.get_finalized_header() == executed.block.header {
                    assert_state(ledger, &finalized, network.compute_state_root());
                }
            }
        }
    }
    outcomes
}

#[test]
fn every_path_to_a_state_agrees_with_the_reference_ledger() {
    let outcomes = BTreeSet::from_iter((0..30).flat_map(run_seed));
    for byte in [0, 1, 2, 3, 4, 0x40, 0x42, 0x80, 0x82, 0xc0, 0xc2] {
        assert!(outcomes.contains(&byte), "no seed has the outcome {:?}", Outcome::from_byte(byte));
    }
}
