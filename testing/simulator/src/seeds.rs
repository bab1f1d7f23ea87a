//! Runs the random scenario of one seed.

use slotfin_testkit::{check::Violation, report::Report, scenario::Scenario};

use crate::{Options, Overrides, draw_scenario, simulate_scenario, simulation::StartupTimeout};

/// The verdict on one seed, in ascending severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// No check failed.
    Passed,
    /// A time limit was exceeded while two thirds of stake were honest and connected.
    LivenessViolation,
    /// Another check failed, or the run did not complete.
    SafetyViolation,
}

impl Verdict {
    /// Whether a promise was broken.
    pub fn is_failure(self) -> bool {
        self >= Self::LivenessViolation
    }

    fn from_error(error: &anyhow::Error) -> Self {
        if error.is::<StartupTimeout>() { Self::LivenessViolation } else { Self::SafetyViolation }
    }

    pub(crate) fn from_violation(violation: &Violation) -> Self {
        if violation.kind.is_liveness() { Self::LivenessViolation } else { Self::SafetyViolation }
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Passed => "passed",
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

pub(crate) fn judge_report(scenario: &Scenario, report: &Report) -> SeedOutcome {
    let violations = report.violations.iter().rev();
    let verdicts = violations.map(|item| (Verdict::from_violation(item), item));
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
        anyhow::Ok(judge_report(&scenario, &simulate_scenario(&scenario, options)?.summary))
    };
    run_scenario().unwrap_or_else(|error| SeedOutcome {
        verdict: Verdict::from_error(&error),
        description: format!("{error:#}"),
    })
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;
    use slotfin_types::NodeIndex;

    use super::*;

    #[test]
    fn only_a_timeout_of_the_start_up_is_an_error_of_liveness() {
        let errors = [anyhow!(StartupTimeout(NodeIndex(1))), anyhow!("node 1 exited")];
        let expected = [Verdict::LivenessViolation, Verdict::SafetyViolation];
        assert_eq!(errors.each_ref().map(Verdict::from_error), expected);
    }
}
