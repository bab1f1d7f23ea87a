//! Blocks that are large enough for all threads, against one thread and against a naive model.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{FinalizedState, Ledger, MIN_PARALLEL_PAYMENTS, prepare_payments};
use slotfin_types::{Block, Hash, Height, NodeIndex, Outcome, Payment, Slot};

use crate::fixture::{OPENING_BALANCE, TestChain, create_payment, derive_key};
use crate::snapshots::reload_snapshot;

const WALLET_COUNT: u64 = 40_000;
/// The wallets from `WALLET_COUNT` on have no account at first.
const USED_WALLETS: Range<u64> = 0..2 * WALLET_COUNT;
const BLOCK_COUNT: u64 = 4;

fn create_ledger(chain: &TestChain, seed: u8) -> Ledger {
    let state = FinalizedState::from_genesis(&chain.spec, &chain.accounts_file[..], [seed; 32]);
    Ledger::new(chain.spec.clone(), state.unwrap())
}

/// The ledger shares no work of another pool's thread.
fn run_on_one_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(work)
}

/// Hot accounts, overdrafts, new accounts, invalid payments, and repeats of `previous` ones.
fn create_candidate(rng: &mut ChaCha8Rng, slot: u64, previous: &[Payment]) -> Payment {
    if let Some(repeated) = previous.choose(rng).filter(|_| rng.random_ratio(1, 10)) {
        return *repeated;
    }
    let [sender, recipient] = [(); 2].map(|()| match rng.random_ratio(1, 3) {
        true => rng.random_range(WALLET_COUNT - 3..WALLET_COUNT + 3),
        false => rng.random_range(USED_WALLETS),
    });
    let amount = rng.random_range(0..20) * OPENING_BALANCE / 16;
    let expiry_slot = slot as u32 - 1 + rng.random_range(0..20);
    Payment { expiry_slot, ..create_payment(sender, recipient, amount, rng.random()) }
}

/// Builds and finalizes blocks, compares each with the model, and returns them with the state root.
fn build_chain(chain: &TestChain, seed: u64) -> (Vec<Arc<Block>>, Hash) {
    let (mut rng, mut ledger) = (ChaCha8Rng::seed_from_u64(seed), create_ledger(chain, seed as u8));
    let mut balances: HashMap<_, _> =
        (0..WALLET_COUNT).map(|wallet| (derive_key(wallet), OPENING_BALANCE)).collect();
    let (mut included_ids, mut submitted, mut blocks) =
        (HashSet::new(), Vec::new(), Vec::<Arc<Block>>::new());
    let (chain_id, mut parent_root) =
        (chain.spec.chain_id, chain.spec.genesis_header.compute_root());
    for slot in 1..=BLOCK_COUNT {
        let first_index = submitted.len();
        for _ in 0..MIN_PARALLEL_PAYMENTS * 3 / 2 {
            submitted.push(create_candidate(&mut rng, slot, &submitted));
        }
        let max_count = MIN_PARALLEL_PAYMENTS + rng.random_range(0..MIN_PARALLEL_PAYMENTS / 2);
        let mut expected = Vec::new();
        let is_included = Vec::from_iter(submitted[first_index..].iter().map(|payment| {
            let is_included = expected.len() < max_count
                && payment.amount > 0
                && u64::from(payment.expiry_slot) >= slot
                && included_ids.insert(payment.compute_id(&chain_id));
            let balance = balances.entry(payment.sender).or_default();
            if is_included && *balance >= payment.amount {
                *balance -= payment.amount;
                *balances.entry(payment.recipient).or_default() += payment.amount;
                expected.push((*payment, Outcome::Paid));
            } else if is_included {
                expected.push((*payment, Outcome::InsufficientFunds));
            }
            is_included
        }));

        let prepared = prepare_payments(&chain_id, &ledger.get_reader(), &submitted[first_index..]);
        let group_size = rng.random_range(1..5);
        let (built, used_groups) = ledger
            .build_block(Slot(slot), NodeIndex(0), parent_root, max_count, |(_, look_up_ids)| {
                let mut ids = look_up_ids(&Vec::from_iter(prepared.chunks(1)));
                let mut free_count = max_count;
                for (index, is_included) in is_included.iter().enumerate() {
                    let added_count = ids.add_group(index, free_count).unwrap_or(0);
                    assert_eq!(added_count, usize::from(*is_included), "seed {seed}");
                    free_count -= added_count;
                }
                prepared.chunks(group_size).collect()
            })
            .unwrap();
        let (payments, outcomes): (Vec<_>, Vec<_>) = expected.into_iter().unzip();
        assert!(
            built.block.payments == payments && built.block.outcomes == outcomes,
            "seed {seed}"
        );
        assert!(built.block.has_committed_body(), "seed {seed}");
        let expected_groups = is_included.chunks(group_size).map(|group| group.contains(&true));
        assert!(expected_groups.eq(used_groups), "seed {seed}");
        parent_root = built.root;
        blocks.push(built.block);
        if slot == BLOCK_COUNT || !(slot + seed).is_multiple_of(3) {
            for block in &blocks[ledger.get_finalized_header().height.0 as usize..] {
                ledger.finalize_block(&block.header.compute_root()).unwrap();
            }
        }
    }
    let state = reload_snapshot(&ledger.take_snapshot());
    for (key, balance) in balances {
        assert_eq!(
            (state.get_balance(&key), ledger.get_reader().get_account(&key).0),
            (balance, balance)
        );
    }
    (blocks, ledger.take_snapshot().compute_state_root())
}

#[test]
fn all_threads_and_one_thread_execute_as_a_naive_model_does() {
    let chain = TestChain::new(1, WALLET_COUNT, 100_000);
    for seed in 0..3 {
        let (blocks, state_root) = build_chain(&chain, seed);
        let (serial_blocks, serial_root) = run_on_one_thread(|| build_chain(&chain, seed));
        assert!(blocks == serial_blocks && state_root == serial_root, "seed {seed}");
        if seed == 0 {
            // Computed by commit 6266c6c. It commits to every block too.
            assert_eq!(
                state_root.to_string(),
                "1fad30bba7606fbf58e70d585196984bc8dfe7d7d7e4315672ded361845bc122"
            );
        }
    }
}

#[test]
fn replayed_outcomes_give_the_executed_state_or_change_nothing() {
    let chain = TestChain::new(1, WALLET_COUNT, 100_000);
    let ((blocks, state_root), mut ledger) = (build_chain(&chain, 4), create_ledger(&chain, 0));
    let mut replay_run = |run: Range<usize>, modify_part: fn(Block) -> Option<Block>| {
        let headers = Vec::from_iter(blocks[run.clone()].iter().map(|block| block.header));
        let read_part = |height: Height, indexes: Range<usize>| {
            let block = &blocks[height.0 as usize - 1];
            let indexes = indexes.start..indexes.end.min(block.payments.len());
            let (payments, outcomes) =
                (block.payments[indexes.clone()].to_vec(), block.outcomes[indexes].to_vec());
            modify_part(Block { header: block.header, payments, outcomes, change: None })
        };
        ledger.replay_outcomes(&headers, blocks[run.end].header.parent_state_root, read_part)
    };
    assert!(replay_run(0..1, Some));
    assert!(!replay_run(1..3, |_| None));
    assert!(!replay_run(1..3, |part| Some(Block {
        outcomes: vec![Outcome::Paid; part.payments.len()],
        ..part
    })));
    assert!(replay_run(1..3, Some));

    let last = ledger.import_block(blocks[3].clone()).unwrap();
    ledger.finalize_block(&last.root).unwrap();
    assert_eq!(ledger.take_snapshot().compute_state_root(), state_root);
    for payment in blocks.iter().flat_map(|block| &block.payments) {
        let is_included =
            ledger.get_reader().is_included(&payment.compute_id(&chain.spec.chain_id));
        assert_eq!(is_included, u64::from(payment.expiry_slot) > BLOCK_COUNT);
    }
}
