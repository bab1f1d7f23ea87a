//! Continues after failed reads. Such files may be intact, and no peer may have their content.

use slotfin_storage::{ChainReader, StorageError};
use slotfin_types::Slot;

use crate::{context::Context, job::Task};

/// How long peers may fail to replace a snapshot that the start could not read.
const MAX_STALLED_SLOTS: u64 = 15;

#[derive(Default)]
pub(crate) struct ReadRetries {
    /// The slot of the last `Task::RetryFailedReads`, and whether that task is running.
    slot: Option<Slot>,
    is_running: bool,
    /// The failed read of a snapshot at the start, until the state is at the tip.
    pub snapshot_failure: Option<StorageError>,
    first_stalled_slot: Option<Slot>,
}

impl ReadRetries {
    /// Repeats the failed reads of blocks once in each slot.
    pub fn start_due_retry(&mut self, context: &mut Context, reader: &ChainReader) {
        let slot = Some(context.get_slot());
        if !self.is_running && self.slot != slot && reader.has_read_failure() {
            (self.slot, self.is_running) = (slot, true);
            context.start_task(Task::RetryFailedReads);
        }
    }

    pub fn complete_retry(&mut self) {
        self.is_running = false;
    }

    /// Stops the node once the sync that replaces its unreadable snapshot `is_stalled` for
    /// `MAX_STALLED_SLOTS`. Only a start loads a snapshot.
    pub fn check_sync(&mut self, context: &mut Context, is_stalled: bool) {
        let slot = context.get_slot();
        self.first_stalled_slot = is_stalled.then(|| self.first_stalled_slot.unwrap_or(slot));
        if self.first_stalled_slot.is_some_and(|first| first + MAX_STALLED_SLOTS <= slot)
            && let Some(error) = self.snapshot_failure.take()
        {
            context.emit_error(error.into());
        }
    }
}
