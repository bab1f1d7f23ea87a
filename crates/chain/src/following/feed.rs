//! What the chain's thread publishes for followers with each import and each finalization.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use slotfin_ledger::Snapshot;
use slotfin_types::{Block, BlockHeader, CertifiedCheckpoint, Hash, Round, Timing, UnixMs};
use tokio::sync::watch;

use crate::{message::StateRequest, served_states::ServedStates};

/// The reported blocks that a follower can request without their heights.
const RECENT_HEADER_COUNT: usize = 64;

/// The highest proof whose block is executed. It may not be durable yet. Genesis has no proof.
#[derive(Clone)]
pub(super) struct FinalizedTip {
    pub header: BlockHeader,
    pub finality: Option<CertifiedCheckpoint>,
    block: Weak<Block>,
}

impl FinalizedTip {
    pub fn get_round(&self) -> Round {
        self.finality.as_ref().map_or(Round(0), |finality| finality.checkpoint.round)
    }
}

pub(crate) struct FinalityFeed {
    pub(super) tip: watch::Sender<FinalizedTip>,
    /// The last executed block, which followers download before it has a proof.
    pub(super) candidate: watch::Sender<Weak<Block>>,
    recent_headers: Mutex<VecDeque<(Hash, BlockHeader)>>,
    /// Apart from those of peers, so that anonymous clients cannot take a member's pins.
    states: Mutex<ServedStates>,
}

impl FinalityFeed {
    pub fn new(header: BlockHeader, finality: Option<CertifiedCheckpoint>) -> Self {
        Self {
            tip: watch::Sender::new(FinalizedTip { header, finality, block: Weak::new() }),
            candidate: watch::Sender::default(),
            recent_headers: Mutex::new([(header.compute_root(), header)].into()),
            states: Mutex::default(),
        }
    }

    pub fn publish_candidate(&self, block: &Arc<Block>) {
        self.candidate.send_replace(Arc::downgrade(block));
    }

    /// Precedes the write of `finality`, which the followers' downloads thus overlap. `block` is its
    /// block, unless that is the tip already.
    pub fn publish_finality(&self, finality: CertifiedCheckpoint, block: Option<&Arc<Block>>) {
        let mut tip = self.tip.borrow().clone();
        if let Some(block) = block {
            (tip.header, tip.block) = (block.header, Arc::downgrade(block));
            let mut headers = self.recent_headers.lock();
            headers.push_front((finality.checkpoint.root, block.header));
            headers.truncate(RECENT_HEADER_COUNT);
        }
        self.tip.send_replace(FinalizedTip { finality: Some(finality), ..tip });
    }

    /// `state` is the finalized one.
    pub fn add_state(&self, now: UnixMs, timing: Timing, state: Snapshot) {
        let mut states = self.states.lock();
        states.expire_pins(now, timing);
        states.add_state(state);
    }

    /// The block of the published proof or the candidate, if it has `root` and is still in memory.
    pub(super) fn find_block(&self, root: &Hash) -> Option<Arc<Block>> {
        let tip_block = self.tip.borrow().block.upgrade();
        let candidate = self.candidate.borrow().upgrade();
        tip_block.into_iter().chain(candidate).find(|block| block.header.compute_root() == *root)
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
