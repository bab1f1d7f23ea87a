//! What the chain's thread publishes for followers with each finalization.

use std::collections::VecDeque;

use parking_lot::Mutex;
use slotfin_ledger::Snapshot;
use slotfin_types::{BlockHeader, CertifiedCheckpoint, Hash, Round, Timing, UnixMs};
use tokio::sync::watch;

use crate::{message::StateRequest, served_states::ServedStates};

/// The reported blocks that a follower can request without their heights.
const RECENT_HEADER_COUNT: usize = 64;

/// The highest durable proof, and the header of its block. Genesis has no proof.
#[derive(Clone)]
pub(super) struct FinalizedTip {
    pub header: BlockHeader,
    pub finality: Option<CertifiedCheckpoint>,
}

impl FinalizedTip {
    pub fn get_round(&self) -> Round {
        self.finality.as_ref().map_or(Round(0), |finality| finality.checkpoint.round)
    }
}

pub(crate) struct FinalityFeed {
    pub(super) tip: watch::Sender<FinalizedTip>,
    recent_headers: Mutex<VecDeque<(Hash, BlockHeader)>>,
    /// Apart from those of peers, so that anonymous clients cannot take a member's pins.
    states: Mutex<ServedStates>,
}

impl FinalityFeed {
    pub fn new(header: BlockHeader, finality: Option<CertifiedCheckpoint>) -> Self {
        Self {
            tip: watch::Sender::new(FinalizedTip { header, finality }),
            recent_headers: Mutex::new([(header.compute_root(), header)].into()),
            states: Mutex::default(),
        }
    }

    /// `state` is that of the block of `finality`.
    pub fn publish_finality(
        &self,
        now: UnixMs,
        timing: Timing,
        finality: CertifiedCheckpoint,
        state: Snapshot,
    ) {
        let (root, header) = (finality.checkpoint.root, state.get_header());
        if self.tip.borrow().header != header {
            self.states.lock().add_state(state);
            let mut headers = self.recent_headers.lock();
            headers.push_front((root, header));
            headers.truncate(RECENT_HEADER_COUNT);
        }
        self.tip.send_replace(FinalizedTip { header, finality: Some(finality) });
        self.states.lock().expire_pins(now, timing);
    }

    pub(super) fn find_header(&self, root: &Hash) -> Option<BlockHeader> {
        let headers = self.recent_headers.lock();
        headers.iter().find(|(recent_root, _)| recent_root == root).map(|(_, header)| *header)
    }

    pub(super) fn pin_state(
        &self,
        now: UnixMs,
        timing: Timing,
        request: &StateRequest,
    ) -> Option<Snapshot> {
        self.states.lock().pin_state(now, timing, request)
    }
}
