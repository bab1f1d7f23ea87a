//! Sends the node's old votes again under current slot headers.

use std::collections::VecDeque;

use slotfin_core::Effect;
use slotfin_replica::ReplicaInput;
use slotfin_types::{PartialCertificate, UnixMs};

use crate::behavior::{Behavior, FaultyNode};

/// 15 slots of votes and confirm votes.
const REPLAYED_PARTIAL_COUNT: usize = 30;

#[derive(Default)]
pub(crate) struct Replay {
    /// Newest first.
    old_votes: VecDeque<PartialCertificate>,
}

impl Behavior for Replay {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let mut effects = Vec::new();
        if let Effect::Replica(ReplicaInput::VotesSigned(votes)) = &effect {
            effects.extend(self.old_votes.iter().map(|old| node.broadcast_partial(now, old)));
            self.old_votes.push_front(PartialCertificate::clone(votes));
            self.old_votes.truncate(REPLAYED_PARTIAL_COUNT);
        }
        effects.push(effect);
        effects
    }
}
