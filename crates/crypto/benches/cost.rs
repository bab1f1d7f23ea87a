//! Measures the CPU time of proving jobs against the `reference` model, and of signature checks.
//! Exits with an error if a job deviates from its modelled cost by more than 5%.

#[path = "../tests/support/mod.rs"]
mod support;

use std::{hint::black_box, sync::Arc};

use slotfin_crypto::{
    Prover, StandInProver, ValidatorKeys, WalletKey, get_thread_cpu_time, verify_payments,
};
use slotfin_types::{Hash, JobShape, Piece, ProverProfile, Reference, Verified};
use support::Network;

const TOLERANCE: f64 = 0.05;

fn measure_cpu_ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let started = get_thread_cpu_time();
    let result = black_box(work());
    (result, (get_thread_cpu_time() - started).as_secs_f64() * 1e3)
}

fn measure_job(prover: &StandInProver, inputs: &[Verified<Piece>]) -> (Verified<Piece>, f64) {
    let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
    let modelled_ms = ProverProfile::Reference.estimate_job_ms(shape);
    let (proof, cpu_ms) = measure_cpu_ms(|| prover.prove_votes(inputs, 1.0));
    println!("{shape:?}: {cpu_ms:.1} ms, modelled {modelled_ms:.1} ms");
    assert!((cpu_ms / modelled_ms - 1.0).abs() <= TOLERANCE);
    (proof.expect("the inputs have one vote message"), cpu_ms)
}

fn measure_prover() {
    let network = Network::new(8, 250);
    let keys = Arc::new(ValidatorKeys::new(&network.spec).expect("the keys are valid"));
    let prover = StandInProver::new(keys.clone(), ProverProfile::Reference);
    let votes: Vec<_> = (0..8).map(|node| network.sign_votes(node)).collect();

    let costs_by_votes = [1, 2, 4, 8].map(|count| measure_job(&prover, &votes[..count]).1);
    assert!((costs_by_votes[3] / 2_500.0 - 1.0).abs() <= TOLERANCE);
    let leaves: Vec<_> = votes.chunks(2).map(|inputs| measure_job(&prover, inputs).0).collect();
    let costs_by_children = [1, 2, 3, 4].map(|count| measure_job(&prover, &leaves[..count]).1);
    let mut child = leaves[0].clone();
    let costs_by_depth = [1, 2, 3, 4].map(|_| {
        let (parent, cpu_ms) = measure_job(&prover, std::slice::from_ref(&child));
        child = parent;
        cpu_ms
    });
    for costs in [costs_by_votes, costs_by_children, costs_by_depth] {
        assert!(costs.is_sorted_by(|smaller, larger| smaller < larger));
    }
    for (name, piece) in [("250 raw votes", &votes[0]), ("a leaf of 500 votes", &leaves[0])] {
        let (_, real_ms) = measure_cpu_ms(|| keys.verify_piece((**piece).clone()));
        let (_, total_ms) = measure_cpu_ms(|| prover.verify_piece((**piece).clone()));
        println!("verify {name}: {total_ms:.1} ms, of which BLS {real_ms:.1} ms");
    }
}

fn measure_payments() {
    const PAYMENT_COUNT: u64 = 8_192;
    let chain_id = Hash::default();
    let print_cost = |name: &str, cpu_ms: f64| {
        println!("{name}: {:.1} us per payment", cpu_ms * 1e3 / PAYMENT_COUNT as f64);
    };
    let wallets: Vec<_> = (0..PAYMENT_COUNT).map(WalletKey::derive_devnet).collect();
    let sign_payment = |wallet: &WalletKey| {
        wallet.sign_payment(&chain_id, wallet.get_account(), 1, 1, Reference::default())
    };
    let (payments, cpu_ms) = measure_cpu_ms(|| Vec::from_iter(wallets.iter().map(sign_payment)));
    print_cost("sign", cpu_ms);
    for (batch_size, invalid_count) in [(1, 0), (5, 0), (64, 0), (1_024, 0), (1_024, 1), (64, 64)] {
        let mut payments = payments.clone();
        let costs = payments.chunks_mut(batch_size).map(|batch| {
            batch.iter_mut().take(invalid_count).for_each(|payment| payment.amount += 1);
            measure_cpu_ms(|| verify_payments(&chain_id, batch)).1
        });
        print_cost(
            &format!("verify batches of {batch_size}, {invalid_count} invalid"),
            costs.sum(),
        );
    }
}

fn main() {
    measure_prover();
    measure_payments();
}
