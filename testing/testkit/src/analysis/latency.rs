//! Counts the payments and measures their finality latency.
//!
//! Each payment has one merchant, who asks one healthy node other than the entry node. The id
//! selects that node, so the measure is that of a typical node and not of the fastest.

use std::collections::BTreeMap;

use serde::Serialize;
use slotfin_types::{Height, NodeIndex, SLOT_MS, UnixMs};

use super::History;
use crate::{
    check::PaymentResult,
    history::{BlockSample, PaymentKind, PaymentState, Submission, SubmissionOutcome},
    records::RunDescription,
    report::{Histogram, PaymentCounts, Percentiles},
    timeline::Timeline,
};

/// The load is divided into at most this many periods of whole slots.
const MAX_PERIODS: u64 = 300;

/// What the clients saw, besides the headline latency.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct ClientMeasures {
    admitted_latency_ms: Percentiles,
    acknowledgement_latency_ms: Percentiles,
    refusal_latency_ms: Percentiles,
    pub(super) send_delay_ms: Percentiles,
    refused_above_capacity: u64,
    invalid_payments: u64,
    cross_check: CrossCheck,
}

/// Real merchant clients. A delay is relative to the same node's stream without payments.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct CrossCheck {
    long_poll_count: usize,
    long_poll_latency_ms: Percentiles,
    long_poll_delay_ms: Percentiles,
    filtered_event_count: usize,
    filtered_event_delay_ms: Percentiles,
}

/// The payments that were scheduled in one period.
#[derive(Clone, Debug, Default)]
pub(super) struct Period {
    /// The period's middle, after time 0.
    pub(super) time_s: f64,
    pub(super) offered_tps: f64,
    pub(super) finalized_tps: f64,
    pub(super) latencies: Histogram,
}

impl Period {
    /// The time and one percentile, which may be infinite, of each period that has payments.
    pub(super) fn iter_latency_points(
        periods: &[Self],
        get_value: fn(Percentiles) -> Option<u64>,
    ) -> impl Iterator<Item = (f64, f64)> {
        periods.iter().filter(|period| period.latencies.get_count() > 0).map(move |period| {
            let latency_ms = get_value(period.latencies.compute_percentiles());
            (period.time_s, latency_ms.map_or(f64::INFINITY, |latency_ms| latency_ms as f64))
        })
    }
}

pub(super) struct PaymentMeasures {
    pub(super) counts: PaymentCounts,
    pub(super) finality: Percentiles,
    /// By the quarter of the load in which the payments were scheduled.
    pub(super) quarter_finality: [Percentiles; 4],
    pub(super) clients: ClientMeasures,
    pub(super) periods: Vec<Period>,
}

/// The time at which each honest node first reported one block.
#[derive(Default)]
struct BlockReports {
    times: BTreeMap<NodeIndex, UnixMs>,
    /// The nodes that were healthy from the block's first report until their own.
    healthy_nodes: Vec<NodeIndex>,
}

fn index_reports(blocks: &[BlockSample], timeline: &Timeline) -> BTreeMap<Height, BlockReports> {
    let mut index = BTreeMap::<_, BlockReports>::new();
    for block in blocks.iter().filter(|block| timeline.is_honest(block.node)) {
        let times = &mut index.entry(block.height).or_default().times;
        let time_ms = times.entry(block.node).or_insert(block.time_ms);
        *time_ms = block.time_ms.min(*time_ms);
    }
    for BlockReports { times, healthy_nodes } in index.values_mut() {
        let first_ms = times.values().copied().min().unwrap_or_default();
        let is_healthy =
            |node: &NodeIndex| timeline.is_checked_between(*node, first_ms, times[node]);
        *healthy_nodes = times.keys().copied().filter(is_healthy).collect();
    }
    index
}

impl BlockReports {
    /// When the merchant of `result` saw the block. If no other node was healthy, as just after a
    /// window without a quorum, the first other node counts; if none exists, the last entry node.
    fn find_merchant_time(&self, result: &PaymentResult) -> Option<UnixMs> {
        let Submission { id, entry_node, .. } = result.submission;
        let is_other =
            |node: &&NodeIndex| **node != entry_node && Some(**node) != result.second_entry_node;
        let mut candidates = self.healthy_nodes.iter().filter(is_other);
        let draw = usize::from(u16::from_le_bytes([id.0[30], id.0[31]]));
        match draw.checked_rem(candidates.clone().count()) {
            Some(index) => candidates.nth(index).map(|node| self.times[node]),
            None => {
                let other_times = self.times.keys().filter(is_other).map(|node| self.times[node]);
                other_times.min().or(self.times.values().copied().max())
            }
        }
    }
}

/// The second half of a double spend is unfunded once a node has seen the first.
fn is_invalid(PaymentResult { submission, height, .. }: &PaymentResult) -> bool {
    match submission.kind {
        PaymentKind::Valid => false,
        PaymentKind::DoubleSpend => submission.outcome == SubmissionOutcome::Rejected,
        // Its unanswered attempt may have taken effect.
        PaymentKind::RejectedDoubleSpend => *height == Height(0),
        PaymentKind::BadSignature | PaymentKind::Unfunded | PaymentKind::Expired => true,
    }
}

fn count_payment(counts: &mut PaymentCounts, state: PaymentState, is_acknowledged: bool) {
    counts.offered += 1;
    counts.acknowledged += u64::from(is_acknowledged);
    counts.refused += u64::from(!is_acknowledged);
    match state {
        PaymentState::Finalized => counts.finalized += 1,
        PaymentState::Declined => counts.declined += 1,
        PaymentState::Expired => counts.expired += u64::from(is_acknowledged),
        PaymentState::Undecided => counts.unresolved += u64::from(is_acknowledged),
    }
}

/// The payment counts and the finality latency of a run in which nodes reported `blocks`.
pub fn measure_finality(
    run: &RunDescription,
    timeline: &Timeline,
    blocks: &[BlockSample],
    results: &[PaymentResult],
) -> (PaymentCounts, Percentiles) {
    let measures = measure_results(run, &index_reports(blocks, timeline), results);
    (measures.counts, measures.finality)
}

pub(super) fn measure_payments(history: &History, results: &[PaymentResult]) -> PaymentMeasures {
    let reports = index_reports(&history.observations.blocks, &history.timeline);
    let mut measures = measure_results(&history.run, &reports, results);
    measures.clients.cross_check = measure_real_clients(history, &reports);
    measures
}

fn measure_results(
    run: &RunDescription,
    reports: &BTreeMap<Height, BlockReports>,
    results: &[PaymentResult],
) -> PaymentMeasures {
    let duration_ms = run.scenario.get_duration_ms();
    let period_ms = duration_ms.div_ceil(MAX_PERIODS).next_multiple_of(SLOT_MS);
    let mut periods = vec![Period::default(); duration_ms.div_ceil(period_ms) as usize];
    let [mut finality, mut admitted, mut acknowledgements, mut refusals, mut send_delays] =
        std::array::from_fn(|_| Histogram::default());
    let mut quarters: [Histogram; 4] = Default::default();
    let mut counts = PaymentCounts::default();
    for result in results.iter().filter(|result| !is_invalid(result)) {
        let Submission { outcome, scheduled_ms, send_delay_ms, answer_delay_ms, .. } =
            result.submission;
        let is_acknowledged = outcome == SubmissionOutcome::Acknowledged;
        let block = reports.get(&result.height).filter(|_| result.height > Height(0));
        let report_ms = block.and_then(|block| block.find_merchant_time(result));
        let latency_ms = report_ms.map(|time_ms| time_ms.saturating_sub(scheduled_ms));
        count_payment(&mut counts, result.state, is_acknowledged);
        send_delays.add_values(Some(send_delay_ms.into()), 1);
        if is_acknowledged {
            admitted.add_values(latency_ms, 1);
            acknowledgements.add_values(Some(answer_delay_ms.into()), 1);
        } else {
            refusals.add_values(Some(answer_delay_ms.into()), 1);
        }
        let elapsed_ms = scheduled_ms.saturating_sub(run.start_ms).min(duration_ms - 1);
        let period = &mut periods[(elapsed_ms / period_ms) as usize];
        period.offered_tps += 1.0;
        period.finalized_tps += f64::from(result.state == PaymentState::Finalized);
        if is_acknowledged || latency_ms.is_some() || !run.is_above_capacity(scheduled_ms) {
            finality.add_values(latency_ms, 1);
            period.latencies.add_values(latency_ms, 1);
            quarters[(4 * elapsed_ms / duration_ms) as usize].add_values(latency_ms, 1);
        }
    }
    convert_counts_to_rates(&mut periods, period_ms, duration_ms);
    let clients = ClientMeasures {
        admitted_latency_ms: admitted.compute_percentiles(),
        acknowledgement_latency_ms: acknowledgements.compute_percentiles(),
        refusal_latency_ms: refusals.compute_percentiles(),
        send_delay_ms: send_delays.compute_percentiles(),
        refused_above_capacity: counts.offered - finality.get_count(),
        invalid_payments: results.len() as u64 - counts.offered,
        cross_check: CrossCheck::default(),
    };
    let quarter_finality = quarters.each_ref().map(Histogram::compute_percentiles);
    let finality = finality.compute_percentiles();
    PaymentMeasures { counts, finality, quarter_finality, clients, periods }
}

fn convert_counts_to_rates(periods: &mut [Period], period_ms: u64, duration_ms: u64) {
    for (period, start_ms) in periods.iter_mut().zip((0..).step_by(period_ms as usize)) {
        let length_s = period_ms.min(duration_ms - start_ms) as f64 / 1e3;
        period.time_s = start_ms as f64 / 1e3 + length_s / 2.0;
        period.offered_tps /= length_s;
        period.finalized_tps /= length_s;
    }
}

fn measure_real_clients(history: &History, reports: &BTreeMap<Height, BlockReports>) -> CrossCheck {
    fn summarize_values(values: impl Iterator<Item = u64>) -> Percentiles {
        values.map(Some).collect::<Histogram>().compute_percentiles()
    }
    let compute_delay = |node, height, time_ms: UnixMs| {
        Some(time_ms.saturating_sub(*reports.get(&height)?.times.get(&node)?))
    };
    let polls = history.observations.long_polls.iter();
    let events = history.observations.filtered_events.iter().map(|event| event.block);
    CrossCheck {
        long_poll_count: polls.len(),
        long_poll_latency_ms: summarize_values(
            polls.clone().map(|poll| poll.time_ms.saturating_sub(poll.scheduled_ms)),
        ),
        long_poll_delay_ms: summarize_values(
            polls.filter_map(|poll| compute_delay(poll.node, poll.height, poll.time_ms)),
        ),
        filtered_event_count: events.len(),
        filtered_event_delay_ms: summarize_values(
            events.filter_map(|block| compute_delay(block.node, block.height, block.time_ms)),
        ),
    }
}
