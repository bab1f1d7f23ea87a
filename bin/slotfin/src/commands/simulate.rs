//! `slotfin simulate`: runs a scenario file, or random scenarios, in virtual time.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io::{self, IsTerminal as _, Write as _},
    num::{NonZeroU32, NonZeroUsize},
    ops::Range,
    path::PathBuf,
    process::ExitCode,
    sync::mpsc,
    time::Instant,
};

use anyhow::{Context as _, ensure};
use rayon::iter::{ParallelBridge as _, ParallelIterator as _};
use slotfin_simulator::{
    Options, Overrides, Verdict, draw_scenario, simulate_scenario, simulate_seed,
};
use slotfin_testkit::scenario::Scenario;
use slotfin_types::ProverProfile;
use tracing_subscriber::EnvFilter;

thread_local! {
    /// The seed that this thread simulates, for panic messages.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The arguments of `slotfin simulate`.
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file
    #[arg(required_unless_present = "random", conflicts_with_all = ["random", "seeds"])]
    file: Option<PathBuf>,
    /// Draw the fleet and the faults from each seed
    #[arg(long)]
    random: bool,
    /// The seeds A..B (without B) that --random runs, in parallel
    #[arg(long, default_value = "0..100", value_parser = parse_seed_range)]
    seeds: Range<u64>,
    /// Run only this seed and print its report; replaces the seed of FILE
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Print the nodes' log in virtual time; --trace=trace adds packets
    #[arg(long, value_name = "FILTER", num_args = 0..=1, require_equals = true, default_missing_value = "debug")]
    trace: Option<String>,
    /// Print the scenario as TOML instead of running it
    #[arg(long)]
    print_scenario: bool,
    /// Print the report as JSON, with each node's traffic and each slot's work
    #[arg(long)]
    json: bool,
    /// Replace the number of nodes
    #[arg(long)]
    nodes: Option<usize>,
    /// Replace the number of validators
    #[arg(long)]
    validators: Option<usize>,
    /// Replace the prover profile: reference, leanvm or leanmultisig
    #[arg(long)]
    profile: Option<ProverProfile>,
    /// Replace the duration of the load
    #[arg(long)]
    duration_s: Option<f64>,
    /// A line of the nodes' [protocol] table, such as confirm_round=false; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    protocol: Vec<String>,
    /// Simulate one in this many payments [default: chosen from the load and the node count]
    #[arg(long)]
    payment_scale: Option<NonZeroU32>,
    /// The cores with which each node signs and verifies, besides its prover lane
    #[arg(long, default_value_t = Options::default().verifier_cores)]
    verifier_cores: NonZeroUsize,
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..");
    bounds
        .and_then(|(start, end)| Some(start.trim().parse().ok()?..end.trim().parse().ok()?))
        .filter(|seeds: &Range<u64>| !seeds.is_empty())
        .ok_or("expected A..B with unsigned integers A < B")
}

/// Exits with 1 if a promise was broken.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { nodes, validators, profile, duration_s, payment_scale, verifier_cores, .. } = args;
    let overrides = Overrides { nodes, validators, profile, duration_s };
    let protocol = toml::from_str(&args.protocol.join("\n")).context("invalid --protocol")?;
    let options = Options { interceptor_factory: None, protocol, payment_scale, verifier_cores };
    let has_passed = match (&args.file, args.seed) {
        (Some(path), seed) => {
            let mut scenario = overrides.apply_to_scenario(Scenario::from_file(path)?)?;
            scenario.seed = seed.unwrap_or(scenario.seed);
            run_scenario(&args, &scenario, &options)?
        }
        (None, Some(seed)) => run_scenario(&args, &draw_scenario(seed, &overrides)?, &options)?,
        (None, None) => {
            let needs_seed = args.trace.is_some() || args.print_scenario || args.json;
            ensure!(!needs_seed, "with --random, --trace, --print-scenario and --json need --seed");
            draw_scenario(args.seeds.start, &overrides)?;
            run_seeds(args.seeds, &overrides, &options)?
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_scenario(args: &Args, scenario: &Scenario, options: &Options) -> anyhow::Result<bool> {
    if args.print_scenario {
        write!(io::stdout(), "{}", toml::to_string(scenario)?)?;
        return Ok(true);
    }
    if let Some(filter) = &args.trace {
        let filter =
            EnvFilter::try_new(filter).with_context(|| format!("invalid --trace {filter:?}"))?;
        let builder = tracing_subscriber::fmt().with_env_filter(filter).without_time();
        builder.with_target(false).with_ansi(false).log_internal_errors(false).init();
    }
    let report = simulate_scenario(scenario, options)?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    Ok(report.summary.passed)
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

fn run_seeds(seeds: Range<u64>, overrides: &Overrides, options: &Options) -> anyhow::Result<bool> {
    install_seed_panic_hook();
    let (started, seed_count) = (Instant::now(), seeds.end - seeds.start);
    let mut verdict_counts = BTreeMap::<Verdict, u64>::new();
    std::thread::scope(|scope| {
        let (sender, outcomes) = mpsc::channel();
        scope.spawn(move || {
            seeds.par_bridge().try_for_each(|seed| {
                CURRENT_SEED.set(Some(seed));
                sender.send((seed, simulate_seed(seed, overrides, options)))
            })
        });
        for (finished_count, (seed, outcome)) in (1u64..).zip(outcomes) {
            *verdict_counts.entry(outcome.verdict).or_default() += 1;
            if outcome.verdict != Verdict::Passed {
                writeln!(
                    io::stdout(),
                    "seed {seed}: {}: {}",
                    outcome.verdict,
                    outcome.description
                )?;
            }
            if io::stderr().is_terminal() {
                eprint!("{finished_count} of {seed_count} seeds\r");
            }
        }
        io::Result::Ok(())
    })?;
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
