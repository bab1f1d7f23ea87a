//! Connects the payment pool to the intake log.

use slotfin_mempool::{LogWrite, PaymentPool};
use slotfin_storage::{DataDirectory, IntakeLog, StorageError};
use slotfin_types::{Outgoing, Slot, UnixMs};

/// Saves the pool's batches, and deletes them once they are decided.
pub struct BatchLog {
    pool: PaymentPool,
    log: IntakeLog,
    segment_number: u64,
    pruned_slot: Slot,
}

impl BatchLog {
    /// Opens the intake log, and replays it into `pool`.
    pub fn open(
        now: UnixMs,
        directory: &DataDirectory,
        pool: PaymentPool,
    ) -> Result<Self, StorageError> {
        let pruned_slot = pool.get_state_reader().get_finalized_header().slot;
        let log = IntakeLog::open(directory, pruned_slot, |record| {
            pool.restore_record(now, record.segment_number, &record.payments, &record.seals);
        })?;
        Ok(Self { pool, log, segment_number: 0, pruned_slot })
    }

    /// Makes the result of `PaymentPool::poll_write` durable. Blocks for one fsync.
    pub fn append_write(&mut self, write: &LogWrite) -> Result<(), StorageError> {
        self.segment_number = self.log.append(&write.payments, &write.seals)?;
        Ok(())
    }

    /// Follows [`Self::append_write`]. Returns the receipts to send.
    pub fn finish_write(&self, now: UnixMs) -> Vec<Outgoing> {
        self.pool.finish_write(now, self.segment_number)
    }

    /// Deletes the decided segments, once for each finalized block. Follows [`Self::finish_write`].
    pub fn prune_segments(&mut self) -> Result<(), StorageError> {
        let finalized_slot = self.pool.get_state_reader().get_finalized_header().slot;
        if std::mem::replace(&mut self.pruned_slot, finalized_slot) != finalized_slot {
            let needed_numbers = self.pool.list_needed_segments();
            self.log.drop_unneeded(|number| needed_numbers.contains(&number))?;
            self.log.drop_expired(finalized_slot)?;
        }
        Ok(())
    }
}
