//! Reads and encodes the answers to peers' requests, off the core's thread.

use std::sync::Arc;

use slotfin_ledger::Snapshot;
use slotfin_storage::{ChainReader, SnapshotStore};
use slotfin_types::{Block, BlockHeader, Height};

use crate::{
    EpochRegistry,
    job::{ServeTask, TaskOutput},
    message::{
        BodyPart, BodyRequest, HeaderRun, HeadersRequest, MAX_HEADER_COUNT, Message, PartLayout,
        Request, SnapshotChunk, SnapshotRequest,
    },
    stored_proofs::select_servable_proof,
};

/// What a job, and each header read from disk, count toward a peer's byte quota.
const OPERATION_COST_BYTES: usize = 4_096;

pub(super) struct Server {
    reader: ChainReader,
    snapshots: SnapshotStore,
    layout: PartLayout,
}

impl Server {
    pub fn new(reader: ChainReader, snapshots: SnapshotStore, layout: PartLayout) -> Self {
        Self { reader, snapshots, layout }
    }

    pub fn serve_request(&self, task: ServeTask, epochs: &EpochRegistry) -> TaskOutput {
        let mut read_bytes = 0;
        let message = match task.request {
            Request::Headers(request) => self.read_headers(request, task.headers, &mut read_bytes),
            Request::Body(request) => {
                self.read_body_part(request, task.block, epochs, &mut read_bytes)
            }
            Request::Epoch(status) => epochs
                .find_update(&status, task.slot)
                .map(|update| Message::EpochUpdate((status, update))),
            Request::Snapshot(request) => self.read_snapshot_chunk(request, task.snapshot),
        };
        let message = message.unwrap_or(Message::Unavailable(task.request));
        let response = message.into_packet(task.topic, task.slot);
        let cost_bytes = (OPERATION_COST_BYTES + response.get_wire_bytes().max(read_bytes)) as u64;
        TaskOutput::Served { peer: task.peer, response, cost_bytes }
    }

    /// Continues `headers` with finalized ones.
    fn read_headers(
        &self,
        request: HeadersRequest,
        mut headers: Vec<BlockHeader>,
        read_bytes: &mut usize,
    ) -> Option<Message> {
        while headers.len() < request.max_count.min(MAX_HEADER_COUNT) as usize {
            let (root, height) = match headers.last() {
                Some(child) => (child.parent_root, child.height - 1),
                None => (request.root, request.height?),
            };
            if height < request.min_height {
                break;
            }
            *read_bytes += OPERATION_COST_BYTES;
            match self.reader.read_header(height) {
                Ok(header) if header.compute_root() == root => headers.push(header),
                _ => break,
            }
        }
        (!headers.is_empty()).then_some(Message::Headers(HeaderRun { request, headers }))
    }

    fn read_body_part(
        &self,
        request: BodyRequest,
        held_block: Option<Arc<Block>>,
        epochs: &EpochRegistry,
        read_bytes: &mut usize,
    ) -> Option<Message> {
        let BodyRequest { root, height, part_index, includes_proof } = request;
        let header = match &held_block {
            Some(block) => block.header,
            None => self.reader.read_header(height).ok()?,
        };
        if header.compute_root() != root || part_index >= self.layout.count_parts(&header) {
            return None;
        }
        let (payments, outcomes, change) = match held_block {
            Some(block) => {
                let (payments, outcomes, change) = self.layout.get_part(&block, part_index);
                (payments.to_vec(), outcomes.to_vec(), change)
            }
            None => {
                // The requester verifies the body. The checksum is for this node, which repairs a
                // corrupt block instead of serving it for ever.
                if part_index == 0 {
                    *read_bytes += self.reader.read_block_bytes(height).ok()?.len();
                }
                let indexes = self.layout.compute_part_range(&header, part_index);
                let part = self.reader.read_unverified_part(height, indexes).ok()?;
                (part.payments, part.outcomes, part.change)
            }
        };
        let proof = includes_proof.then(|| self.reader.read_own_proof(height));
        let proof = proof.flatten().filter(|proof| proof.checkpoint.root == root);
        let proof = proof.and_then(|stored| select_servable_proof(epochs.get_sets(), stored));
        Some(Message::Body(BodyPart { request, payments, outcomes, change, proof }))
    }

    fn read_snapshot_chunk(
        &self,
        request: SnapshotRequest,
        held_state: Option<Snapshot>,
    ) -> Option<Message> {
        if let Some(state) = held_state {
            let (height, bytes) =
                (state.get_header().height, state.encode_chunk(request.chunk_index)?);
            return Some(Message::Snapshot(SnapshotChunk { request, height, bytes }));
        }
        let is_requested =
            |height: &Height| (request.min_height..=request.max_height).contains(height);
        let height = self.snapshots.list_heights().ok()?.into_iter().find(is_requested)?;
        let bytes =
            self.snapshots.open_snapshot(height)?.read_chunk(request.chunk_index as usize)?;
        Some(Message::Snapshot(SnapshotChunk { request, height, bytes }))
    }
}
