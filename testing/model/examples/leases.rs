//! Searches for conflicting signatures under L1 to L6, and prints one counterexample for each
//! ablation.
//!
//! `cargo run --release -p slotfin-model --example leases -- [CAMPAIGN_COUNT [SETS...]]`

use std::process::ExitCode;

use rayon::prelude::*;
use slotfin_model::{LeaseRuleAblation, LeaseRuleModel};

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let campaign_count: u64 =
        arguments.next().map_or(200, |text| text.parse().expect("CAMPAIGN_COUNT is an integer"));
    let mut cases: Vec<_> = arguments.map(|sets| (None, sets, 0)).collect();
    if cases.is_empty() {
        cases.extend(LeaseRuleModel::STANDARD_SETS.map(|sets| (None, sets.to_owned(), 0)));
        let ablations = LeaseRuleAblation::CASES.into_iter();
        cases.extend(
            ablations.map(|(ablation, sets, seed)| (Some(ablation), sets.to_owned(), seed)),
        );
    }
    let unexpected_cases = cases.par_iter().with_max_len(1).filter(|(ablation, sets, seed)| {
        let model = LeaseRuleModel::new(sets, *ablation);
        let result = model.search_conflicts(*seed..seed + campaign_count);
        println!(
            "{sets} {ablation:?}: {} moves, {} classes, {} states with two signing processes: {}",
            result.move_count,
            result.class_count,
            result.shared_signer_state_count,
            result.counterexample.as_deref().unwrap_or("no conflict"),
        );
        result.counterexample.is_some() != ablation.is_some()
    });
    if unexpected_cases.count() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
