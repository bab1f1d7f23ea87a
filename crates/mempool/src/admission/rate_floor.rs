//! The rate that all origins together admit however late some members confirm.

use slotfin_types::{ChainSpec, NodeIndex, Stake};

use crate::memory::Owner;

/// The lowest floor is this fraction of a default block in a second: 9,709 payments.
const MIN_RATE_DIVISOR: f64 = 27.0;
/// The floor is the rate of full blocks, halved for each such fraction of stake that is late.
const HALVING_STAKE_DIVISOR: f64 = 32.0;
/// The time constant of a [`RateEstimate`].
const AVERAGING_MS: f64 = 2_000.0;
/// An origin may use its rate of this time at once, and owes that of at most the second time.
const MAX_BURST_MS: f64 = 500.0;
const MAX_DEBT_MS: f64 = 4_000.0;

/// An exponentially weighted moving average.
#[derive(Clone, Copy, Default)]
pub(super) struct RateEstimate {
    per_ms: f64,
    update_ms: u64,
}

impl RateEstimate {
    pub fn get_per_ms(&self, uptime_ms: u64) -> f64 {
        self.per_ms * (-(uptime_ms.saturating_sub(self.update_ms) as f64) / AVERAGING_MS).exp()
    }

    pub fn add_count(&mut self, uptime_ms: u64, count: usize) {
        let per_ms = self.get_per_ms(uptime_ms) + count as f64 / AVERAGING_MS;
        *self = Self { per_ms, update_ms: uptime_ms };
    }
}

/// A token bucket for this node's part of the floor.
pub(super) struct RateFloor {
    node: NodeIndex,
    min_per_ms: f64,
    /// The payments of the other members' batches, by node index.
    origin_rates: Vec<RateEstimate>,
    own_per_ms: f64,
    token_count: f64,
    update_ms: u64,
}

impl RateFloor {
    pub fn new(node: NodeIndex, default_block_size: usize) -> Self {
        let min_per_ms = default_block_size as f64 / MIN_RATE_DIVISOR / 1e3;
        Self {
            node,
            min_per_ms,
            origin_rates: Vec::new(),
            own_per_ms: min_per_ms,
            token_count: 0.0,
            update_ms: 0,
        }
    }

    pub fn set_node_count(&mut self, node_count: usize) {
        self.origin_rates.resize(node_count, RateEstimate::default());
    }

    pub fn record_peer_batch(&mut self, uptime_ms: u64, origin: NodeIndex, payment_count: usize) {
        if let Some(rate) =
            self.origin_rates.get_mut(origin.to_usize()).filter(|_| origin != self.node)
        {
            rate.add_count(uptime_ms, payment_count);
        }
    }

    fn count_tokens(&self, uptime_ms: u64) -> f64 {
        let added_count = uptime_ms.saturating_sub(self.update_ms) as f64 * self.own_per_ms;
        (self.token_count + added_count).min(MAX_BURST_MS * self.own_per_ms)
    }

    pub fn get_capacity(&self, uptime_ms: u64) -> usize {
        self.count_tokens(uptime_ms).ceil() as usize
    }

    pub fn charge_payments(&mut self, payment_count: usize) {
        self.token_count =
            (self.token_count - payment_count as f64).max(-MAX_DEBT_MS * self.own_per_ms);
    }

    /// Gives this node what the other origins leave of the floor, and at least its share by stake.
    /// Faulty origins may flood, so only the use that is certainly honest counts toward the lowest floor.
    pub fn update_rate(&mut self, spec: &ChainSpec, uptime_ms: u64, late_stake: Stake) {
        (self.token_count, self.update_ms) = (self.count_tokens(uptime_ms), uptime_ms);
        if late_stake == Stake(0) {
            return;
        }
        let membership = &spec.membership;
        let origins = membership.iter_nodes().zip(&self.origin_rates).map(|(origin, rate)| {
            (rate.get_per_ms(uptime_ms), Owner::Node(origin).get_stake_share(membership))
        });
        let origins = Vec::from_iter(origins);
        let total_per_ms: f64 = origins.iter().map(|(per_ms, _)| per_ms).sum();
        let honest_per_ms = total_per_ms - compute_max_faulty_rate(origins);
        let halving_count =
            HALVING_STAKE_DIVISOR * late_stake.0 as f64 / membership.total_stake().0 as f64;
        let block_per_ms =
            f64::from(spec.set.parameters.max_block_payments) / spec.clock.timing.slot_ms() as f64;
        let floor_per_ms = (block_per_ms / halving_count.exp2()).max(self.min_per_ms);
        self.own_per_ms = (floor_per_ms - total_per_ms)
            .max(self.min_per_ms - honest_per_ms)
            .max(floor_per_ms * Owner::Node(self.node).get_share(membership));
    }
}

/// An upper bound on the rate of any `origins` with up to a third of stake. Each has its rate and
/// its fraction of stake.
fn compute_max_faulty_rate(mut origins: Vec<(f64, f64)>) -> f64 {
    let mut free_share = 1.0 / 3.0;
    origins.retain(|(rate, share)| *rate > 0.0 && *share <= free_share);
    origins.sort_by(|left, right| (left.1 / left.0).total_cmp(&(right.1 / right.0)));
    let rates = origins.into_iter().map(|(rate, share)| {
        let fraction = if share <= free_share { 1.0 } else { free_share / share };
        free_share = (free_share - share).max(0.0);
        fraction * rate
    });
    rates.sum()
}
