//! The signing watermarks (R5), in files of their own so that signing never waits for a block.

use slotfin_types::Watermarks;

use crate::{DataDirectory, Result, double_buffer::DoubleBuffer};

pub(crate) const WATERMARKS_NAME: &str = "watermarks";

/// The durable watermarks of all of a node's validators.
pub struct WatermarkFile {
    buffer: DoubleBuffer<Watermarks>,
    watermarks: Watermarks,
    _directory: DataDirectory,
}

impl WatermarkFile {
    /// Reads the watermarks, which are all zero on an empty disk.
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        let (buffer, stored) = DoubleBuffer::open(&*directory.disk, WATERMARKS_NAME)?;
        Ok(Self { buffer, watermarks: stored.unwrap_or_default(), _directory: directory.clone() })
    }

    /// The durable watermarks.
    pub fn get_watermarks(&self) -> Watermarks {
        self.watermarks
    }

    /// Raises each field to at least that of `watermarks`, with one write and one fsync.
    pub fn save(&mut self, watermarks: Watermarks) -> Result<()> {
        let raised = merge_watermarks(self.watermarks, watermarks);
        self.buffer.save_value(&raised)?;
        self.watermarks = raised;
        Ok(())
    }
}

/// The maximum of each field.
pub(crate) fn merge_watermarks(left: Watermarks, right: Watermarks) -> Watermarks {
    Watermarks {
        source_round: left.source_round.max(right.source_round),
        target_round: left.target_round.max(right.target_round),
        proposal_slot: left.proposal_slot.max(right.proposal_slot),
    }
}
