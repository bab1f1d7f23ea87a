//! Wakes the requests that wait for payments. Each worker matches each finalized block against an
//! index of the ids that its requests await, so a wait costs nothing between its start and its answer.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use slab::Slab;
use slotfin_types::{BlockHeader, Hash, PaymentId, api::PaymentResponse};
use tokio::sync::{Notify, RwLock};

use crate::FinalizedBlock;

/// The waits that are woken together. Their answers share a few writes, which a proxy forwards
/// while the next group is being answered.
const WAKE_GROUP_SIZE: usize = 128;

/// The expiry slot of an id, its next 8 bytes, and a waiter's key. The lowest entries expire first.
type Entry = (u32, u64, u32);

fn create_entry(id: &PaymentId, waiter_key: usize) -> Entry {
    let hash = u64::from_le_bytes(std::array::from_fn(|index| id.0[4 + index]));
    (id.get_expiry_slot().0 as u32, hash, waiter_key as u32)
}

/// A waiter's sequence number and signal.
type Wakeup = (u64, Arc<Notify>);

struct Waiter {
    /// `None` once the waiter is being woken.
    wakeup: Option<Wakeup>,
    /// The matching payments in the blocks since its start, each as a block with its root, and an index.
    /// One block can match all waiters, so their statuses are built only as each of them runs.
    matches: Vec<(Arc<(FinalizedBlock, Hash)>, usize)>,
}

#[derive(Default)]
struct Index {
    entries: BTreeSet<Entry>,
    waiters: Slab<Waiter>,
    last_sequence: u64,
    /// Counts the events that wake waiters.
    generation: u64,
}

impl Index {
    fn apply_block(&mut self, finalized: &FinalizedBlock) -> Vec<Wakeup> {
        let (header, mut wakeups) = (finalized.block.header, Vec::new());
        let (slot, source) = (header.slot, Arc::new((finalized.clone(), header.compute_root())));
        for (index, id) in finalized.payment_ids.iter().enumerate() {
            for &(.., key) in self.entries.range(create_entry(id, 0)..=create_entry(id, usize::MAX))
            {
                let waiter = &mut self.waiters[key as usize];
                waiter.matches.push((source.clone(), index));
                wakeups.extend(waiter.wakeup.take());
            }
        }
        let expired =
            self.entries.iter().take_while(|(expiry_slot, ..)| u64::from(*expiry_slot) <= slot.0);
        wakeups.extend(expired.filter_map(|&(.., key)| self.waiters[key as usize].wakeup.take()));
        wakeups
    }
}

/// The waits of one worker.
#[derive(Default)]
pub(crate) struct WaitIndex {
    index: Mutex<Index>,
    /// Held for writing while waits are being answered.
    admission: RwLock<()>,
}

impl WaitIndex {
    /// Delays a new request until the worker has answered a block's waits. A merchant is waiting for
    /// those, while a new payment has seconds until the next block.
    pub(crate) async fn yield_to_answers(&self) {
        drop(self.admission.read().await);
    }

    /// Read it before the statuses that a wait starts from.
    pub(crate) fn get_generation(&self) -> u64 {
        self.index.lock().generation
    }

    pub(crate) fn get_wait_count(&self) -> usize {
        self.index.lock().waiters.len()
    }

    /// Notifies `signal` once one of `ids` may be terminal, or the node can no longer tell. `None` if
    /// that may have happened since `generation`.
    pub(crate) fn register_wait<'a>(
        &'a self,
        ids: &'a [PaymentId],
        generation: u64,
        signal: Arc<Notify>,
    ) -> Option<Wait<'a>> {
        let mut index = self.index.lock();
        (index.generation == generation).then(|| {
            index.last_sequence += 1;
            let wakeup = Some((index.last_sequence, signal));
            let key = index.waiters.insert(Waiter { wakeup, matches: Vec::new() });
            index.entries.extend(ids.iter().map(|id| create_entry(id, key)));
            Wait { waits: self, ids, key }
        })
    }

    /// Wakes the waiters of [`Self::select_wakeups`], and returns once they have run.
    pub(crate) async fn wake_waiters(&self, blocks: Option<Vec<FinalizedBlock>>) {
        let mut wakeups = self.select_wakeups(blocks);
        // A proxy sends consecutive requests on the same connection.
        wakeups.sort_unstable_by_key(|(sequence, _)| *sequence);
        let _admission = self.admission.write().await;
        for group in wakeups.chunks(WAKE_GROUP_SIZE) {
            group.iter().for_each(|(_, signal)| signal.notify_one());
            // Unlike a yield, a new task runs only after all woken ones.
            let _ = tokio::spawn(async {}).await;
        }
    }

    /// The waiters whose ids `blocks` include or expire; all waiters without `blocks`.
    fn select_wakeups(&self, blocks: Option<Vec<FinalizedBlock>>) -> Vec<Wakeup> {
        let mut index = self.index.lock();
        index.generation += 1;
        match blocks {
            Some(blocks) => blocks.iter().flat_map(|block| index.apply_block(block)).collect(),
            None => {
                index.waiters.iter_mut().filter_map(|(_, waiter)| waiter.wakeup.take()).collect()
            }
        }
    }
}

/// A registered wait. Dropping it removes its ids from the index.
pub(crate) struct Wait<'a> {
    waits: &'a WaitIndex,
    ids: &'a [PaymentId],
    key: usize,
}

impl Wait<'_> {
    /// The statuses from the blocks since the wait's start, sorted by id.
    pub(crate) fn into_answers(self) -> Vec<PaymentResponse> {
        let matches = std::mem::take(&mut self.waits.index.lock().waiters[self.key].matches);
        let mut answers = Vec::from_iter(matches.into_iter().map(|(source, index)| {
            let (FinalizedBlock { block, payment_ids }, root) = &*source;
            let (BlockHeader { slot, height, .. }, outcome) = (block.header, block.outcomes[index]);
            PaymentResponse::with_block(payment_ids[index], outcome, slot, height, *root)
                .with_entry(&block.payments[index], outcome)
        }));
        answers.sort_unstable_by_key(|answer| answer.id);
        answers
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let mut index = self.waits.index.lock();
        for id in self.ids {
            index.entries.remove(&create_entry(id, self.key));
        }
        index.waiters.remove(self.key);
    }
}
