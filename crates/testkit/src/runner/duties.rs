//! Finds the nodes with the next duties, for `proposers:` and `aggregators:` targets.

use serde::Deserialize;
use slotfin_consensus::rank_proposers;
use slotfin_types::{ChainSpec, NodeIndex};

use crate::{
    load::{NodeSet, REQUEST_TIMEOUT},
    runtime::read_clock_ms,
    scenario::Duty,
};

const PROPOSER_LOOKAHEAD_SLOTS: u64 = 256;

#[derive(Deserialize)]
struct AggregationResponse {
    vote_plan: Plan,
}

#[derive(Deserialize)]
struct Plan {
    /// Children precede their parents.
    positions: Vec<Position>,
}

#[derive(Deserialize)]
struct Position {
    node: NodeIndex,
}

/// The first proposers of the next slots in order, or the provers of the current tree from its root.
pub(super) async fn list_duty_holders(
    duty: Duty,
    spec: &ChainSpec,
    nodes: &NodeSet,
) -> Vec<NodeIndex> {
    if duty == Duty::Proposer {
        let slot = spec.clock.get_slot(read_clock_ms());
        let rankings =
            (1..=PROPOSER_LOOKAHEAD_SLOTS).map(|offset| rank_proposers(spec, slot + offset));
        return rankings.filter_map(|ranking| ranking.first().copied()).collect();
    }
    let mut ready_nodes = nodes.list_ready_nodes();
    // A node outside the quorum has an outdated tree.
    ready_nodes
        .sort_by_cached_key(|&node| nodes.get_status(node).map(|status| status.finalized.height));
    for node in ready_nodes.into_iter().rev() {
        let response = nodes.get_json(node, "/v1/aggregation", REQUEST_TIMEOUT).await;
        if let Some(AggregationResponse { vote_plan }) = response {
            return vote_plan.positions.iter().rev().map(|position| position.node).collect();
        }
    }
    Vec::new()
}
