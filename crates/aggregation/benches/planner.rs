//! The time that a node needs to plan a slot after a change of the roster.

use std::{hint::black_box, sync::Arc, time::Instant};

use slotfin_aggregation::{AggregationConfig, Planner};
use slotfin_types::{ChainSpec, Genesis, GenesisError, NodeIndex, Roster};

const SAMPLE_COUNT: usize = 9;

fn main() -> Result<(), GenesisError> {
    println!("validators  nodes  stakes  set-up ms  plan ms (median)");
    let sizes = [(4_096, 16), (4_096, 1_000), (65_536, 256), (262_144, 1_000), (1_048_576, 4_096)];
    for (validator_count, node_count) in sizes {
        for (stakes, exponent) in [("equal", 0), ("zipf", 1)] {
            let validators = (0..validator_count).map(|index: u32| {
                (NodeIndex(index % node_count), (1 << 40) / u64::from(index + 1).pow(exponent))
            });
            let spec =
                Arc::new(ChainSpec::new(Genesis::without_keys(node_count as usize, validators))?);
            let start = Instant::now();
            let mut planner = Planner::new(spec, AggregationConfig::default());
            let setup_ms = start.elapsed().as_secs_f64() * 1e3;
            let mut samples: [_; SAMPLE_COUNT] = std::array::from_fn(|dead_index| {
                let mut roster = Roster {
                    hop_ms: 60,
                    job_time_percents: vec![100; node_count as usize],
                    regions: (0..node_count).map(|index| (1 + index % 5) as u8).collect(),
                    verifier_core_count: 2,
                    upload_mbit_s: Vec::new(),
                };
                roster.job_time_percents[dead_index] = 0;
                let start = Instant::now();
                black_box(planner.get_plans(&roster));
                start.elapsed()
            });
            samples.sort();
            let plan_ms = samples[SAMPLE_COUNT / 2].as_secs_f64() * 1e3;
            println!(
                "{validator_count:>10}{node_count:>7}{stakes:>8}{setup_ms:>11.1}{plan_ms:>9.1}"
            );
        }
    }
    Ok(())
}
