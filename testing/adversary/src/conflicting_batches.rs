//! Signs different valid payments for each peer at the same batch positions.

use slotfin_core::Effect;
use slotfin_types::UnixMs;

use crate::batch_source::{BatchSource, Funding};
use crate::behavior::{Behavior, FaultyNode};

/// The blocks for each slot that one node sends to all peers together.
const CONFLICTING_BLOCKS: f64 = 0.25;
const STREAM_OFFSET: u32 = 0;

#[derive(Default)]
pub(crate) struct ConflictingBatches {
    sources: Vec<BatchSource>,
}

impl Behavior for ConflictingBatches {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        if self.sources.is_empty() {
            let peers = node.list_peers();
            let block_count = CONFLICTING_BLOCKS / peers.len() as f64;
            self.sources.extend(peers.into_iter().map(|peer| {
                BatchSource::new(node, now, STREAM_OFFSET, vec![peer], Funding::Funded, block_count)
            }));
        }
        BatchSource::add_due_batches(&mut self.sources, node, now, effect)
    }
}
