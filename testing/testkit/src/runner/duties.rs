//! Finds the nodes with the next duties, for `proposers:` and `aggregators:` targets.

use std::sync::Arc;

use anyhow::Context as _;
use serde::Deserialize;
use slotfin_aggregation::{AggregationConfig, Planner};
use slotfin_consensus::rank_proposers;
use slotfin_types::{ChainSpec, NodeIndex, Regions, Roster, UnixMs};

use crate::{
    cluster::{EpochPlan, Override},
    conditions::{Conditions, FaultWindow},
    load::{NodeSet, REQUEST_TIMEOUT},
    runtime::read_clock_ms,
    scenario::{Duty, NetworkSettings, Scenario},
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

/// The stake that `spec` gives to each of the scenario's nodes.
pub(super) fn list_target_stakes(scenario: &Scenario, spec: &ChainSpec) -> Vec<u64> {
    let mut stakes = list_node_stakes(spec);
    stakes.resize(scenario.get_total_node_count(), 0);
    stakes
}

fn list_node_stakes(spec: &ChainSpec) -> Vec<u64> {
    spec.membership.iter_nodes().map(|node| spec.membership.get_node_stake(node).0).collect()
}

fn list_next_proposers(spec: &ChainSpec, time_ms: UnixMs) -> Vec<NodeIndex> {
    let slot = spec.clock.get_slot(time_ms);
    let rankings = (1..=PROPOSER_LOOKAHEAD_SLOTS).map(|offset| rank_proposers(spec, slot + offset));
    rankings.filter_map(|ranking| ranking.first().copied()).collect()
}

/// The first proposers of the next slots in order, or the provers of the current tree from its root.
pub(super) async fn list_duty_holders(
    duty: Duty,
    spec: &ChainSpec,
    nodes: &NodeSet,
) -> Vec<NodeIndex> {
    if duty == Duty::Proposer {
        return list_next_proposers(spec, read_clock_ms());
    }
    let mut ready_nodes = nodes.list_ready_nodes().to_vec();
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

/// The roster that a proposer on the side with the most stake would report under `conditions`.
fn predict_roster(spec: &ChainSpec, network: &NetworkSettings, conditions: &Conditions) -> Roster {
    let nodes = || spec.membership.iter_nodes();
    let sides: Vec<_> = nodes().map(|node| conditions.get_side(node)).collect();
    let stakes = list_node_stakes(spec);
    let largest_side = sides.iter().max_by_key(|&side| {
        sides.iter().zip(&stakes).filter(|item| item.0 == side).map(|item| item.1).sum::<u64>()
    });
    let percents = nodes().zip(&sides).map(|(node, side)| {
        let state = conditions.get_node(node);
        let is_live = !state.is_down && !state.is_paused && Some(side) == largest_side;
        if is_live { (state.prover_slowdown * 100.0) as u16 } else { 0 }
    });
    let hop_ms = if network.sites > 1 { (network.site_rtt_ms / 2) as u16 } else { 0 };
    let region_count =
        if network.site_rtt_ms > Regions::MAX_ROUND_TRIP_MS { network.sites } else { 1 };
    let anchors: Vec<_> = nodes().map(|node| NodeIndex(node.0 % region_count as u32)).collect();
    Roster {
        hop_ms,
        job_time_percents: percents.collect(),
        regions: Regions::from_anchors(&anchors),
        verifier_core_count: AggregationConfig::default().verifier_core_count.get() as u8,
        upload_mbit_s: (nodes().map(|node| conditions.get_node(node).get_upload_mbit_s(network)))
            .map(|mbit_s| mbit_s.try_into().unwrap_or(u16::MAX))
            .collect(),
    }
}

fn read_aggregation_config(overrides: &[Override]) -> anyhow::Result<AggregationConfig> {
    let mut config = toml::Value::from(toml::toml! { [protocol.aggregation] });
    overrides.iter().try_for_each(|setting| setting.apply_to(&mut config))?;
    let table = config["protocol"]["aggregation"].clone();
    table.try_into().context("--set has an invalid value for protocol.aggregation")
}

/// The window of each fault in file order, with time 0 at `run_start_ms`.
///
/// It depends on the arguments alone, so separate machines agree without communicating. The
/// aggregators are those of the planner's tree for the faults that started earlier.
pub(super) fn plan_fault_windows(
    scenario: &Scenario,
    spec: &Arc<ChainSpec>,
    overrides: &[Override],
    run_start_ms: UnixMs,
) -> anyhow::Result<Vec<FaultWindow>> {
    let (epochs, config) = (EpochPlan::new(scenario)?, read_aggregation_config(overrides)?);
    let windows = scenario.faults.iter().map(|fault| {
        let span_ms = fault.get_span_ms(scenario);
        let (start_ms, end_ms) = (run_start_ms + span_ms.start, run_start_ms + span_ms.end);
        FaultWindow { start_ms, end_ms, nodes: Vec::new(), kind: fault.kind }
    });
    let mut windows: Vec<_> = windows.collect();
    let mut indexes = Vec::from_iter(0..windows.len());
    indexes.sort_by_key(|&index| windows[index].start_ms);
    for index in indexes {
        let time_ms = windows[index].start_ms;
        let spec = &Arc::new(epochs.build_duty_spec(spec, scenario.get_target_epoch(index)));
        let list_holders = |duty| match duty {
            Duty::Proposer => list_next_proposers(spec, time_ms),
            Duty::Aggregator => {
                let conditions = Conditions::new(&windows, time_ms);
                let roster = predict_roster(spec, &scenario.network, &conditions);
                let mut planner = Planner::new(spec.clone(), config.clone());
                let positions = planner.get_plans(&roster).vote.to_report().positions;
                positions.iter().rev().map(|position| position.node).collect()
            }
        };
        windows[index].nodes =
            scenario.resolve_target(index, &list_target_stakes(scenario, spec), list_holders)?;
    }
    Ok(windows)
}

#[cfg(test)]
mod tests {
    use slotfin_types::Genesis;

    use super::*;
    use crate::fleet::Fleet;

    #[test]
    fn planned_aggregators_exclude_the_nodes_that_an_earlier_fault_removed() {
        for kind in ["kill", "pause", "partition"] {
            let scenario = Scenario::from_toml(&format!(
                "name = 'plan'\nseed = 1\nduration_s = 99\nfault = [
                {{ at_s = 20, duration_s = 5, kind = 'pause', target = 'aggregators:0.13' }},
                {{ at_s = 10, duration_s = 20, kind = '{kind}', target = 'aggregators:0.13' }},
                {{ at_s = 50, duration_s = 5, kind = 'pause', target = 'aggregators:0.13' }}]"
            ))
            .unwrap();
            let genesis = Genesis::without_keys(16, Fleet::new(&scenario.network, 1).validators);
            let spec = Arc::new(ChainSpec::new(genesis).unwrap());
            let windows = plan_fault_windows(&scenario, &spec, &[], 1_000).unwrap();
            let [nested, first, last] = <[_; 3]>::try_from(windows).unwrap();
            assert_eq!((first.start_ms, first.end_ms, first.nodes.len()), (11_000, 31_000, 2));
            assert!(nested.nodes.iter().all(|node| !first.nodes.contains(node)), "{kind}");
            assert_eq!(last.nodes, first.nodes);
        }
    }
}
