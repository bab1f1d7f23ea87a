//! The paths of large networks, on fewer nodes.

use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};

use rayon::prelude::*;
use slotfin_simulator::{Options, Overrides, draw_scenario, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

use crate::harness::*;

/// 40 nodes stand for 200.
#[test]
fn finality_continues_beside_collectors_that_drop_delay_split_and_flood() {
    let overrides = Overrides { nodes: Some(40), validators: Some(400), ..Overrides::default() };
    let scenario =
        overrides.apply_to_scenario(read_scenario("fleet/faulty-collectors-200")).unwrap();
    check_seeds(
        &scenario,
        &Options { node_weight: NonZeroU16::new(5).unwrap(), ..create_options() },
        2,
    );
}

/// If voters pass over a block that lacks a few batches, the backups' proposals can suppress reports,
/// so that the next proposer omits more. The limits apply to the sum of the seeds.
#[test]
fn lost_batches_start_no_loop_of_omissions_and_backup_proposals() {
    const SEED_COUNT: u64 = 3;
    let scenario = read_scenario("fleet/faulty-relays-forced-size");
    let options = Options {
        payment_scale: Some(NonZeroU32::MIN),
        core_count: NonZeroUsize::new(2).unwrap(),
        ..Options::default()
    };
    let measure_seed = |seed| {
        let report = simulate_scenario(&Scenario { seed, ..scenario.clone() }, &options).unwrap();
        assert!(report.summary.passed, "{report}");
        let counts = report.slot_usage.iter().map(|usage| usage.proposal_count.saturating_sub(1));
        (counts.sum::<usize>() as u64, report.summary.finality_latency_ms.p99.unwrap())
    };
    let (backup_counts, p99s_ms): (Vec<_>, Vec<_>) =
        (1..=SEED_COUNT).into_par_iter().map(measure_seed).unzip();
    let message = format!("backup proposals {backup_counts:?}, p99 {p99s_ms:?} ms");
    assert!(backup_counts.iter().sum::<u64>() <= 6 * SEED_COUNT, "{message}");
    assert!(p99s_ms.iter().sum::<u64>() <= 4_600 * SEED_COUNT, "{message}");
}

#[test]
fn random_scenarios_keep_every_promise_on_the_paths_of_each_size() {
    (0..12).into_par_iter().for_each(|seed| {
        let forced_size = Some([24, 40, 70, 140][seed as usize % 4]);
        let overrides = Overrides { nodes: Some(7), forced_size, ..Overrides::default() };
        check_seed(&draw_scenario(seed, &overrides).unwrap(), &Options::default(), seed);
    });
}
