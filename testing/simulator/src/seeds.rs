//! Runs the random scenario of one seed, and judges it against the fault model.

use slotfin_testkit::{check::Check, scenario::Scenario};

use crate::{
    Options, Overrides, SimulationReport, draw_scenario, random::is_in_fault_model,
    simulate_scenario,
};

/// The verdict on one seed, in ascending severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// No check failed.
    Passed,
    /// A lag or recovery limit was exceeded in a run with a fault for which it is not promised.
    LateOutsideFaultModel,
    /// A lag or recovery limit was exceeded under crashes, pauses, restarts and partitions only.
    LivenessViolation,
    /// Another check failed, or the run did not complete.
    SafetyViolation,
}

impl Verdict {
    /// Whether a promise was broken.
    pub fn is_failure(self) -> bool {
        self >= Self::LivenessViolation
    }

    fn from_check(check: Check, scenario: &Scenario) -> Self {
        match check {
            Check::Liveness
                if scenario.faults.iter().all(|fault| is_in_fault_model(fault.kind)) =>
            {
                Self::LivenessViolation
            }
            Check::Liveness => Self::LateOutsideFaultModel,
            _ => Self::SafetyViolation,
        }
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Passed => "passed",
            Self::LateOutsideFaultModel => "late outside the fault model",
            Self::LivenessViolation => "LIVENESS violation",
            Self::SafetyViolation => "SAFETY violation",
        })
    }
}

/// The outcome of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedOutcome {
    /// The most severe verdict.
    pub verdict: Verdict,
    /// The fleet, the fault kinds and the first violation of that severity; empty if it passed.
    pub description: String,
}

fn judge_report(scenario: &Scenario, report: &SimulationReport) -> SeedOutcome {
    let violations = report.summary.violations.iter().rev();
    let verdicts = violations.map(|item| (Verdict::from_check(item.check, scenario), item));
    let Some((verdict, violation)) = verdicts.max_by_key(|(verdict, _)| *verdict) else {
        return SeedOutcome { verdict: Verdict::Passed, description: String::new() };
    };
    let kinds: Vec<_> = scenario.faults.iter().map(|fault| fault.kind.get_name()).collect();
    let (nodes, validators) = (scenario.network.nodes, scenario.network.validators);
    let description =
        format!("{nodes} nodes, {validators} validators, [{}]: {violation}", kinds.join(" "));
    SeedOutcome { verdict, description }
}

/// Simulates the scenario that [`draw_scenario`] returns for `seed`.
pub fn simulate_seed(seed: u64, overrides: &Overrides, options: &Options) -> SeedOutcome {
    let run_scenario = || {
        let scenario = draw_scenario(seed, overrides)?;
        anyhow::Ok(judge_report(&scenario, &simulate_scenario(&scenario, options)?))
    };
    run_scenario().unwrap_or_else(|error| SeedOutcome {
        verdict: Verdict::SafetyViolation,
        description: format!("{error:#}"),
    })
}
