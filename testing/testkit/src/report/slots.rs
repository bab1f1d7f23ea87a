//! Reduces the nodes' slot records to one outcome for each slot: that of the median healthy node.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use slotfin_types::Slot;

use super::{Histogram, Percentiles};
use crate::{history::SlotSample, timeline::Timeline};

/// The number of slots with each outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCounts {
    /// All slots of the load, with or without a quorum.
    pub total: u64,
    /// A valid block arrived.
    pub with_block: u64,
    /// The checkpoint was finalized before the slot ended.
    pub finalized_in_slot: u64,
    /// It had a block, and its own confirm round finalized it, before the next slot was justified.
    pub finalized_by_confirm: u64,
    /// The certificate consisted of merged proofs.
    pub justified_on_merged_proofs: u64,
    /// The root proof was verified by the end of the merge interval.
    pub root_by_deadline: u64,
    /// A quorum existed throughout, but no valid block arrived.
    pub missed_proposals: u64,
    /// The block's proposer was not the first in the ranking.
    pub backup_proposals: u64,
}

/// When each stage ended, in milliseconds after the slot's start, over the slots that reached it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTimings {
    /// The proposal arrived.
    pub proposal: Percentiles,
    /// The block was validated.
    pub validated: Percentiles,
    /// The votes were signed.
    pub voted: Percentiles,
    /// The checkpoint was justified.
    pub justified: Percentiles,
    /// The confirm votes were signed.
    pub confirmed: Percentiles,
    /// The root proof was verified.
    pub root: Percentiles,
    /// The checkpoint was finalized.
    pub finalized: Percentiles,
}

/// The result of [`summarize_slots`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSummary {
    /// The outcomes.
    pub counts: SlotCounts,
    /// The times.
    pub stages: StageTimings,
}

/// Summarizes `slots`. A later sample of one node and slot replaces an earlier one.
pub fn summarize_slots(
    samples: &[SlotSample],
    slots: Range<Slot>,
    timeline: &Timeline,
) -> SlotSummary {
    let (timing, slot_ms) = (timeline.clock.timing, timeline.get_slot_ms());
    let mut slot_samples = BTreeMap::<_, BTreeMap<_, _>>::new();
    for sample in samples.iter().filter(|sample| slots.contains(&sample.slot)) {
        let start_ms = timeline.clock.get_slot_start(sample.slot);
        let mut spans = timeline.get_quorum_spans(sample.node).iter();
        if spans.any(|span| span.start <= start_ms && start_ms + slot_ms <= span.end) {
            slot_samples.entry(sample.slot).or_default().insert(sample.node, sample);
        }
    }
    // The median of each slot, where at least half of its nodes have a value.
    let list_medians = |get_value: fn(&SlotSample) -> Option<u64>| -> Vec<u64> {
        let histograms = slot_samples
            .values()
            .map(|nodes| nodes.values().map(|sample| get_value(sample)).collect::<Histogram>());
        histograms.filter_map(|histogram| histogram.compute_percentiles().p50).collect()
    };
    let count_slots = |get_value, range: Range<u64>| {
        list_medians(get_value).iter().filter(|median| range.contains(median)).count() as u64
    };
    let summarize_stage = |get_value| {
        list_medians(get_value).into_iter().map(Some).collect::<Histogram>().compute_percentiles()
    };
    let get_rank: fn(&SlotSample) -> _ = |sample| sample.proposer_rank.map(|rank| rank as u64);
    let with_block = count_slots(get_rank, 0..u64::MAX);
    let is_confirmed = |sample: &SlotSample| {
        let next_sample =
            slot_samples.get(&(sample.slot + 1)).and_then(|nodes| nodes.get(&sample.node));
        let next_justified_ms = next_sample.and_then(|next| next.justified_ms).unwrap_or(u64::MAX);
        sample.proposer_rank.is_some()
            && sample
                .finalized_ms
                .is_some_and(|time_ms| time_ms < next_justified_ms.saturating_add(slot_ms))
    };
    let confirmed_slots = slot_samples.values().filter(|nodes| {
        2 * nodes.values().filter(|sample| is_confirmed(sample)).count() >= nodes.len()
    });
    SlotSummary {
        counts: SlotCounts {
            total: slots.end.0.saturating_sub(slots.start.0),
            with_block,
            finalized_in_slot: count_slots(|sample| sample.finalized_ms, 0..slot_ms + 1),
            finalized_by_confirm: confirmed_slots.count() as u64,
            justified_on_merged_proofs: count_slots(
                |sample| (sample.justified_on.as_deref() == Some("merged_proofs")).then_some(0),
                0..1,
            ),
            root_by_deadline: count_slots(
                |sample| sample.root_ms,
                0..timing.merge_deadline_ms() + 1,
            ),
            missed_proposals: slot_samples.len() as u64 - with_block,
            backup_proposals: count_slots(get_rank, 1..u64::MAX),
        },
        stages: StageTimings {
            proposal: summarize_stage(|sample| sample.proposal_ms),
            validated: summarize_stage(|sample| sample.validated_ms),
            voted: summarize_stage(|sample| sample.voted_ms),
            justified: summarize_stage(|sample| sample.justified_ms),
            confirmed: summarize_stage(|sample| sample.confirmed_ms),
            root: summarize_stage(|sample| sample.root_ms),
            finalized: summarize_stage(|sample| sample.finalized_ms),
        },
    }
}
