//! Measures how long the nodes of each fault took to return.

use std::collections::BTreeMap;

use serde::Serialize;
use slotfin_types::{NodeIndex, UnixMs};

use super::{History, round_measure};
use crate::{conditions::FaultWindow, history::StatusSample, scenario::FaultKind};

/// Each duration runs from the fault's end until its slowest node is there; `None` means never.
#[derive(Clone, Debug, Serialize)]
pub(super) struct FaultReport {
    #[serde(flatten)]
    pub(super) kind: FaultKind,
    pub(super) nodes: Vec<NodeIndex>,
    pub(super) start_s: f64,
    pub(super) end_s: f64,
    pub(super) ready_after_ms: Option<u64>,
    pub(super) first_vote_after_ms: Option<u64>,
    /// Until it has finalized a checkpoint of a slot after that of the fault's end.
    pub(super) finalized_after_ms: Option<u64>,
}

/// The longest time that a node of `window` took to its first event after the window.
fn find_slowest(
    window: &FaultWindow,
    events: impl Iterator<Item = (NodeIndex, UnixMs)>,
) -> Option<u64> {
    let mut durations = BTreeMap::new();
    for (node, time_ms) in events.filter(|event| event.1 >= window.end_ms) {
        let duration_ms = durations.entry(node).or_insert(u64::MAX);
        *duration_ms = (time_ms - window.end_ms).min(*duration_ms);
    }
    window.nodes.iter().try_fold(0, |slowest_ms, node| Some(*durations.get(node)?.max(&slowest_ms)))
}

pub(super) fn measure_faults(history: &History) -> Vec<FaultReport> {
    let History { timeline, statuses, observations, .. } = history;
    let reports = timeline.windows.iter().map(|window| {
        let find_status = |is_match: &dyn Fn(&StatusSample) -> bool| {
            let matches = statuses.iter().filter(|status| is_match(status));
            find_slowest(window, matches.map(|status| (status.node, status.time_ms)))
        };
        let votes = observations.slots.iter().filter_map(|sample| {
            let slot_start_ms = timeline.clock.get_slot_start(sample.slot);
            Some((sample.node, slot_start_ms.saturating_add(sample.voted_ms?)))
        });
        let end_slot = timeline.clock.get_slot(window.end_ms);
        FaultReport {
            kind: window.kind,
            nodes: window.nodes.clone(),
            start_s: round_measure(timeline.get_elapsed_s(window.start_ms)),
            end_s: round_measure(timeline.get_elapsed_s(window.end_ms)),
            ready_after_ms: find_status(&|status| status.is_ready),
            first_vote_after_ms: find_slowest(window, votes),
            finalized_after_ms: find_status(&|status| status.finalized_checkpoint_slot > end_slot),
        }
    });
    reports.collect()
}
