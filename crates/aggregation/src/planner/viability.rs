//! Refuses a validator set under which a healthy network would not finalize payments.
//!
//! Only a finalized change can replace a set, so such a set would be permanent. The commands and the
//! admission of a pending change apply this check. The validity of a block never depends on it.

use slotfin_types::{
    ChainSpec, Genesis, Membership, NodeIndex, RAW_VOTE_BYTES, Roster, ValidatorSet,
};

use super::{Planner, compute_max_partial_count, latency::LatencyModel};
use crate::{AggregationConfig, Plan, plan::Source};

/// The time that a node needs for the signature of each of its validators.
const SIGNING_MS_PER_VALIDATOR: f64 = 0.1;

/// Why a validator set would not finalize payments.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViabilityError {
    /// A chain parameter is below its minimum.
    #[error("{name} is {value}, expected at least {minimum}; a lower value stops payments")]
    Parameter {
        /// The parameter.
        name: &'static str,
        /// Its value.
        value: u64,
        /// The lowest admitted value.
        minimum: u64,
    },
    /// The vote round ends too late.
    #[error(
        "the set needs {predicted_ms} ms to justify a slot, expected at most {limit_ms} ms; node \
         {node} needs {host_ms} ms to sign and send the votes of its {validator_count} validators; \
         use fewer validators, or spread them over more nodes"
    )]
    TooSlow {
        /// The time of the certificate after the slot's start.
        predicted_ms: u64,
        /// The latest admitted time.
        limit_ms: u64,
        /// The node whose votes are the last to leave.
        node: NodeIndex,
        /// The time that `node` adds.
        host_ms: u64,
        /// The number of validators of `node`.
        validator_count: usize,
    },
    /// The planned number of proofs in a certificate, and the most that fit into a packet.
    #[error("a certificate of the set has {0} proofs, but a packet holds at most {1}")]
    OversizedCertificate(usize, usize),
}

/// Checks `set` for the chain of `genesis`. If it replaces `current`, it may be as far beyond a limit
/// as `current` is, so that a network can always improve its set step by step.
pub fn check_viability(
    genesis: &Genesis,
    current: Option<&ValidatorSet>,
    set: &ValidatorSet,
) -> Result<(), ViabilityError> {
    let current_values = current.map(|set| set.parameters.list_with_minimums(genesis));
    for (index, (name, value, minimum)) in
        set.parameters.list_with_minimums(genesis).into_iter().enumerate()
    {
        // A protocol version can raise a minimum.
        let is_further_below = |(_, current_value, current_minimum): (_, u64, u64)| {
            value < current_value || minimum > current_minimum
        };
        if value < minimum && current_values.is_none_or(|values| is_further_below(values[index])) {
            return Err(ViabilityError::Parameter { name, value, minimum });
        }
    }
    let Err(error) = check_vote_round(genesis, set) else { return Ok(()) };
    match (&error, current.map(|current| check_vote_round(genesis, current))) {
        (
            ViabilityError::TooSlow { predicted_ms, .. },
            Some(Err(ViabilityError::TooSlow { predicted_ms: current_ms, .. })),
        ) if *predicted_ms <= current_ms => Ok(()),
        (
            ViabilityError::OversizedCertificate(count, _),
            Some(Err(ViabilityError::OversizedCertificate(current_count, _))),
        ) if *count <= current_count => Ok(()),
        _ => Err(error),
    }
}

/// Plans the vote round of `set` with the default settings, for live nodes in one data centre.
fn check_vote_round(genesis: &Genesis, set: &ValidatorSet) -> Result<(), ViabilityError> {
    let membership = Membership::new(set);
    let spec =
        ChainSpec::for_planning(genesis.prover_profile, genesis.slot_duration_ms, membership)
            .expect("`genesis` is valid");
    let config = AggregationConfig::default();
    let verifier_core_count = config.verifier_core_count.get() as u8;
    let mut planner = Planner::new(spec.into(), config);
    let job_time_percents = set.nodes.iter().map(|node| 100 * u16::from(node.is_some())).collect();
    let roster = Roster { verifier_core_count, job_time_percents, ..Roster::default() };
    let roster = planner.normalize_roster(&roster);
    let plan = planner.get_plans(&roster).vote;
    let ChainSpec { membership, clock, .. } = &*planner.spec;

    let latency = LatencyModel::new(&planner.spec, &roster);
    let sent_counts = count_sent_votes(&plan, membership.node_count());
    let member_count = set.iter_members().count();
    let predict_host_ms = |node: NodeIndex| {
        let validator_count = membership.get_validators(node).len();
        let upload_ms = if plan.positions.is_empty() {
            // The plan includes the broadcast of a host of the mean size.
            let mean_count = membership.validator_count() / member_count;
            latency
                .predict_broadcast_ms(validator_count.saturating_sub(mean_count) * RAW_VOTE_BYTES)
        } else {
            latency.predict_transfer_ms(sent_counts[node.to_usize()] * RAW_VOTE_BYTES)
        };
        ((SIGNING_MS_PER_VALIDATOR * validator_count as f64 + upload_ms) as u64, node)
    };
    let (host_ms, node) = membership.iter_nodes().map(predict_host_ms).max().unwrap_or_default();
    let predicted_ms = plan.get_signing_delay_ms() + host_ms + plan.certificate_ms as u64;
    let limit_ms = clock.timing.max_justification_offset_ms();
    if predicted_ms > limit_ms {
        let validator_count = membership.get_validators(node).len();
        return Err(ViabilityError::TooSlow {
            predicted_ms,
            limit_ms,
            node,
            host_ms,
            validator_count,
        });
    }
    match (plan.get_partial_count(), compute_max_partial_count(membership.validator_count())) {
        (count, limit) if count > limit => Err(ViabilityError::OversizedCertificate(count, limit)),
        _ => Ok(()),
    }
}

/// For each host, the number of raw votes that it sends to other provers.
fn count_sent_votes(plan: &Plan, node_count: usize) -> Vec<usize> {
    let mut counts = vec![0; node_count];
    for (route, source) in plan.iter_sources() {
        if let Source::Votes { host, ranks, .. } = source
            && *host != plan.positions[route.position_index].node
        {
            counts[host.to_usize()] += ranks.len();
        }
    }
    counts
}
