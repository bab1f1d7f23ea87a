//! `--search`. Its whole output is a scenario file: the summary is in comments.

use std::{
    collections::BTreeMap,
    io::{self, Write as _},
    num::NonZeroU32,
    ops::RangeInclusive,
    time::Instant,
};

use anyhow::Context as _;
use rayon::prelude::*;
use slotfin_simulator::{
    Options, Overrides, SearchOutcome, SearchRun, search_seed, shrink_scenario,
};
use slotfin_testkit::scenario::Scenario;

/// Shrinking takes as many runs as a seed, so only the failures with the fewest faults are shrunk.
const MAX_SHRUNK_FAILURES: usize = 8;

fn format_latency(latency_ms: u64) -> String {
    if latency_ms == u64::MAX { "infinite".to_owned() } else { format!("{latency_ms} ms") }
}

/// Prints the extremes for each round-trip time, with the seed of the highest p99.
fn print_extremes(outcomes: &BTreeMap<u64, SearchOutcome>) -> io::Result<()> {
    let mut extremes = BTreeMap::<u64, (u64, (u64, u64))>::new();
    for (&seed, outcome) in outcomes {
        let (lag, p99) =
            extremes.entry(outcome.worst_run.scenario.network.site_rtt_ms).or_default();
        *lag = outcome.max_lag_slots.max(*lag);
        *p99 = (outcome.max_p99_ms, seed).max(*p99);
    }
    extremes.into_iter().try_for_each(|(rtt_ms, (lag, (p99_ms, seed)))| {
        let p99 = format_latency(p99_ms);
        writeln!(io::stdout(), "# at {rtt_ms:>3} ms RTT: lag {lag}, p99 {p99} (seed {seed})")
    })
}

/// The smallest scenario with the verdict of `worst_run`, if that is a failure.
fn find_smallest_failure(
    outcomes: &BTreeMap<u64, SearchOutcome>,
    worst_run: &SearchRun,
    options: &Options,
) -> Option<Scenario> {
    let verdict = Some(worst_run.score.verdict).filter(|verdict| verdict.is_failure())?;
    let get_size =
        |scenario: &Scenario| (scenario.faults.len(), scenario.network.nodes, scenario.seed);
    let runs = outcomes.values().map(|outcome| &outcome.worst_run);
    let mut failures: Vec<_> = runs.filter(|run| run.score.verdict == verdict).collect();
    failures.sort_by_key(|run| get_size(&run.scenario));
    failures.truncate(MAX_SHRUNK_FAILURES);
    failures
        .par_iter()
        .filter_map(|run| shrink_scenario(&run.scenario, options))
        .min_by_key(get_size)
}

/// Returns whether every run passed.
pub(super) fn run_search(
    seeds: RangeInclusive<u64>,
    runs_per_seed: NonZeroU32,
    overrides: &Overrides,
    options: &Options,
) -> anyhow::Result<bool> {
    let started = Instant::now();
    let mut outcomes = BTreeMap::new();
    let mut failure_count = 0;
    let run_seed = |seed| search_seed(seed, runs_per_seed, overrides, options);
    super::seeds::run_seeds(seeds, run_seed, |seed, outcome| {
        let outcome = outcome.with_context(|| format!("seed {seed}"))?;
        let SearchRun { score, description, .. } = &outcome.worst_run;
        if score.verdict.is_failure() {
            failure_count += 1;
            writeln!(io::stdout(), "# seed {seed}: {}: {description}", score.verdict)?;
        }
        outcomes.insert(seed, outcome);
        Ok(())
    })?;
    let total = outcomes.values().cloned().reduce(|mut total, outcome| {
        total.merge_outcome(outcome);
        total
    });
    let SearchOutcome { worst_run, max_lag_slots, max_p99_ms } = total.context("no seed ran")?;
    print_extremes(&outcomes)?;
    writeln!(
        io::stdout(),
        "# {} runs in {:.1?}: {failure_count} of {} seeds failed; highest lag {max_lag_slots}, highest p99 {}\n",
        outcomes.len() as u64 * u64::from(runs_per_seed.get()),
        started.elapsed(),
        outcomes.len(),
        format_latency(max_p99_ms)
    )?;
    let smallest = find_smallest_failure(&outcomes, &worst_run, options);
    super::print_scenario_file(&smallest.unwrap_or(worst_run.scenario), options)?;
    Ok(failure_count == 0)
}
