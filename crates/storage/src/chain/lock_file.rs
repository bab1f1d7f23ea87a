//! The stored lock, in two double buffers.
//!
//! Until the next save of the watermarks, the lock is the only record of a confirm vote's source.
//! A damaged copy cannot be distinguished from a torn one, so each save writes two files, and damage
//! to one of them loses no lock whose save has returned. The save then also overwrites the older
//! copy of the first buffer. Once that write is on the disk, any damage that loses the lock leaves that
//! buffer without a value, which sets the `data_loss` flag. It gets an fsync only on a fast disk,
//! because the confirm vote waits for it.

use super::{CertifiedCheckpoint, LOCK_NAME};
use crate::{
    DataDirectory, Disk, Result, WatermarkFile,
    double_buffer::{DoubleBuffer, read_newest_value},
    node_record::truncate_buffer,
};

/// The name of the double buffer that repeats [`LOCK_NAME`]. Earlier releases did not write it.
pub(crate) const LOCK_MIRROR_NAME: &str = "lock.mirror";

fn select_highest_lock(locks: [Option<CertifiedCheckpoint>; 2]) -> Option<CertifiedCheckpoint> {
    locks.into_iter().flatten().max_by_key(|lock| lock.checkpoint.round)
}

/// The highest intact lock on `disk`. It writes nothing.
pub(crate) fn read_lock(disk: &dyn Disk) -> Result<Option<CertifiedCheckpoint>> {
    let mirrored_lock = read_newest_value(disk, LOCK_MIRROR_NAME)?;
    Ok(select_highest_lock([mirrored_lock, read_newest_value(disk, LOCK_NAME)?]))
}

/// Removes the stored lock, after it has saved the source watermark that the lock implies.
/// No other [`WatermarkFile`] of `directory` may be open.
pub(super) fn discard_lock(directory: &DataDirectory) -> Result<()> {
    let mut watermark_file = WatermarkFile::open(directory)?;
    watermark_file.save(watermark_file.get_watermarks())?;
    truncate_buffer(&*directory.disk, LOCK_MIRROR_NAME)?;
    truncate_buffer(&*directory.disk, LOCK_NAME)
}

pub(super) struct LockFile([DoubleBuffer<CertifiedCheckpoint>; 2]);

impl LockFile {
    /// Opens or creates the files, and returns the highest intact lock, which is then durable. If
    /// only one buffer holds it, the other is repaired.
    pub(super) fn open(disk: &dyn Disk) -> Result<(Self, Option<CertifiedCheckpoint>)> {
        let (buffer, lock) = DoubleBuffer::<CertifiedCheckpoint>::open(disk, LOCK_NAME)?;
        let (mirror, mirrored_lock) = DoubleBuffer::open(disk, LOCK_MIRROR_NAME)?;
        let [round, mirrored_round] =
            [&lock, &mirrored_lock].map(|lock| lock.as_ref().map(|lock| lock.checkpoint.round));
        let (mut buffers, lock) = ([buffer, mirror], select_highest_lock([mirrored_lock, lock]));
        if let Some(lock) = lock.as_ref().filter(|_| round != mirrored_round) {
            match buffers[usize::from(mirrored_round < round)].save_value(lock) {
                // A start must reach the pruning without free space.
                Err(error) if error.is_storage_full() => {}
                result => result?,
            }
        }
        Ok((Self(buffers), lock))
    }

    /// Makes `lock` durable in both buffers, with overlapping fsyncs.
    pub(super) fn save_lock(&mut self, disk: &dyn Disk, lock: &CertifiedCheckpoint) -> Result<()> {
        DoubleBuffer::save_to_all(disk, &mut self.0, lock)?;
        self.0[0].duplicate_saved_value(lock, disk.is_sync_fast())
    }
}
