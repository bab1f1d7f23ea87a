//! Measures the CPU time of proving jobs against the `reference` model, and of vote verification.
//! Exits with an error if a job deviates from its modelled cost by more than 5%.

#[path = "../tests/support/mod.rs"]
mod support;

use std::{hint::black_box, sync::Arc};

use slotfin_crypto::{EpochKeys, Prover, StandInProver, ValidatorKeys, get_thread_cpu_time};
use slotfin_types::{JobShape, PartialCertificate, ProverProfile, Verified};
use support::Network;

const TOLERANCE: f64 = 0.05;

fn measure_cpu_ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let started = get_thread_cpu_time();
    let result = black_box(work());
    (result, (get_thread_cpu_time() - started).as_secs_f64() * 1e3)
}

fn measure_job(
    prover: &StandInProver,
    inputs: &[Verified<PartialCertificate>],
) -> (Verified<PartialCertificate>, f64) {
    let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
    let modelled_ms = ProverProfile::Reference.estimate_job_ms(shape);
    let (proof, cpu_ms) = measure_cpu_ms(|| prover.prove_votes(inputs, 1.0));
    println!("{shape:?}: {cpu_ms:.1} ms, modelled {modelled_ms:.1} ms");
    assert!((cpu_ms / modelled_ms - 1.0).abs() <= TOLERANCE);
    (proof.expect("the inputs have one vote message"), cpu_ms)
}

fn main() {
    let network = Network::new(8, 250);
    let keys = ValidatorKeys::new(&network.spec).expect("the keys are valid");
    let keys = Arc::new(EpochKeys::new(Arc::new(network.spec.clone()).into(), keys));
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
    for (name, partial) in [("250 raw votes", &votes[0]), ("a leaf of 500 votes", &leaves[0])] {
        let (_, real_ms) = measure_cpu_ms(|| keys.verify_partial((**partial).clone()));
        let (_, total_ms) = measure_cpu_ms(|| prover.verify_partial((**partial).clone()));
        println!("verify {name}: {total_ms:.1} ms, of which BLS {real_ms:.1} ms");
    }
}
