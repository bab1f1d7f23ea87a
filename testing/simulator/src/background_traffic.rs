//! The batches and batch receipts that sampling leaves out. They cost CPU time, and nothing else.

use slotfin_testkit::scenario::Scenario;
use slotfin_types::Timing;

/// Above twice this many nodes, only a sample of this size sends batch receipts.
const RECEIPT_SAMPLE_SIZE: f64 = 128.0;

/// The packets a second that each node receives, and also sends, from each time of the run on.
pub(crate) struct BackgroundTraffic(Vec<(u64, f64)>);

impl BackgroundTraffic {
    /// The traffic of `scenario` beyond that of one payment in `payment_scale`.
    pub fn new(scenario: &Scenario, timing: Timing, payment_scale: u32) -> Self {
        let steps = scenario.load_steps.iter().map(|step| {
            let [full_rate, sampled_rate] = [step.tps, step.tps.div_ceil(payment_scale)]
                .map(|tps| estimate_pair_rate(scenario, timing, tps.into()));
            ((step.at_s * 1e3) as u64, full_rate - sampled_rate)
        });
        Self(steps.chain([(scenario.get_duration_ms(), 0.0)]).collect())
    }

    pub fn get_pair_rate(&self, elapsed_ms: u64) -> f64 {
        self.0.iter().rfind(|(start_ms, _)| *start_ms <= elapsed_ms).map_or(0.0, |step| step.1)
    }
}

/// An entry node seals a batch in each period in which a payment arrives.
fn estimate_pair_rate(scenario: &Scenario, timing: Timing, tps: f64) -> f64 {
    let node_count = scenario.network.nodes;
    let period_s = timing.batch_period_ms(node_count) as f64 / 1e3;
    let weights = (1..=node_count).map(|rank| (rank as f64).powf(-scenario.traffic.entry_skew));
    let payments_per_weight = tps * period_s / weights.clone().sum::<f64>();
    let batch_count: f64 = weights.map(|weight| 1.0 - (-weight * payments_per_weight).exp()).sum();
    let receipt_share = Some(RECEIPT_SAMPLE_SIZE / node_count as f64).filter(|share| *share < 0.5);
    batch_count / period_s * (1.0 + receipt_share.unwrap_or(1.0))
}
