//! Check 2: a node's finalized height never falls across kills and pauses. After a wipe or a
//! rollback it does not fall between answers given as `ready`.

use std::collections::BTreeMap;

use slotfin_types::Height;

use super::{Check, Violation, ViolationList};
use crate::{history::StatusSample, timeline::Timeline};

/// Checks `statuses`, which must be in time order for each node.
pub fn check_durability(statuses: &[StatusSample], timeline: &Timeline) -> Vec<Violation> {
    let mut violations = ViolationList::new(Check::Durability);
    let mut previous_statuses = BTreeMap::new();
    let mut ready_heights = BTreeMap::new();
    for status in statuses {
        let mut min_height = Height(0);
        if let Some(previous) = previous_statuses.insert(status.node, status) {
            let has_lost_disk = timeline.iter_node_windows(status.node).any(|window| {
                window.kind.is_disk_loss()
                    && window.start_ms <= status.time_ms
                    && previous.time_ms <= window.end_ms
            });
            if !has_lost_disk {
                min_height = previous.finalized_height;
            }
        }
        if status.is_ready {
            let ready_height = ready_heights.insert(status.node, status.finalized_height);
            min_height = min_height.max(ready_height.unwrap_or_default());
        }
        if status.finalized_height < min_height {
            violations.push(format!(
                "the finalized height of node {} fell from {min_height} to {} at {:.1} s",
                status.node,
                status.finalized_height,
                timeline.get_elapsed_s(status.time_ms)
            ));
        }
    }
    violations.into_vec()
}
