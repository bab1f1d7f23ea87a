//! The `[[build]]` entries of a scenario.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use slotfin_types::ProtocolVersion;

use super::{Scenario, ScenarioError, check_range};

/// A program that nodes can run. Without keys, it is the program that runs the scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Build {
    /// Another `slotfin` with the feature `test-tools`. The simulator ignores it.
    pub executable: Option<PathBuf>,
    /// Makes the program act as a release that supports no later version.
    pub max_protocol_version: Option<ProtocolVersion>,
}

impl Build {
    /// The highest version that the build supports, if it has no `executable`.
    pub fn get_max_version(&self) -> ProtocolVersion {
        self.max_protocol_version.unwrap_or(ProtocolVersion::LATEST)
    }
}

impl Scenario {
    /// The entry `index` of `builds`, or the running program if the scenario lists none.
    pub fn get_build(&self, index: usize) -> Build {
        self.builds.get(index).cloned().unwrap_or_default()
    }

    pub(super) fn validate_builds(&self) -> Result<(), ScenarioError> {
        self.builds.iter().enumerate().try_for_each(|(index, build)| {
            let key = format!("build[{index}].max_protocol_version");
            let versions = self.network.protocol_version..=ProtocolVersion::LATEST;
            check_range(&key, build.get_max_version(), versions)
        })
    }
}
