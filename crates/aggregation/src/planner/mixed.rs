//! Turns a two-level tree into one with mixed jobs: each merger skips its own leaf, and merges its
//! raw votes with the other children's proofs.

use crate::{
    Plan,
    job::JobCost,
    plan::{Route, Source},
};

pub(super) fn absorb_local_leaves(plan: Plan, cost: JobCost) -> Plan {
    let mut mixed =
        Plan { positions: Vec::new(), certificate_positions: Vec::new(), ..plan.clone() };
    let mut change_ms = f64::MIN;
    for (top_index, top) in
        plan.positions.iter().enumerate().filter(|(_, top)| top.parent.is_none())
    {
        let (mut merge, mut children) = (top.clone(), Vec::new());
        merge.inputs.clear();
        for input in &top.inputs {
            let Source::Child(child_index) = input.source else { return plan };
            let child = &plan.positions[child_index];
            if child.node == top.node {
                merge.inputs.extend(child.inputs.iter().cloned());
                merge.shape.children -= 1;
                merge.shape.signers_in_children -= child.shape.raw_votes;
                merge.shape.raw_votes += child.shape.raw_votes;
            } else {
                children.push((mixed.positions.len(), merge.inputs.len()));
                let mut input = input.clone();
                input.source = Source::Child(mixed.positions.len());
                merge.inputs.push(input);
                mixed.positions.push(child.clone());
            }
        }
        if top.shape.depth != 1 || children.is_empty() || !cost.is_within_limit(merge.shape) {
            return plan;
        }
        merge.end_ms = merge.start_ms + cost.estimate_ms(merge.shape);
        let position_index = mixed.positions.len();
        for (child_index, input_index) in children {
            mixed.positions[child_index].parent = Some(Route { position_index, input_index });
        }
        if plan.certificate_positions.contains(&top_index) {
            mixed.certificate_positions.push(position_index);
            change_ms = change_ms.max(merge.end_ms - top.end_ms);
        }
        mixed.positions.push(merge);
    }
    mixed.certificate_ms += change_ms;
    mixed
}
