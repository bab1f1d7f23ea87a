//! Times each stage of a payment on one thread, beside its roofline: the cost of the hashes, random
//! memory reads and copies that the stage cannot avoid, each measured here in isolation.
//!
//! `cargo bench -p slotfin-ledger -- [WALLET_COUNT]`
#![allow(clippy::unwrap_used, reason = "a failed step must fail the benchmark")]

#[path = "../tests/it/fixture.rs"]
mod fixture;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Instant;

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use slotfin_crypto::{WalletKey, verify_payments};
use slotfin_ledger::SnapshotLoader;
use slotfin_types::{Hash, Outcome, Payment, Reference, hash_parts};

use fixture::{SLOT_MS, TestChain, TestNode, create_payment, derive_key};

const BLOCKS_PER_SIZE: usize = 7;

fn measure_ms<T>(action: impl FnOnce() -> T) -> (T, f64) {
    let start_time = Instant::now();
    (black_box(action()), start_time.elapsed().as_secs_f64() * 1e3)
}

fn read_resident_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    kib.and_then(|kib| kib.trim().parse::<f64>().ok()).map_or(f64::NAN, |kib| kib / 1024.0)
}

/// Nanoseconds for a SHA-256 compression, an independent random read, and a copied byte.
fn measure_unit_costs() -> [f64; 3] {
    let (source, mut target) = (vec![1u8; 256 << 20], vec![2u8; 256 << 20]);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let offsets: Vec<_> = (0..2_000_000).map(|_| rng.random_range(0..source.len())).collect();
    let hash_ms = measure_ms(|| hash_parts(&[black_box(&source)])).1;
    let read_ms = measure_ms(|| offsets.iter().map(|at| u64::from(source[*at])).sum::<u64>()).1;
    let copy_ms = measure_ms(|| black_box(&mut target).copy_from_slice(&source)).1;
    [(hash_ms, source.len() / 64), (read_ms, offsets.len()), (copy_ms, source.len())]
        .map(|(time_ms, count)| time_ms * 1e6 / count as f64)
}

/// Each stage with its compressions, random reads and copied bytes for one payment. The state
/// root also has 9 compressions and a copy for each changed leaf of 64 balances.
const STAGES: [(&str, [f64; 3]); 7] = [
    ("admit and seal", [6.0, 7.0, 390.0]),
    ("receive batches", [6.0, 6.0, 390.0]),
    ("build block", [2.0, 3.0, 220.0]),
    ("validate block", [2.0, 3.0, 220.0]),
    ("state root", [0.5, 0.0, 32.0]),
    ("finalize state", [0.0, 1.0, 8.0]),
    ("remove from pool", [0.0, 1.0, 32.0]),
];

/// Returns the time of each of `STAGES`.
fn run_block([proposer, validator]: &mut [TestNode; 2], payments: &[Payment]) -> [f64; 7] {
    let slot = proposer.ledger.get_finalized_header().slot.0 + 1;
    let (mut batches, mut now) = (Vec::new(), (slot - 1) * SLOT_MS);
    let ((), admit_ms) = measure_ms(|| {
        for chunk in payments.chunks(payments.len() / 80) {
            assert!(proposer.submit_payments(now, chunk.iter().copied()).iter().all(Result::is_ok));
            now += 45;
            batches.extend(proposer.handle_tick(now));
        }
    });
    let ((), receive_ms) = measure_ms(|| {
        for batch in &batches {
            validator.handle_packet(now, proposer.index, &batch.packet);
        }
        // The last batches wait a few milliseconds for others to be verified with.
        validator.handle_tick(now + 45);
    });
    let (proposal, build_ms) = measure_ms(|| proposer.build_on_tip(slot));
    let (block, validate_ms) = measure_ms(|| validator.import_manifest(&proposal).unwrap());
    assert!(
        block.block.payments == payments
            && !block.block.outcomes.contains(&Outcome::InsufficientFunds)
    );
    let (state_root, root_ms) = measure_ms(|| validator.ledger.compute_state_root(&block.root));
    assert_eq!(state_root, proposer.ledger.compute_state_root(&block.root));
    let ((), finalize_ms) = measure_ms(|| validator.ledger.finalize_block(&block.root).unwrap());
    let ((), remove_ms) = measure_ms(|| validator.remove_finalized(&block));
    proposer.finalize_block(&block);
    [proposer, validator].into_iter().for_each(|node| drop(node.log.take()));
    [admit_ms, receive_ms, build_ms, validate_ms, root_ms, finalize_ms, remove_ms]
}

fn measure_blocks(nodes: &mut [TestNode; 2], wallet_count: u64, count: usize, costs: [f64; 3]) {
    let mut rng = ChaCha8Rng::seed_from_u64(count as u64);
    let skews = [0.8, 1.1].map(|exponent| Zipf::new(wallet_count as f64, exponent).unwrap());
    let (mut samples, mut changed_leaves) = (Vec::new(), BTreeSet::new());
    for _ in 0..BLOCKS_PER_SIZE {
        changed_leaves.clear();
        let expiry_slot = nodes[0].ledger.get_finalized_header().slot.0 as u32 + 15;
        let payments = Vec::from_iter((0..count).map(|_| {
            // The prime scatters the busy wallets over the pages.
            let wallets = skews.map(|skew| rng.sample(skew) as u64 * 1_000_003 % wallet_count);
            changed_leaves.extend(wallets.map(|wallet| wallet / 64));
            Payment { expiry_slot, ..create_payment(wallets[0], wallets[1], 1, rng.random()) }
        }));
        samples.push(run_block(nodes, &payments));
    }
    println!("\n{count:>7} payments   median ms    worst ms  roofline ms");
    for (index, (name, work)) in STAGES.into_iter().enumerate() {
        let mut roofline_ns = count as f64 * (0..3).map(|at| work[at] * costs[at]).sum::<f64>();
        if name == "state root" {
            roofline_ns += changed_leaves.len() as f64 * (9.0 * costs[0] + 512.0 * costs[2]);
        }
        samples.sort_by(|left, right| left[index].total_cmp(&right[index]));
        let [median_ms, worst_ms] =
            [samples.len() / 2, samples.len() - 1].map(|at| samples[at][index]);
        println!("{name:<17} {median_ms:>10.1} {worst_ms:>11.1} {:>12.1}", roofline_ns / 1e6);
    }
}

fn measure_snapshot(node: &TestNode) {
    let snapshot = node.ledger.take_snapshot();
    let (chunks, encode_ms) =
        measure_ms(|| Vec::from_iter((0..).map_while(|index| snapshot.encode_chunk(index))));
    let (_, load_ms) = measure_ms(|| {
        let state_root = snapshot.compute_state_root();
        let loader = SnapshotLoader::new(state_root, &chunks[0], [1; 32]).unwrap();
        (0..).zip(&chunks).for_each(|(index, chunk)| loader.add_chunk(index, chunk).unwrap());
        loader.finish().unwrap()
    });
    let size_mib = chunks.iter().map(Vec::len).sum::<usize>() >> 20;
    println!(
        "\nsnapshot of {size_mib} MiB: encoded in {encode_ms:.0} ms, loaded in {load_ms:.0} ms"
    );
}

fn measure_signatures() {
    let chain_id = Hash::default();
    let payments = Vec::from_iter((0..8_192).map(|wallet| {
        let key = WalletKey::derive_devnet(wallet);
        key.sign_payment(&chain_id, derive_key(wallet), 1, 1, Reference::default())
    }));
    for batch_size in [1, 8, 64, 1_024] {
        let results =
            payments.chunks(batch_size).flat_map(|batch| verify_payments(&chain_id, batch));
        let (valid_count, time_ms) = measure_ms(|| results.filter(|is_valid| *is_valid).count());
        assert_eq!(valid_count, payments.len());
        let time_us = time_ms * 1e3 / valid_count as f64;
        println!("signature in a batch of {batch_size}: {time_us:.1} us (not in the stages below)");
    }
}

fn main() {
    let wallet_count = std::env::args().find_map(|text| text.parse().ok()).unwrap_or(2_000_000);
    let costs @ [hash_ns, read_ns, copy_ns] = measure_unit_costs();
    println!(
        "SHA-256 compression {hash_ns:.1} ns, random read {read_ns:.1} ns, copied byte {copy_ns:.3} ns"
    );
    measure_signatures();
    let chain = TestChain::new(2, wallet_count, 262_144);
    let previous_mib = read_resident_mib();
    let (proposer, load_ms) = measure_ms(|| chain.start_node(0, 0));
    let state_mib = read_resident_mib() - previous_mib;
    println!("genesis of {wallet_count} wallets: {load_ms:.0} ms, {state_mib:.0} MiB");
    let mut nodes = [proposer, chain.start_node(1, 0)];
    for payment_count in [12_000, 36_000, 200_000] {
        measure_blocks(&mut nodes, wallet_count, payment_count, costs);
    }
    measure_snapshot(&nodes[0]);
}
