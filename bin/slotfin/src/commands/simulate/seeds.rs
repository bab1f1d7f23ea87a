//! Runs many seeds in parallel, and `--random` on top of that.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io::{self, IsTerminal as _, Write as _},
    ops::RangeInclusive,
    sync::mpsc,
    time::Instant,
};

use rayon::iter::{ParallelBridge as _, ParallelIterator as _};
use slotfin_simulator::{Options, Overrides, SeedOutcome, Verdict, simulate_seed};

thread_local! {
    /// The seed that this thread simulates, for panic messages.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn install_seed_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if let Some(seed) = CURRENT_SEED.get() {
            eprintln!("seed {seed}: panicked");
        }
    }));
}

/// Calls `run_seed` on all cores, and `handle_outcome` on this thread as each seed ends.
pub(super) fn run_seeds<T: Send>(
    seeds: RangeInclusive<u64>,
    run_seed: impl Fn(u64) -> T + Send + Sync,
    mut handle_outcome: impl FnMut(u64, T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    install_seed_panic_hook();
    let seed_count = seeds.end() - seeds.start() + 1;
    std::thread::scope(|scope| {
        let (sender, outcomes) = mpsc::channel();
        scope.spawn(move || {
            seeds.par_bridge().try_for_each(|seed| {
                CURRENT_SEED.set(Some(seed));
                let outcome = run_seed(seed);
                CURRENT_SEED.set(None);
                sender.send((seed, outcome))
            })
        });
        for (finished_count, (seed, outcome)) in (1u64..).zip(outcomes) {
            handle_outcome(seed, outcome)?;
            if io::stderr().is_terminal() {
                eprint!("{finished_count} of {seed_count} seeds\r");
            }
        }
        Ok(())
    })
}

/// Returns whether the random scenario of every seed passed.
pub(super) fn run_random_seeds(
    seeds: RangeInclusive<u64>,
    overrides: &Overrides,
    options: &Options,
) -> anyhow::Result<bool> {
    let started = Instant::now();
    let mut verdict_counts = BTreeMap::<Verdict, u64>::new();
    let run_seed = |seed| simulate_seed(seed, overrides, options);
    run_seeds(seeds, run_seed, |seed, SeedOutcome { verdict, description }| {
        *verdict_counts.entry(verdict).or_default() += 1;
        if verdict.is_failure() {
            writeln!(io::stdout(), "seed {seed}: {verdict}: {description}")?;
        }
        Ok(())
    })?;
    let seed_count: u64 = verdict_counts.values().sum();
    let counts: Vec<_> =
        verdict_counts.iter().map(|(verdict, count)| format!("{count} {verdict}")).collect();
    writeln!(
        io::stdout(),
        "{seed_count} seeds in {:.1?}: {}",
        started.elapsed(),
        counts.join(", ")
    )?;
    Ok(!verdict_counts.into_keys().any(Verdict::is_failure))
}
