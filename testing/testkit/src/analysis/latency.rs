//! Counts the payments and measures their finality latency.
//!
//! Each payment has one merchant, who asks one healthy node other than the entry node. The id
//! selects that node, so the measure is that of a typical node and not of the fastest.
//! With wallets, the recorded wait of a real merchant replaces that.

use std::collections::BTreeMap;

use serde::Serialize;
use slotfin_types::{Height, NodeIndex, Slot, UnixMs};

use super::{History, censorship::DelayCounter, clients::MerchantTimes};
use crate::{
    check::{Inclusion, Liveness, PaymentResult},
    history::{BlockSample, PaymentKind, PaymentState, Submission, SubmissionOutcome},
    records::RunDescription,
    report::{Histogram, HonestEntryMeasures, Latencies, PaymentCounts, Percentiles},
    timeline::Timeline,
};

/// The run is divided into at most this many periods of whole slots.
const MAX_PERIODS: u64 = 300;
/// A fault can delay the payments that were scheduled up to this many slots before it.
const PRE_FAULT_MARGIN_SLOTS: u64 = 2;

/// What the clients saw, besides the latencies that simulated runs report too.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct ClientMeasures {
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

/// The payments of one period.
#[derive(Clone, Debug, Default)]
pub(super) struct Period {
    /// The period's middle, after time 0.
    pub(super) time_s: f64,
    pub(super) offered_tps: f64,
    /// By the time at which the merchant saw the block.
    pub(super) finalized_tps: f64,
    pub(super) failed_attempts_per_s: f64,
    /// Of the payments that were scheduled in the period.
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

/// The payment measures that real and simulated runs share.
#[derive(Clone, Copy, Debug)]
pub struct PaymentSummary {
    /// What became of the payments.
    pub counts: PaymentCounts,
    /// The headline latency.
    pub finality: Percentiles,
    /// The other latencies.
    pub latencies: Latencies,
}

pub(super) struct PaymentMeasures {
    pub(super) summary: PaymentSummary,
    /// By the quarter of the load in which the payments were scheduled.
    pub(super) quarter_finality: [Percentiles; 4],
    pub(super) clients: ClientMeasures,
    pub(super) periods: Vec<Period>,
}

/// The time at which each honest node first reported one block.
#[derive(Default)]
struct BlockReports {
    slot: Slot,
    times: BTreeMap<NodeIndex, UnixMs>,
    /// The nodes whose lag was checked from the block's first report until their own.
    healthy_nodes: Vec<NodeIndex>,
}

fn index_reports(
    blocks: &[BlockSample],
    timeline: &Timeline,
    liveness: &Liveness,
) -> BTreeMap<Height, BlockReports> {
    let mut index = BTreeMap::<_, BlockReports>::new();
    for block in blocks.iter().filter(|block| timeline.is_honest(block.node)) {
        let BlockReports { slot, times, .. } = index.entry(block.height).or_default();
        *slot = block.slot;
        let time_ms = times.entry(block.node).or_insert(block.time_ms);
        *time_ms = block.time_ms.min(*time_ms);
    }
    for BlockReports { times, healthy_nodes, .. } in index.values_mut() {
        let first_ms = times.values().copied().min().unwrap_or_default();
        let is_healthy =
            |node: &NodeIndex| liveness.is_checked_between(*node, first_ms, times[node]);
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
        // The checks cover these, but the figures are those of plain payments.
        PaymentKind::Contended => true,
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

fn add_overdue_counts(counts: PaymentCounts, inclusion: &Inclusion) -> PaymentCounts {
    let other_expired = counts.expired.saturating_sub(inclusion.overdue_expired_count);
    PaymentCounts { overdue: inclusion.overdue_count, other_expired, ..counts }
}

/// A payment that is not deliberately invalid.
struct MeasuredPayment<'a> {
    result: &'a PaymentResult,
    is_acknowledged: bool,
    block_slot: Option<Slot>,
    /// When its merchant saw its block.
    finalized_ms: Option<UnixMs>,
    latency_ms: Option<u64>,
    /// False if it was refused above the capacity, which excludes it from the latency.
    has_latency: bool,
}

fn iter_measured_payments<'a>(
    run: &'a RunDescription,
    reports: &'a BTreeMap<Height, BlockReports>,
    results: &'a [PaymentResult],
    merchant_times: Option<&'a MerchantTimes>,
) -> impl Iterator<Item = MeasuredPayment<'a>> {
    results.iter().filter(|result| !is_invalid(result)).map(move |result| {
        let Submission { outcome, scheduled_ms, .. } = result.submission;
        let is_acknowledged = outcome == SubmissionOutcome::Acknowledged;
        let block = reports.get(&result.height).filter(|_| result.height > Height(0));
        let finalized_ms = block.and_then(|block| match merchant_times {
            Some(times) => times.get(&result.submission.id).copied(),
            None => block.find_merchant_time(result),
        });
        MeasuredPayment {
            result,
            is_acknowledged,
            block_slot: block.map(|block| block.slot),
            finalized_ms,
            latency_ms: finalized_ms.map(|time_ms| time_ms.saturating_sub(scheduled_ms)),
            has_latency: is_acknowledged
                || finalized_ms.is_some()
                || !run.is_above_capacity(scheduled_ms),
        }
    })
}

/// The payment counts and the latencies of a run in which nodes reported `blocks`.
pub fn summarize_payments(
    run: &RunDescription,
    timeline: &Timeline,
    blocks: &[BlockSample],
    results: &[PaymentResult],
    inclusion: &Inclusion,
    liveness: &Liveness,
) -> PaymentSummary {
    let reports = index_reports(blocks, timeline, liveness);
    summarize_measures(
        iter_measured_payments(run, &reports, results, None),
        run,
        timeline,
        inclusion,
    )
}

fn summarize_measures<'a>(
    payments: impl Iterator<Item = MeasuredPayment<'a>>,
    run: &RunDescription,
    timeline: &Timeline,
    inclusion: &Inclusion,
) -> PaymentSummary {
    let first_fault_ms = timeline.windows.iter().map(|window| window.start_ms).min().unwrap_or(0);
    let pre_fault_end_ms =
        first_fault_ms.saturating_sub(PRE_FAULT_MARGIN_SLOTS * timeline.get_slot_ms());
    let [mut finality, mut honest_finality, mut pre_fault] = <[Histogram; 3]>::default();
    let [mut admitted, mut acknowledgements, mut after_acknowledgement] =
        <[Histogram; 3]>::default();
    let [mut counts, mut honest_counts] = [PaymentCounts::default(); 2];
    let mut delay_counter = DelayCounter::new(run.chain_id, timeline);
    for payment in payments {
        let MeasuredPayment { result, is_acknowledged, latency_ms, has_latency, .. } = payment;
        let honest_acknowledgement = result.find_honest_acknowledgement(timeline);
        let has_honest_entry = !is_acknowledged || honest_acknowledgement.is_some();
        if let Some((_, acknowledged_ms)) = honest_acknowledgement {
            delay_counter.add_payment(acknowledged_ms, payment.block_slot);
        }
        count_payment(&mut counts, result.state, is_acknowledged);
        if has_honest_entry {
            count_payment(&mut honest_counts, result.state, is_acknowledged);
        }
        if is_acknowledged {
            let delay_ms = result.submission.answer_delay_ms.into();
            admitted.add_values(latency_ms, 1);
            acknowledgements.add_values(Some(delay_ms), 1);
            after_acknowledgement
                .add_values(latency_ms.map(|total_ms| total_ms.saturating_sub(delay_ms)), 1);
        }
        if has_latency {
            finality.add_values(latency_ms, 1);
            honest_finality.add_values(latency_ms, has_honest_entry.into());
            pre_fault
                .add_values(latency_ms, (result.submission.scheduled_ms < pre_fault_end_ms).into());
        }
    }
    let has_byzantine_node = timeline.iter_nodes().any(|node| !timeline.is_honest(node));
    PaymentSummary {
        counts: add_overdue_counts(counts, inclusion),
        finality: finality.compute_percentiles(),
        latencies: Latencies {
            admitted_latency_ms: admitted.compute_percentiles(),
            acknowledgement_latency_ms: acknowledgements.compute_percentiles(),
            finality_after_acknowledgement_ms: after_acknowledgement.compute_percentiles(),
            pre_fault_latency_ms: (pre_fault.get_count() > 0)
                .then(|| pre_fault.compute_percentiles()),
            honest_entry: has_byzantine_node.then(|| HonestEntryMeasures {
                payments: add_overdue_counts(honest_counts, inclusion),
                finality_latency_ms: honest_finality.compute_percentiles(),
                proposer_delays: delay_counter.delays,
            }),
        },
    }
}

pub(super) fn measure_payments(
    history: &History,
    results: &[PaymentResult],
    inclusion: &Inclusion,
    liveness: &Liveness,
    merchant_times: Option<&MerchantTimes>,
) -> PaymentMeasures {
    let History { run, timeline, observations, .. } = history;
    let reports = index_reports(&observations.blocks, timeline, liveness);
    let iter_payments = || iter_measured_payments(run, &reports, results, merchant_times);
    let summary = summarize_measures(iter_payments(), run, timeline, inclusion);
    let load_ms = run.scenario.get_duration_ms();
    let run_ms = run.end_ms.saturating_sub(run.start_ms).max(load_ms);
    let period_ms = run_ms.div_ceil(MAX_PERIODS).next_multiple_of(timeline.get_slot_ms());
    let get_index = |elapsed_ms: u64| (elapsed_ms.min(run_ms - 1) / period_ms) as usize;
    let mut periods = vec![Period::default(); run_ms.div_ceil(period_ms) as usize];
    let [mut refusals, mut send_delays] = <[Histogram; 2]>::default();
    let mut quarters: [Histogram; 4] = Default::default();
    let mut refused_above_capacity = 0;
    for payment in iter_payments() {
        let Submission { scheduled_ms, send_delay_ms, answer_delay_ms, .. } =
            payment.result.submission;
        send_delays.add_values(Some(send_delay_ms.into()), 1);
        if !payment.is_acknowledged {
            refusals.add_values(Some(answer_delay_ms.into()), 1);
        }
        if let (PaymentState::Finalized, Some(time_ms)) =
            (payment.result.state, payment.finalized_ms)
        {
            periods[get_index(time_ms.saturating_sub(run.start_ms))].finalized_tps += 1.0;
        }
        let elapsed_ms = scheduled_ms.saturating_sub(run.start_ms).min(load_ms - 1);
        let period = &mut periods[get_index(elapsed_ms)];
        period.offered_tps += 1.0;
        if payment.has_latency {
            period.latencies.add_values(payment.latency_ms, 1);
            quarters[(4 * elapsed_ms / load_ms) as usize].add_values(payment.latency_ms, 1);
        } else {
            refused_above_capacity += 1;
        }
    }
    for (second, &count) in &run.failed_attempts_by_second {
        periods[get_index(second.saturating_mul(1_000))].failed_attempts_per_s += count as f64;
    }
    convert_counts_to_rates(&mut periods, period_ms as f64 / 1e3);
    let clients = ClientMeasures {
        refusal_latency_ms: refusals.compute_percentiles(),
        send_delay_ms: send_delays.compute_percentiles(),
        refused_above_capacity,
        invalid_payments: results.len() as u64 - summary.counts.offered,
        cross_check: measure_real_clients(history, &reports),
    };
    let quarter_finality = quarters.each_ref().map(Histogram::compute_percentiles);
    PaymentMeasures { summary, quarter_finality, clients, periods }
}

fn convert_counts_to_rates(periods: &mut [Period], period_s: f64) {
    for (index, period) in periods.iter_mut().enumerate() {
        period.time_s = (index as f64 + 0.5) * period_s;
        period.offered_tps /= period_s;
        period.finalized_tps /= period_s;
        period.failed_attempts_per_s /= period_s;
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
