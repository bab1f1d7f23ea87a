//! The upstream's side.

use std::sync::Arc;

use slotfin_types::{
    Block, BlockHeader, Epoch, Hash, NodeIndex, Round, Slot, Topic, UnixMs, api::SyncClass,
};

use super::{FinalityReport, SyncRequest, frame::encode_frame, report::encode_candidate};
use crate::{
    ChainExecutor, ChainView, JobResult,
    job::{HeldData, ServeTask, Task, TaskOutput},
    message::{BodyRequest, ChangeRank, EpochStatus, Request},
};

/// A request for more headers below the tip is one for history.
const MAX_RECENT_HEADER_COUNT: u64 = 16;

/// Answers followers from the finalized chain.
#[derive(Clone)]
pub struct SyncServer {
    view: ChainView,
    executor: ChainExecutor,
}

impl SyncServer {
    /// Both arguments are of one opened chain.
    pub fn new(view: ChainView, executor: ChainExecutor) -> Self {
        Self { view, executor }
    }

    /// Returns once a checkpoint after `round` is finalized.
    pub async fn wait_for_finality(&self, round: Round) {
        let _ = self.view.get_feed().tip.subscribe().wait_for(|tip| tip.get_round() > round).await;
    }

    /// Returns the frame that announces the last executed block, once that is above the reported one.
    pub async fn wait_for_candidate(&self) -> Vec<u8> {
        let feed = self.view.get_feed();
        let mut candidates = feed.candidate.subscribe();
        loop {
            let header = candidates.borrow_and_update().upgrade().map(|block| block.header);
            if let Some(header) = header.filter(|it| it.height > feed.tip.borrow().header.height) {
                return encode_frame(&encode_candidate(header));
            }
            candidates.changed().await.expect("the feed holds the sender");
        }
    }

    /// The frame of the current [`FinalityReport`].
    pub fn encode_report(&self, slot: Slot) -> Vec<u8> {
        let (tip, epochs) = (self.view.get_feed().tip.borrow().clone(), self.view.get_epochs());
        let spec = epochs.get_sets().get_latest();
        let change = epochs.get_pending_change(slot).as_deref().map(ChangeRank::from);
        let report = FinalityReport {
            chain_id: spec.chain_id,
            status: EpochStatus { epoch: spec.epoch, change },
            header: tip.header,
            finality: tip.finality,
        };
        encode_frame(&report.into_packet())
    }

    /// What a follower that sends `request` is doing.
    pub fn classify_request(&self, request: &SyncRequest) -> SyncClass {
        let is_recent = match request.request {
            request if request.is_backfill() => return SyncClass::Backfill,
            Request::Headers(request) => {
                self.view.get_tip().height < request.min_height + MAX_RECENT_HEADER_COUNT
            }
            Request::Body(request) => self.find_recent_block(&request).is_some(),
            Request::State(_) | Request::Epoch(_) => false,
        };
        if is_recent { SyncClass::Recent } else { SyncClass::CatchUp }
    }

    /// The frame that answers or refuses `request`. It may read the disk.
    pub fn read_answer(&self, now: UnixMs, request: &SyncRequest) -> Vec<u8> {
        let clock = self.view.get_epochs().get_sets().get_latest().clock;
        let held_data = match request.request {
            Request::Headers(request) => {
                Some(HeldData::Headers(Vec::from_iter(self.find_reported_header(&request.root))))
            }
            Request::Body(request) => {
                self.find_recent_block(&request).map(|block| HeldData::Block(block, None))
            }
            Request::State(request) => {
                self.view.get_feed().pin_state(now, clock.timing, &request).map(HeldData::State)
            }
            Request::Epoch(_) => None,
        };
        let task = Task::Serve(ServeTask {
            peer: NodeIndex::OBSERVER,
            topic: Topic::Sync,
            slot: clock.get_slot(now),
            request: request.request,
            held_data,
        });
        match self.executor.run_job(task.into()) {
            JobResult(Ok(TaskOutput::Served(response))) => encode_frame(&response.packet),
            _ => encode_frame(&request.create_refusal()),
        }
    }

    fn find_recent_block(&self, request: &BodyRequest) -> Option<Arc<Block>> {
        let reported = self.view.get_feed().find_block(&request.root);
        reported.or_else(|| Some(self.view.get_recent_block(request.height)?.block))
    }

    /// The header of a recent tip or of a terminal block, whose proofs are a follower's targets.
    fn find_reported_header(&self, root: &Hash) -> Option<BlockHeader> {
        let sets = self.view.get_epochs().get_sets();
        self.view.get_feed().find_header(root).or_else(|| {
            let mut specs = (1..).map_while(|epoch| sets.get_for_epoch(Epoch(epoch)));
            specs.find(|spec| spec.anchor.root == *root).map(|spec| *spec.get_anchor_header())
        })
    }
}
