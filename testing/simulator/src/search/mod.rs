//! A seeded search for the fault schedule with the highest lag and p99.
//!
//! Each seed draws a network and then climbs: it mutates the schedule, simulates it, and keeps the
//! mutation unless the score fell. Less than a third of stake is faulty at any moment, so every
//! promise applies throughout.

mod candidate;
mod mutation;
mod selection;

use std::num::NonZeroU32;

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_testkit::{report::Report, scenario::Scenario};

use crate::{Options, Overrides, SeedOutcome, Verdict, seeds::judge_report};
use candidate::Candidate;

/// What the search maximizes, in lexicographic order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score {
    /// The most severe violation.
    pub verdict: Verdict,
    /// The larger of lag and clock lag.
    pub lag_slots: u64,
    /// `p99_ms` in whole slots.
    p99_slots: u64,
    /// The slots that were not finalized before their end. Adjacent ones add up to lag.
    late_slot_count: u64,
    /// The p99 of the finality latency; `u64::MAX` if it is infinite.
    pub p99_ms: u64,
}

/// One simulated schedule.
#[derive(Clone, Debug, PartialEq)]
pub struct SearchRun {
    /// Reproduces the run. Its targets are lists of nodes.
    pub scenario: Scenario,
    /// Its score.
    pub score: Score,
    /// Its first violation of the highest severity; empty if it passed.
    pub description: String,
}

impl SearchRun {
    fn new(scenario: Scenario, report: &Report) -> Self {
        let SeedOutcome { verdict, description } = judge_report(&scenario, report);
        let lag_slots = report.max_lag_slots.max(report.max_clock_lag_slots);
        let p99_ms = report.finality_latency_ms.p99.unwrap_or(u64::MAX);
        let p99_slots = p99_ms / scenario.network.slot_duration_ms;
        let late_slot_count = report.slots.total - report.slots.finalized_in_slot;
        let score = Score { verdict, lag_slots, p99_slots, late_slot_count, p99_ms };
        Self { scenario, score, description }
    }
}

/// The extremes among the runs of one or more seeds.
#[derive(Clone, Debug, PartialEq)]
pub struct SearchOutcome {
    /// The run with the highest score.
    pub worst_run: SearchRun,
    /// The highest lag of any run.
    pub max_lag_slots: u64,
    /// The highest p99 of any run; `u64::MAX` if it is infinite.
    pub max_p99_ms: u64,
}

impl SearchOutcome {
    fn new(run: SearchRun) -> Self {
        Self { max_lag_slots: run.score.lag_slots, max_p99_ms: run.score.p99_ms, worst_run: run }
    }

    /// Adds the runs of `other`, and returns whether its worst run replaced this one's.
    pub fn merge_outcome(&mut self, other: Self) -> bool {
        self.max_lag_slots = self.max_lag_slots.max(other.max_lag_slots);
        self.max_p99_ms = self.max_p99_ms.max(other.max_p99_ms);
        let is_replaced = other.worst_run.score >= self.worst_run.score;
        if is_replaced {
            self.worst_run = other.worst_run;
        }
        is_replaced
    }
}

/// Simulates `run_count` schedules on the network of `seed`. Equal inputs give equal outcomes.
pub fn search_seed(
    seed: u64,
    run_count: NonZeroU32,
    overrides: &Overrides,
    options: &Options,
) -> anyhow::Result<SearchOutcome> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut parent = Candidate::draw_network(seed, overrides, &mut rng)?;
    let mut outcome = SearchOutcome::new(parent.simulate_schedule(options)?);
    for _ in 1..run_count.get() {
        let child = mutation::mutate_candidate(&parent, &mut rng);
        if outcome.merge_outcome(SearchOutcome::new(child.simulate_schedule(options)?)) {
            parent = child;
        }
    }
    Ok(outcome)
}
