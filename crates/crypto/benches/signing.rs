//! Measures the CPU time of one node's vote signatures against separate `blst` signatures. Exits
//! with an error unless it is less.

#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::black_box;

use blst::min_sig::SecretKey;
use slotfin_crypto::get_thread_cpu_time;
use support::Network;

const VALIDATOR_COUNT: u32 = 256;
const RUN_COUNT: usize = 21;

fn measure_median_cpu_ms<T>(work: impl Fn() -> T) -> f64 {
    let mut durations = [(); RUN_COUNT].map(|()| {
        let started = get_thread_cpu_time();
        black_box(work());
        get_thread_cpu_time() - started
    });
    durations.sort();
    durations[RUN_COUNT / 2].as_secs_f64() * 1e3
}

fn main() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    pool.build_global().expect("the global pool has not started");
    let network = Network::new(1, VALIDATOR_COUNT);
    let key = SecretKey::key_gen(&[1; 32], &[]).expect("the seed has 32 bytes");
    let sign_digest = |_| key.sign(&[2; 32], b"domain", &[]).compress();

    let votes_ms = measure_median_cpu_ms(|| network.sign_votes(0));
    let blst_ms = measure_median_cpu_ms(|| Vec::from_iter((0..VALIDATOR_COUNT).map(sign_digest)));
    println!("sign {VALIDATOR_COUNT} votes: {votes_ms:.1} ms, with blst alone {blst_ms:.1} ms");
    assert!(votes_ms < blst_ms);
}
