//! Explores R7 with unbounded disk losses at its largest bounds, and the rule of commit eacad40.

use slotfin_model::{DiskFaults::*, *};
use slotfin_types::NodeIndex;

fn main() {
    let [no_liar, with_liar] = [None, Some(NodeIndex(0))].map(|liar| Undetected { liar });
    let one_exchange = Some(RecoveryAblation::OneExchange);
    for (stakes, faults, nonce_count, ablation) in [
        (&[1; 6][..], no_liar, 1, one_exchange),
        (&[1; 7], no_liar, 1, one_exchange),
        (&[1; 7], no_liar, 2, None),
        (&[1; 7], with_liar, 4, None),
        (&[1, 1, 1, 2, 2], no_liar, 3, None),
        (&[1, 1, 1, 1, 2, 2, 3], with_liar, 2, None),
        (&[1, 1, 1, 1, 2, 2, 3], no_liar, 2, None),
        (&[1, 1, 2, 3], Detected, 2, None),
        (&[1; 5], Detected, 2, None),
        (&[1; 7], no_liar, 3, None),
    ] {
        let verdict = check_model(RecoveryModel::new(stakes, faults, nonce_count, ablation));
        let result = if verdict.counterexample.is_some() { "violation" } else { "no violation" };
        println!(
            "stakes {stakes:?}, {faults:?}, {nonce_count} nonces, ablation {ablation:?}: \
             {result} in {} states",
            verdict.state_count
        );
    }
}
