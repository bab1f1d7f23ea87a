//! Wakes the requests that wait for payments. Each finalized block is matched once against an index
//! of the awaited ids, so a wait costs nothing between its start and its answer.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use parking_lot::Mutex;
use slotfin_types::{BlockHeader, Height, PaymentId, Slot, api::PaymentResponse};
use tokio::sync::Notify;

use crate::{FinalizedBlock, state::ApiState};

/// The payments that are matched in one hold of the lock.
const MATCH_CHUNK_SIZE: usize = 512;

struct Waiter {
    signal: Arc<Notify>,
    /// The statuses of its ids in the blocks since its start.
    answers: Vec<PaymentResponse>,
}

#[derive(Default)]
struct Index {
    /// Each awaited id with its waiter's key. An id starts with its expiry slot, so the first
    /// entries expire first.
    ids: BTreeSet<(PaymentId, u64)>,
    waiters: HashMap<u64, Waiter>,
    last_key: u64,
    /// Counts the events that wake waiters.
    generation: u64,
}

#[derive(Default)]
pub(crate) struct WaitIndex(Mutex<Index>);

impl WaitIndex {
    /// Read it before the statuses that a wait starts from.
    pub(crate) fn get_generation(&self) -> u64 {
        self.0.lock().generation
    }

    pub(crate) fn get_wait_count(&self) -> usize {
        self.0.lock().waiters.len()
    }

    /// Notifies `signal` once one of `ids` may be terminal, or the node can no longer tell. `None` if
    /// that may have happened since `generation`.
    pub(crate) fn register_wait<'a>(
        &'a self,
        ids: &'a [PaymentId],
        generation: u64,
        signal: Arc<Notify>,
    ) -> Option<Wait<'a>> {
        let mut index = self.0.lock();
        (index.generation == generation).then(|| {
            index.last_key += 1;
            let key = index.last_key;
            index.waiters.insert(key, Waiter { signal, answers: Vec::new() });
            index.ids.extend(ids.iter().map(|id| (*id, key)));
            Wait { index: self, ids, key }
        })
    }

    pub(crate) fn wake_all(&self) {
        let mut index = self.0.lock();
        index.generation += 1;
        index.waiters.values().for_each(|waiter| waiter.signal.notify_one());
    }

    fn wake_expired(&self, slot: Slot) {
        let index = self.0.lock();
        for (_, key) in index.ids.iter().take_while(|(id, _)| id.get_expiry_slot() <= slot) {
            index.waiters[key].signal.notify_one();
        }
    }

    fn apply_block(&self, FinalizedBlock { block, payment_ids }: &FinalizedBlock) {
        let (BlockHeader { slot, height, .. }, root) = (block.header, block.header.compute_root());
        self.0.lock().generation += 1;
        let mut signals = Vec::new();
        for (ids, outcomes) in
            payment_ids.chunks(MATCH_CHUNK_SIZE).zip(block.outcomes.chunks(MATCH_CHUNK_SIZE))
        {
            let Index { ids: awaited_ids, waiters, .. } = &mut *self.0.lock();
            for (&id, &outcome) in ids.iter().zip(outcomes) {
                for (_, key) in awaited_ids.range((id, 0)..).take_while(|entry| entry.0 == id) {
                    let waiter = waiters.get_mut(key).expect("each indexed id has a waiter");
                    signals.extend(waiter.answers.is_empty().then(|| waiter.signal.clone()));
                    waiter
                        .answers
                        .push(PaymentResponse::with_block(id, outcome, slot, height, root));
                }
            }
        }
        signals.iter().for_each(|signal| signal.notify_one());
        self.wake_expired(slot);
    }
}

/// A registered wait. Dropping it removes its ids from the index.
pub(crate) struct Wait<'a> {
    index: &'a WaitIndex,
    ids: &'a [PaymentId],
    key: u64,
}

impl Wait<'_> {
    /// Ends the wait, and returns the statuses that blocks gave its ids, sorted by id.
    pub(crate) fn take_answers(&mut self) -> Vec<PaymentResponse> {
        let mut index = self.index.0.lock();
        for id in std::mem::take(&mut self.ids) {
            index.ids.remove(&(*id, self.key));
        }
        let waiter = index.waiters.remove(&self.key);
        drop(index);
        let mut answers = waiter.map_or(Vec::new(), |waiter| waiter.answers);
        answers.sort_unstable_by_key(|answer| answer.id);
        answers
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.take_answers();
    }
}

/// Applies each finalized block to the index.
pub(crate) async fn wake_waits(state: &ApiState) {
    let (mut changes, mut last_height) = (state.subscribe_changes(), Height(0));
    loop {
        let tip_height = state.get_tip().height;
        let blocks: Option<Vec<_>> = (last_height.0 + 1..=tip_height.0)
            .map(|height| state.backend.get_recent_block(Height(height)))
            .collect();
        match blocks.filter(|_| state.check_current().and(state.check_quorum()).is_ok()) {
            Some(blocks) => blocks.iter().for_each(|block| state.waits.apply_block(block)),
            None => state.waits.wake_all(),
        }
        last_height = tip_height;
        if changes.changed().await.is_err() {
            return;
        }
    }
}
