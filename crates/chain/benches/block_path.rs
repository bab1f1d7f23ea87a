//! The wall time and the CPU time of each stage of a block, in nanoseconds for a payment, and of a
//! restart. It also prints a digest of all roots and files, which no optimization may change.
//!
//! `cargo bench -p slotfin-chain --bench block_path -- WALLETS PAYMENTS_PER_BLOCK BLOCKS`
#![allow(clippy::unwrap_used, reason = "a failed step must fail the benchmark")]

use std::{fs, sync::Arc, time::Instant};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{FinalizedState, Ledger, SnapshotLoader, prepare_payments};
use slotfin_storage::{ChainReader, ChainStore, DataDirectory, RealDisk};
use slotfin_types::{
    AccountKey, CertifiedCheckpoint, ChainSpec, Checkpoint, Genesis, Hash, Height, NodeIndex,
    Payment, Reference, Slot, hash_parts,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const BATCH_PAYMENTS: usize = 500;
const STAGES: [&str; 6] = ["arrival", "build", "rebuild", "store", "state root", "finalize"];

fn derive_account(wallet: u64) -> AccountKey {
    AccountKey(hash_parts(&[&wallet.to_le_bytes()]).0)
}

fn read_cpu_ns() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Appends the wall time and the CPU time of `action` to `samples`.
fn measure_stage<T>(samples: &mut Vec<[f64; 2]>, action: impl FnOnce() -> T) -> T {
    let (start_cpu_ns, start) = (read_cpu_ns(), Instant::now());
    let result = action();
    samples.push([start.elapsed().as_nanos() as f64, read_cpu_ns() - start_cpu_ns]);
    result
}

fn print_duration<T>(name: &str, action: impl FnOnce() -> T) -> T {
    let mut samples = Vec::new();
    let result = measure_stage(&mut samples, action);
    println!("{name}: {:.0} ms, CPU {:.0} ms", samples[0][0] / 1e6, samples[0][1] / 1e6);
    result
}

/// Times the three ways to the state of `ledger`, whose blocks `reader` has.
fn measure_restart(ledger: &Ledger, reader: &ChainReader, load_genesis: impl Fn() -> Ledger) {
    let snapshot = ledger.take_snapshot();
    let state_root = snapshot.compute_state_root();
    print_duration("snapshot", || {
        let loader =
            SnapshotLoader::new(state_root, &snapshot.encode_chunk(0).unwrap(), [2; 32]).unwrap();
        loader.add_all_chunks(|index| snapshot.encode_chunk(index));
        loader.finish().unwrap()
    });
    let heights = (1..=reader.get_tip().height.0).map(Height);
    let headers = Vec::from_iter(heights.map(|height| reader.read_header(height).unwrap()));
    let mut restarted = load_genesis();
    print_duration("replay by execution", || {
        for header in &headers {
            let executed =
                restarted.import_block(Arc::new(reader.read_block(header.height).unwrap()));
            restarted.finalize_block(&executed.unwrap().root).unwrap();
        }
    });
    restarted = load_genesis();
    let read_part = |height, indexes| reader.read_unverified_part(height, indexes).ok();
    assert!(print_duration("replay by outcomes", || restarted
        .replay_outcomes(&headers, state_root, read_part)));
}

/// Of 1,000 payments, one creates an account and one is declined.
fn create_payments(slot: u64, payment_count: u64, wallet_count: u64) -> Vec<Payment> {
    let mut rng = ChaCha8Rng::seed_from_u64(slot);
    let skews = [0.8, 1.1].map(|skew| rand_distr::Zipf::new(wallet_count as f64, skew).unwrap());
    Vec::from_iter((0..payment_count).map(|index| {
        // The prime scatters the busy wallets over the pages.
        let [sender, recipient] =
            skews.map(|skew| rng.sample(skew) as u64 * 1_000_003 % wallet_count);
        Payment {
            sender: derive_account(sender),
            recipient: derive_account(if index % 1_000 == 0 { rng.random() } else { recipient }),
            amount: if index % 1_000 == 1 { u64::MAX } else { 1 },
            expiry_slot: slot as u32 + 14 + u32::from(index > payment_count / 8),
            reference: Reference(rng.random()),
            ..Payment::default()
        }
    }))
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().filter_map(|text| text.parse().ok()));
    let [wallet_count, payment_count, block_count]: [u64; 3] =
        arguments.try_into().unwrap_or([2_000_000, 200_000, 9]);
    let encode_record =
        |wallet| derive_account(wallet).0.into_iter().chain(1_000_000u64.to_le_bytes());
    let accounts = Vec::from_iter((0..wallet_count).flat_map(encode_record));
    let genesis = Genesis {
        max_block_payments: 1 << 20,
        account_count: wallet_count,
        accounts_hash: hash_parts(&[&accounts]),
        ..Genesis::without_keys(1, [(NodeIndex(0), 1)])
    };
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let load_genesis = || {
        Ledger::new(
            spec.clone(),
            FinalizedState::from_genesis(&spec, &accounts[..], [1; 32]).unwrap(),
        )
    };
    let (mut proposer, mut validator) = (print_duration("genesis", load_genesis), load_genesis());
    let directory = tempfile::tempdir().unwrap();
    let data = DataDirectory::open(Arc::new(RealDisk::new(directory.path())), &spec).unwrap();
    data.set_account_source(Arc::new(slotfin_chain::StateAccounts(validator.get_reader())));
    print_duration("key tables", || data.update_account_keys().unwrap());
    let (mut store, mut digest) = (ChainStore::open(&data).unwrap().0, Hash::default());
    let mut samples = STAGES.map(|_| Vec::new());
    for slot in 1..=block_count {
        let [arrival, build, rebuild, storing, hashing, finalization] = &mut samples;
        let (payments, state) =
            (create_payments(slot, payment_count, wallet_count), validator.get_reader());
        let batches = payments.chunks(BATCH_PAYMENTS);
        let batches = batches.map(|batch| prepare_payments(&spec.chain_id, &state, batch));
        let batches = measure_stage(arrival, || Vec::from_iter(batches));
        let groups = Vec::from_iter(batches.iter().map(Vec::as_slice));
        let parent_root = proposer.get_finalized_header().compute_root();
        let (built, _) = measure_stage(build, || {
            proposer
                .build_block(Slot(slot), NodeIndex(0), parent_root, usize::MAX, |_| groups.clone())
                .unwrap()
        });
        let executed = measure_stage(rebuild, || {
            validator.import_candidates(&built.block.header, &groups).unwrap()
        });
        assert_eq!(executed.block.payments, payments);
        measure_stage(storing, || {
            let (ids, account_indexes) = (&executed.ids[..], &executed.account_indexes[..]);
            store.stage_executed_blocks([(&*executed.block, ids, account_indexes)]).unwrap()
        });
        let state_root =
            measure_stage(hashing, || validator.compute_state_root(&built.root).unwrap());
        assert_eq!(proposer.compute_state_root(&built.root), Some(state_root));
        measure_stage(finalization, || validator.finalize_block(&built.root).unwrap());
        proposer.finalize_block(&built.root).unwrap();
        let file = fs::read(directory.path().join(format!("staged/{}.block", built.root))).unwrap();
        let checkpoint = Checkpoint { round: Slot(slot).to_vote_round(), root: built.root };
        store
            .finalize(&CertifiedCheckpoint { checkpoint, certificate: Arc::default() }, &[])
            .unwrap();
        digest = hash_parts(&[&digest.0, &built.root.0, &state_root.0, &file]);
    }
    drop(proposer);
    measure_restart(&validator, &store.get_reader(), load_genesis);
    println!("digest {digest}");
    println!("stage        median   worst  median CPU");
    for (name, samples) in STAGES.into_iter().zip(samples) {
        let [wall_ns, cpu_ns] = [0, 1].map(|column| {
            let mut values =
                Vec::from_iter(samples.iter().map(|row| row[column] / payment_count as f64));
            values.sort_by(f64::total_cmp);
            values
        });
        let (middle, last) = (samples.len() / 2, samples.len() - 1);
        println!(
            "{name:<11} {:>7.0} {:>7.0} {:>11.0}",
            wall_ns[middle], wall_ns[last], cpu_ns[middle]
        );
    }
}
