//! Downloads a peer's newest snapshot. Chunk 0 is verified against the `parent_state_root` of a
//! finalized header, and every other chunk against chunk 0, each on arrival.

use slotfin_ledger::{FinalizedState, Seed, SnapshotLoader};
use slotfin_types::{Height, NodeIndex, Topic};

use super::{HeaderChain, transfer::Transfer};
use crate::{
    context::Context,
    message::{Request, SnapshotChunk, SnapshotRequest},
};

/// The typical size of a chunk.
const CHUNK_BYTES: usize = 1 << 20;
/// The number of snapshots that are started before the sync falls back to blocks.
const MAX_ATTEMPT_COUNT: u32 = 3;

pub(crate) struct SnapshotDownload {
    /// The acceptable heights.
    min_height: Height,
    max_height: Height,
    transfer: Transfer,
    attempt: Option<Attempt>,
    failed_attempt_count: u32,
    seed: Seed,
}

/// A snapshot whose chunk 0 is valid.
struct Attempt {
    loader: SnapshotLoader,
    /// The sender of chunk 0. All peers hold a recent state; usually only this one holds an older.
    peer: NodeIndex,
}

impl SnapshotDownload {
    pub fn new(min_height: Height, max_height: Height, seed: Seed) -> Self {
        let transfer = Transfer::with_one_part(Vec::new());
        Self { min_height, max_height, transfer, attempt: None, failed_attempt_count: 0, seed }
    }

    /// Whether no peer has an acceptable snapshot, or too many have failed to send theirs.
    pub fn has_failed(&self) -> bool {
        self.failed_attempt_count >= MAX_ATTEMPT_COUNT
            || (self.attempt.is_none() && self.transfer.is_stalled())
    }

    pub fn is_complete(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.loader.is_complete())
    }

    /// The received and the total number of chunks.
    pub fn count_chunks(&self) -> (u32, u32) {
        let total_count =
            self.attempt.as_ref().map_or(0, |attempt| attempt.loader.get_chunk_count());
        (self.transfer.get_received_count(), total_count)
    }

    pub fn into_state(self) -> Option<FinalizedState> {
        self.attempt?.loader.finish().ok()
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        // The holder is asked twice before a stall, so one lost packet does not discard the chunks.
        if let Some(attempt) = self.attempt.take_if(|_| self.transfer.is_stalled()) {
            context.peers.record_fault(context.now, attempt.peer);
            self.transfer = Transfer::with_one_part(Vec::new());
            self.failed_attempt_count += 1;
        }
        let (min_height, max_height) = self.get_requested_heights();
        self.transfer.send_requests(context, Topic::Sync, |chunk_index| {
            Request::Snapshot(SnapshotRequest { min_height, max_height, chunk_index })
        });
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &SnapshotRequest) {
        if self.is_own_request(request) {
            self.transfer.handle_unavailable(sender, request.chunk_index);
        }
    }

    /// `finalized_chain` leads to a verified finality proof.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        chunk: &SnapshotChunk,
        finalized_chain: &HeaderChain,
    ) {
        let index = chunk.request.chunk_index;
        if !self.is_own_request(&chunk.request) || !self.transfer.is_expected_part(sender, index) {
            return;
        }
        let result = match &mut self.attempt {
            Some(attempt) => attempt.loader.add_chunk(index, &chunk.bytes).ok(),
            None => self.start_loader(sender, chunk, finalized_chain),
        };
        if result.is_some() {
            self.transfer.record_part(index);
            self.transfer.record_progress();
        } else {
            tracing::warn!(%sender, height = %chunk.height, index, "received a forged snapshot chunk");
            self.transfer.exclude_peer(context, sender);
        }
    }

    fn is_own_request(&self, request: &SnapshotRequest) -> bool {
        (request.min_height, request.max_height) == self.get_requested_heights()
    }

    fn get_requested_heights(&self) -> (Height, Height) {
        let height = self.attempt.as_ref().map(|attempt| attempt.loader.get_header().height);
        height.map_or((self.min_height, self.max_height), |height| (height, height))
    }

    fn start_loader(
        &mut self,
        sender: NodeIndex,
        chunk: &SnapshotChunk,
        finalized_chain: &HeaderChain,
    ) -> Option<()> {
        if !(self.min_height..=self.max_height).contains(&chunk.height) {
            return None;
        }
        let child = finalized_chain.get_header(chunk.height + 1)?;
        let loader = SnapshotLoader::new(child.parent_state_root, &chunk.bytes, self.seed).ok()?;
        let chunk_count = loader.get_chunk_count();
        tracing::info!(%sender, height = %chunk.height, chunk_count, "downloading a snapshot");
        self.transfer = Transfer::new(vec![sender], chunk_count, CHUNK_BYTES);
        self.attempt = Some(Attempt { loader, peer: sender });
        Some(())
    }
}
