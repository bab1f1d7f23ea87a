//! Explores the handover model at its largest bounds.

use slotfin_model::{HandoverInvariant::*, HandoverModel, SetChange::*, check_model};

fn main() {
    for (change, slot_count, has_byzantine_node) in
        [(Growth, 3, false), (Replacement, 4, true), (Replacement, 2, false)]
    {
        // The loss of a whole set's disks may halt the chain.
        for invariant in
            [NoHalt, NoFork, NoSurroundVote].into_iter().skip(usize::from(change == Growth))
        {
            let model = HandoverModel {
                change,
                slot_count,
                has_byzantine_node,
                has_rival_blocks: true,
                draft: None,
                invariant,
            };
            println!("{model:?}: {:?}", check_model(model.clone()));
        }
    }
}
