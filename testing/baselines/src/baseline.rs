//! The baseline designs, and the slots in which a network uses one.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use slotfin_core::InterceptorFactory;
use slotfin_types::Slot;

use crate::interceptor::BaselineInterceptor;

/// A design with one flat proving job for each slot and aggregator, and no confirm round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Baseline {
    /// The slot's aggregator proves as many votes as fit in the aggregate interval.
    Deadline,
    /// Every node proves all votes. A proposer waits for its own proof on the same first-come
    /// lane, and a node with a stale head skips its duties.
    SharedLane,
    /// The live node with the lowest index proves all votes, in order and whatever their age.
    Backlog,
    /// The slot's aggregator proves exactly a quorum as soon as it has one: the fastest flat job.
    Quorum,
}

/// A baseline and its slots. The proof tree runs in the other slots, because a node accepts no
/// payment until it has finalized a block (R8).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaselineSchedule {
    /// The design.
    pub baseline: Baseline,
    /// The slots whose votes and proposals it handles.
    pub slots: Range<Slot>,
}

impl BaselineSchedule {
    /// Creates the interceptor of every node.
    pub fn into_factory(self) -> InterceptorFactory {
        InterceptorFactory(Arc::new(move |sets, node| {
            Arc::new(BaselineInterceptor::new(&sets.get_latest(), node, self.clone()))
        }))
    }
}
