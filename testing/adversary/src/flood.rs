//! Fills the peers' pools and blocks. A third of stake broadcasts one and a half blocks of valid
//! payments in each slot, and sends each peer different payments of a sender without an account.

use slotfin_core::Effect;
use slotfin_types::UnixMs;

use crate::batch_source::{BatchSource, Funding};
use crate::behavior::{Behavior, FaultyNode};

/// The blocks for each slot that all stake together would broadcast.
const BROADCAST_BLOCKS: f64 = 4.5;
/// The unfunded blocks for each slot that one node sends to all peers together.
const UNFUNDED_BLOCKS: f64 = 0.125;

#[derive(Default)]
pub(crate) struct Flood {
    sources: Vec<BatchSource>,
}

impl Behavior for Flood {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        if self.sources.is_empty() {
            let (membership, peers) = (&node.spec.membership, node.list_peers());
            let share =
                membership.get_node_stake(node.index).0 as f64 / membership.total_stake().0 as f64;
            let private_blocks = UNFUNDED_BLOCKS / peers.len() as f64;
            self.sources.extend(peers.iter().map(|peer| {
                BatchSource::new(
                    node,
                    now,
                    1 + peer.0,
                    vec![*peer],
                    Funding::Unfunded,
                    private_blocks,
                )
            }));
            self.sources.push(BatchSource::new(
                node,
                now,
                0,
                peers,
                Funding::Funded,
                share * BROADCAST_BLOCKS,
            ));
        }
        BatchSource::add_due_batches(&mut self.sources, node, now, effect)
    }
}
