//! Explores the handover model at its largest bounds.

use slotfin_model::{HandoverInvariant::*, HandoverModel, check_model};

fn main() {
    for (slot_count, has_byzantine_node, has_rival_blocks) in [(4, true, true), (2, false, true)] {
        for invariant in [NoHalt, NoFork, NoSurroundVote] {
            let model = HandoverModel {
                slot_count,
                has_byzantine_node,
                has_rival_blocks,
                draft: None,
                invariant,
            };
            println!("{model:?}: {:?}", check_model(model.clone()));
        }
    }
}
