//! The finalized states that a node serves from memory. All nodes hold the same recent ones, so a
//! syncing peer downloads one state from many nodes and has almost no blocks to execute after it.

use std::collections::VecDeque;

use slotfin_ledger::Snapshot;
use slotfin_types::{Timing, UnixMs};

use crate::message::StateRequest;

/// The tip's state cannot be verified before its child is finalized. A requester whose proof is one
/// slot old needs the state two blocks below the tip.
const RECENT_STATE_COUNT: usize = 3;
/// A pinned state retains at most one copy of the balances and of its unexpired ids.
const MAX_PINNED_COUNT: usize = 2;

struct PinnedState {
    snapshot: Snapshot,
    pin_time: UnixMs,
    request_time: UnixMs,
}

#[derive(Default)]
pub(crate) struct ServedStates {
    recent: VecDeque<Snapshot>,
    /// The states that peers are downloading.
    pinned: Vec<PinnedState>,
}

impl ServedStates {
    pub fn add_state(&mut self, snapshot: Snapshot) {
        self.recent.push_front(snapshot);
        self.recent.truncate(RECENT_STATE_COUNT);
    }

    pub fn expire_pins(&mut self, now: UnixMs, timing: Timing) {
        self.pinned.retain(|pinned| {
            now.abs_diff(pinned.request_time) < timing.state_pin_idle_ms()
                && now.abs_diff(pinned.pin_time) < timing.state_pin_lifetime_ms()
        });
    }

    /// The highest state that `request` accepts. It stays pinned while it is requested, unless all
    /// pins are in use.
    pub fn pin_state(
        &mut self,
        now: UnixMs,
        timing: Timing,
        request: &StateRequest,
    ) -> Option<Snapshot> {
        let get_height = |snapshot: &Snapshot| snapshot.get_header().height;
        let snapshot =
            (self.recent.iter().chain(self.pinned.iter().map(|pinned| &pinned.snapshot)))
                .filter(|snapshot| {
                    (request.min_height..=request.max_height).contains(&get_height(snapshot))
                })
                .max_by_key(|snapshot| get_height(snapshot))?
                .clone();
        let mut pins = self.pinned.iter_mut();
        if let Some(pinned) =
            pins.find(|pinned| get_height(&pinned.snapshot) == get_height(&snapshot))
        {
            pinned.request_time = now;
            return Some(snapshot);
        }
        if self.pinned.len() == MAX_PINNED_COUNT {
            self.pinned.retain(|pinned| now.abs_diff(pinned.request_time) < timing.slot_ms());
        }
        if self.pinned.len() < MAX_PINNED_COUNT {
            self.pinned.push(PinnedState {
                snapshot: snapshot.clone(),
                pin_time: now,
                request_time: now,
            });
        }
        Some(snapshot)
    }
}
