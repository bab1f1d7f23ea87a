//! Downloads the parts of one state whose summary is verified, and measures how long the rest takes.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_ledger::{DifferenceVerifier, StateDifference, VerifiedPart};
use slotfin_types::{Height, NodeIndex};

use super::{peers::Urgency, transfer::Transfer};
use crate::{
    context::Context,
    job::Task,
    message::{PartLayout, Request, StatePart, StateRequest},
};

/// The typical size of a part.
const PART_BYTES: usize = 512 << 10;
/// The verified parts whose encoding is kept for other syncing peers, at most 64 MiB.
const MAX_SERVED_PART_COUNT: usize = 64;
/// An attempt is slow if its remaining parts take more slots than this.
const MAX_REMAINING_SLOTS: usize = 2;

pub(super) struct StateAttempt {
    verifier: Arc<DifferenceVerifier>,
    pub transfer: Transfer,
    /// The sender of the summary. All peers hold a recent state; usually only this one holds an older.
    pub peer: NodeIndex,
    /// The peers that have sent the summary or a valid part, and have refused or forged none since.
    pub sources: Vec<NodeIndex>,
    /// Ascending, by part index.
    requests: Vec<StateRequest>,
    verified_parts: BTreeMap<u32, VerifiedPart>,
    pub served_parts: BTreeMap<StateRequest, Arc<StatePart>>,
    byte_count: usize,
    /// When the summary or the last part was verified, on the clock of the peer table.
    progress_time: u64,
    /// When the current measurement started, and the parts that were verified by then.
    measurement: Option<(u64, usize)>,
    /// The result of the last measurement.
    parts_per_slot: Option<usize>,
}

impl StateAttempt {
    /// `verifier` has the summary with which `sender` answered `request`.
    pub fn new(
        context: &Context,
        sender: NodeIndex,
        request: StateRequest,
        verifier: DifferenceVerifier,
        layout: PartLayout,
    ) -> Self {
        let height = verifier.get_header().height;
        let requests = Vec::from_iter(verifier.get_parts().iter().flat_map(|&part| {
            layout.iter_slices(verifier.count_new_ids(&part)).map(move |slice| StateRequest {
                min_height: height,
                max_height: height,
                part,
                slice,
                accepts_all_balances: request.accepts_all_balances || part.base_account_count == 0,
            })
        }));
        let (base_height, part_count) = (request.part.base_height, requests.len() as u32);
        tracing::info!(%sender, %base_height, %height, part_count, "downloading a state difference");
        Self {
            verifier: Arc::new(verifier),
            transfer: Transfer::new(vec![sender], part_count, PART_BYTES),
            peer: sender,
            sources: vec![sender],
            requests,
            verified_parts: BTreeMap::new(),
            served_parts: BTreeMap::new(),
            byte_count: 0,
            progress_time: context.peers.get_clock_ms(),
            measurement: None,
            parts_per_slot: None,
        }
    }

    pub fn get_height(&self) -> Height {
        self.verifier.get_header().height
    }

    pub fn count_missing_parts(&self) -> usize {
        self.requests.len() - self.verified_parts.len()
    }

    /// The verified and the total number of parts, with the summary.
    pub fn count_parts(&self) -> [usize; 2] {
        [self.verified_parts.len() + 1, self.requests.len() + 1]
    }

    pub fn find_part_index(&self, request: &StateRequest) -> Option<u32> {
        self.requests.binary_search(request).ok().map(|index| index as u32)
    }

    /// Whether no peer has the state any longer. A source that is only silent keeps it pinned for
    /// `state_pin_idle_ms`.
    pub fn is_lost(&self, context: &Context) -> bool {
        let idle_ms = context.peers.get_clock_ms() - self.progress_time;
        self.transfer.is_stalled()
            && (self.sources.is_empty() || idle_ms >= context.get_timing().state_pin_idle_ms())
    }

    /// The slots that the missing parts take at the measured rate; `None` before a measurement.
    fn estimate_remaining_slots(&self) -> Option<usize> {
        match self.parts_per_slot {
            _ if self.transfer.is_stalled() => Some(usize::MAX),
            Some(0) => Some(usize::MAX),
            rate => Some(self.count_missing_parts().div_ceil(rate?)),
        }
    }

    pub fn is_slow(&self) -> bool {
        self.estimate_remaining_slots().is_some_and(|slots| slots > MAX_REMAINING_SLOTS)
    }

    /// Whether this attempt leaves the link to `other`. One without progress takes none of it.
    pub fn yields_to(&self, other: &Self) -> bool {
        match (self.estimate_remaining_slots(), other.estimate_remaining_slots()) {
            (_, None) | (Some(usize::MAX), _) => false,
            (None, Some(_)) => !other.is_slow(),
            (Some(slots), Some(other_slots)) => other_slots < slots,
        }
    }

    /// A paused attempt keeps its parts and its measured rate.
    pub fn send_requests(&mut self, context: &mut Context, is_paused: bool) {
        if is_paused {
            self.measurement = None;
            return;
        }
        let current = (context.peers.get_clock_ms(), self.verified_parts.len());
        let (start_time, start_count) = *self.measurement.get_or_insert(current);
        if current.0 >= start_time + context.get_timing().slot_ms() {
            (self.measurement, self.parts_per_slot) =
                (Some(current), Some(current.1 - start_count));
        }
        self.transfer.send_requests(context, Urgency::Sync, |index| {
            Request::State(self.requests[index as usize])
        });
    }

    /// Starts to verify `part`, which is that at `index`.
    pub fn handle_part(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        index: u32,
        part: Arc<StatePart>,
    ) {
        if self.transfer.is_expected_part(sender, index) {
            self.transfer.record_part(index);
            let verifier = self.verifier.clone();
            let index =
                verifier.get_parts().partition_point(|other| *other < part.request.part) as u32;
            context.start_task(Task::VerifyStatePart { sender, part, index, verifier });
        }
    }

    /// `verified` is `None` if `part` is forged.
    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        index: u32,
        part: Arc<StatePart>,
        verified: Option<VerifiedPart>,
    ) {
        self.sources.retain(|source| *source != sender);
        let Some(verified) = verified else {
            tracing::warn!(%sender, index, "received a forged part of a state difference");
            return self.transfer.reject_part(context, index, sender);
        };
        self.sources.push(sender);
        self.transfer.record_progress();
        self.progress_time = context.peers.get_clock_ms();
        self.verified_parts.insert(index, verified);
        self.byte_count += part.chunks.iter().map(Vec::len).sum::<usize>();
        self.served_parts.insert(part.request, part);
        if self.served_parts.len() > MAX_SERVED_PART_COUNT {
            self.served_parts.pop_first();
        }
    }

    pub fn into_difference(self) -> Option<StateDifference> {
        tracing::info!(byte_count = self.byte_count, "downloaded a state difference");
        self.verifier.finish(self.verified_parts.into_values())
    }
}
