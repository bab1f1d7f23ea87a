//! L1 to L6 exclude conflicting signatures, and each of their parts is needed for that.

use rayon::prelude::*;
use slotfin_model::{LeaseRuleAblation, LeaseRuleModel};

/// The first 6 seeds find all but three of the ablations' counterexamples.
fn assert_no_conflict(has_handover: bool) {
    let all_sets = LeaseRuleModel::STANDARD_SETS.par_iter();
    all_sets.filter(|sets| sets.contains('/') == has_handover).for_each(|sets| {
        // Sets of 2 or 3 nodes have short campaigns, and survive few kinds of faults.
        let campaign_count = if sets.len() <= "111+1".len() { 24 } else { 6 };
        let result = LeaseRuleModel::new(sets, None).search_conflicts(0..campaign_count);
        assert_eq!(result.counterexample, None, "{sets}");
        assert!(result.shared_signer_state_count > 0, "{sets}: no node signed in two processes");
    });
}

#[test]
fn two_processes_of_a_node_sign_nothing_that_conflicts() {
    assert_no_conflict(false);
}

#[test]
fn two_processes_of_a_node_sign_nothing_that_conflicts_across_a_handover() {
    assert_no_conflict(true);
}

#[test]
fn each_ablation_has_a_counterexample() {
    LeaseRuleAblation::CASES.into_par_iter().for_each(|(ablation, sets, seed)| {
        let result = LeaseRuleModel::new(sets, Some(ablation)).search_conflicts(seed..seed + 400);
        assert!(result.counterexample.is_some(), "{ablation:?}");
    });
}
