//! Names the metrics that are derived from the node's reports at each scrape. Names that start
//! with `lean_` are those of leanMetrics.

use slotfin_aggregation::{AggregationReport, LevelCounts};
use slotfin_replica::{CertificateLevel, PeerReport, SlotRecord};
use slotfin_types::{Slot, Timing, api::StatusResponse};

use crate::{Sample, UpstreamReport, diagnosis::describe_status, state::ApiState};

pub(crate) fn collect_samples(state: &ApiState) -> Vec<Sample> {
    let status = describe_status(state);
    let mut samples = state.backend.collect_samples();
    samples.extend(collect_node_samples(state, &status));
    samples.extend(collect_finality_samples(&status));
    if let Some(upstreams) = state.backend.list_upstreams() {
        samples.extend(upstreams.iter().flat_map(collect_upstream_samples));
        return samples;
    }
    samples.extend(collect_consensus_samples(&status));
    samples.extend(state.backend.get_peer_reports().iter().flat_map(collect_peer_samples));
    let (records, timing) =
        (state.backend.get_slot_records(), state.backend.get_spec().clock.timing);
    samples.extend(collect_slot_samples(records, status.current_slot, timing));
    samples.extend(collect_aggregation_samples(&state.backend.get_aggregation_report()));
    samples
}

fn to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1e3
}

fn collect_node_samples(state: &ApiState, status: &StatusResponse) -> Vec<Sample> {
    let backend = &state.backend;
    let spec = backend.get_sets().get_latest();
    let validators = spec.membership.get_validators(backend.get_node_index());
    let peer_count = backend.get_peer_reports().iter().filter(|peer| peer.is_reachable).count();
    let stream_count = state.limits.count_streams();
    let start_time = to_seconds(state.metrics.start_time_ms);
    let body_bytes = state.limits.get_buffered_body_bytes() as u64;
    let blocker = status.signing_blocker.as_deref();
    let versions = &status.versions;
    vec![
        Sample::new("lean_node_info", "Node information", 1)
            .with_label("name", "slotfin")
            .with_label("version", &versions.program_version),
        Sample::new(
            "slotfin_protocol_version",
            "Version of the current epoch",
            versions.protocol_version.0.into(),
        ),
        Sample::new(
            "slotfin_pending_protocol_version",
            "Version that the pending change activates, or 0",
            versions.pending_protocol_version.unwrap_or_default().0.into(),
        ),
        Sample::new(
            "slotfin_max_protocol_version",
            "Highest supported version",
            versions.max_protocol_version.0.into(),
        ),
        Sample::from_float("lean_node_start_time_seconds", "Start time of the node", start_time),
        Sample::new("lean_validators_count", "Validators on this node", validators.len() as u64),
        Sample::new("lean_connected_peers", "Peers that answer probes", peer_count as u64)
            .with_label("client", "slotfin"),
        Sample::new("slotfin_epoch", "Changes of the validator set", spec.epoch.0.into()),
        Sample::new("slotfin_ready", "1 if sync_state is ready", status.is_ready().into()),
        Sample::new(
            "slotfin_healthy",
            "1 if /health is 200",
            status.check_health(0).is_ok().into(),
        ),
        Sample::new("slotfin_signing_blocked", "1 if signing is blocked", blocker.is_some().into())
            .with_label("reason", blocker.unwrap_or("none")),
        Sample::new(
            "slotfin_equivocations",
            "Held pairs of conflicting signed messages",
            backend.get_equivocations().len() as u64,
        ),
        Sample::new(
            "slotfin_http_connections",
            "Open HTTP connections",
            state.limits.connections.get_connection_count().into(),
        ),
        Sample::new("slotfin_http_event_streams", "Open event streams", stream_count as u64),
        Sample::new(
            "slotfin_http_waits",
            "Requests that wait for payments",
            state.count_waits() as u64,
        ),
        Sample::new(
            "slotfin_http_request_bytes",
            "Memory of open HTTP/2 requests and of awaited ids",
            state.limits.get_request_bytes() as u64,
        ),
        Sample::new("slotfin_http_buffered_body_bytes", "Bytes of batches in progress", body_bytes),
    ]
}

fn collect_finality_samples(status: &StatusResponse) -> Vec<Sample> {
    let StatusResponse { current_slot, head, justified, finalized, .. } = status;
    let lag = head.slot - finalized.slot.0;
    let clock_lag = *current_slot - finalized.checkpoint_slot.0;
    vec![
        Sample::new("lean_current_slot", "Slot on this node's clock", current_slot.0),
        Sample::new("lean_head_slot", "Slot of the head block", head.slot.0),
        Sample::new("lean_latest_justified_slot", "Justified slot", justified.checkpoint_slot.0),
        Sample::new("lean_latest_finalized_slot", "Finalized slot", finalized.checkpoint_slot.0),
        Sample::new("slotfin_finalized_height", "Height of the finalized tip", finalized.height.0),
        Sample::new(
            "slotfin_first_retained_height",
            "Height below which blocks were pruned",
            status.first_retained_height.0,
        ),
        Sample::new("slotfin_finality_lag_slots", "Head slot minus finalized block slot", lag.0),
        Sample::new("slotfin_clock_lag_slots", "Current slot minus finalized slot", clock_lag.0),
        Sample::new("slotfin_stale", "1 if the node is stale", status.is_stale.into()),
    ]
}

fn collect_upstream_samples(upstream: &UpstreamReport) -> [Sample; 2] {
    [
        Sample::new(
            "slotfin_upstream_up",
            "1 if its last poll succeeded",
            upstream.error.is_none().into(),
        ),
        Sample::new(
            "slotfin_upstream_finalized_slot",
            "Claimed finalized slot",
            upstream.claimed_slot.0,
        ),
    ]
    .map(|sample| sample.with_label("upstream", &upstream.url))
}

fn collect_consensus_samples(status: &StatusResponse) -> Vec<Sample> {
    let live_ratio = status.live_stake as f64 / status.total_stake as f64;
    let to_bytes_per_second = |mbit_s: Option<u32>| u64::from(mbit_s.unwrap_or(0)) * 125_000;
    let clock_offset = status.clock_offset_ms as f64 / 1e3;
    vec![
        Sample::from_float("slotfin_live_stake_ratio", "Share of stake that is live", live_ratio),
        Sample::from_float("slotfin_clock_offset_seconds", "Clock minus peer median", clock_offset),
        Sample::new(
            "slotfin_uplink_measured_bytes_per_second",
            "Measured upload rate; 0 if the link has limited nothing",
            to_bytes_per_second(status.uplink.measured_mbit_s),
        ),
        Sample::new(
            "slotfin_uplink_typical_bytes_per_second",
            "Median upload rate by stake; 0 if it limits no plan",
            to_bytes_per_second(status.uplink.typical_mbit_s.map(u32::from)),
        ),
        Sample::new(
            "slotfin_uplink_slow",
            "1 if it is spared merges and relays",
            status.uplink.is_slow.into(),
        ),
        Sample::new(
            "slotfin_shedding_level",
            "0 none, 1 fewer proofs, 2 no confirm round, 3 root only",
            status.uplink.shedding as u64,
        ),
    ]
}

fn collect_peer_samples(peer: &PeerReport) -> [Sample; 6] {
    let round_trip = to_seconds(peer.round_trip_ms);
    let offset = peer.clock_offset_ms as f64 / 1e3;
    let finalized_slot = peer.finalized_round.to_slot();
    [
        Sample::new("slotfin_peer_reachable", "1 if it answers probes", peer.is_reachable.into()),
        Sample::new("slotfin_peer_live", "1 if it does its duties", peer.is_live.into()),
        Sample::new(
            "slotfin_peer_missed_votes_total",
            "Slots without its pre-vote",
            peer.missed_vote_count,
        ),
        Sample::new("slotfin_peer_finalized_slot", "Claimed finalized slot", finalized_slot.0),
        Sample::from_float("slotfin_peer_round_trip_seconds", "Smoothed round trip", round_trip),
        Sample::from_float("slotfin_peer_clock_offset_seconds", "Peer minus local clock", offset),
    ]
    .map(|sample| sample.with_label("peer", &peer.node.0.to_string()))
}

fn collect_slot_samples(
    mut records: Vec<SlotRecord>,
    current_slot: Slot,
    timing: Timing,
) -> Vec<Sample> {
    records.retain(|record| record.slot < current_slot);
    let count_slots = |outcome: &str, has_outcome: &dyn Fn(&SlotRecord) -> bool| {
        let slot_count = records.iter().filter(|record| has_outcome(record)).count() as u64;
        Sample::new("slotfin_recent_slots", "Ended slots among the last 64", slot_count)
            .with_label("outcome", outcome)
    };
    let count_justified =
        |outcome, level| count_slots(outcome, &|slot| slot.justified_on == Some(level));
    let root_deadline_ms = timing.merge_deadline_ms();
    vec![
        count_slots("any", &|_| true),
        count_slots("with_block", &|slot| slot.proposer.is_some()),
        count_justified("justified_on_merged_proofs", CertificateLevel::MergedProofs),
        count_justified("justified_on_leaves", CertificateLevel::Leaves),
        count_justified("justified_on_raw_votes", CertificateLevel::RawVotes),
        count_slots("root_by_deadline", &|slot| {
            slot.root_ms.is_some_and(|time| time <= root_deadline_ms)
        }),
        count_slots("finalized_in_slot", &|slot| {
            slot.finalized_ms.is_some_and(|time| time <= timing.slot_ms())
        }),
    ]
}

fn collect_aggregation_samples(report: &AggregationReport) -> Vec<Sample> {
    let counters = &report.counters;
    let speed_ratio = f64::from(report.job_time_percent) / 100.0;
    let mut samples = vec![
        Sample::new("lean_pq_sig_aggregated_signatures_total", "Proving jobs", counters.job_count),
        Sample::from_float(
            "slotfin_prover_busy_seconds_total",
            "Time that the prover lane ran jobs",
            to_seconds(counters.job_time_ms),
        ),
        Sample::from_float(
            "slotfin_prover_longest_job_seconds",
            "Longest measured proving job",
            to_seconds(counters.longest_job_ms),
        ),
        Sample::from_float("slotfin_prover_job_time_ratio", "Measured over modelled", speed_ratio),
        Sample::new("slotfin_prover_shed_jobs_total", "Jobs not started", counters.shed_job_count),
        Sample::new("slotfin_prover_overrun_jobs_total", "Late jobs", counters.overrun_job_count),
        Sample::new("slotfin_pieces_resent_total", "Aggregator failovers", counters.failover_count),
        Sample::new("slotfin_pieces_verified_total", "Verifications", counters.verification_count),
        Sample::new("slotfin_pieces_pulled_total", "Requests for pieces", counters.pull_count),
        Sample::new("slotfin_pieces_stale_total", "Dropped by age", counters.stale_packet_count),
        Sample::new(
            "slotfin_pieces_refused_total",
            "Dropped as malformed or over quota",
            counters.refused_packet_count,
        ),
    ];
    for (name, help, counts) in [
        ("slotfin_pieces_counted_total", "Counted toward certificates", counters.counted),
        ("slotfin_pieces_fallback_total", "Broadcast at a cut-off", counters.fallback_broadcasts),
        ("slotfin_pieces_unmerged_total", "Forwarded unmerged", counters.forwarded_unmerged),
    ] {
        let LevelCounts { roots, merged_proofs, leaves, raw_votes } = counts;
        let levels =
            [("root", roots), ("merged", merged_proofs), ("leaf", leaves), ("raw", raw_votes)];
        samples.extend(
            levels.map(|(level, count)| Sample::new(name, help, count).with_label("level", level)),
        );
    }
    samples
}
