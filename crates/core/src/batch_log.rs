//! Connects the payment pool to the intake log.

use slotfin_mempool::{LogWrite, Pool, PoolTime};
use slotfin_storage::{DataDirectory, IntakeLog, StorageError};

/// Saves the pool's batches, and deletes them once they are decided.
pub struct BatchLog(IntakeLog);

impl BatchLog {
    /// Opens the intake log, and replays it into `pool`.
    pub fn open(
        time: PoolTime,
        directory: &DataDirectory,
        pool: &mut Pool,
    ) -> Result<Self, StorageError> {
        let log = IntakeLog::open(directory, pool.get_finalized_slot(), |record| {
            pool.restore_record(time, record.segment_number, &record.payments, &record.seals);
        });
        log.map(Self)
    }

    /// Makes `write` durable, which blocks for one fsync. Returns the number of its segment.
    pub fn append_write(&mut self, write: &LogWrite) -> Result<u64, StorageError> {
        let segment_number = self.0.append(&write.to_payments(), &write.encode_seals())?;
        if let Some((finalized_slot, numbers)) = &write.needed_segments {
            self.0.drop_unneeded(|number| number == segment_number || numbers.contains(&number))?;
            self.0.drop_expired(*finalized_slot)?;
        }
        Ok(segment_number)
    }
}
