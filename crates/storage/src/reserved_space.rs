//! A file that a start removes and creates again after it has pruned, so that the writes before the
//! pruning succeed on a full disk.

use crate::{DataDirectory, OpenMode, Result};

pub(crate) const RESERVE_NAME: &str = "reserved-space";
const RESERVE_BYTES: u64 = 1 << 20;
const WRITE_BYTES: usize = 4 << 10;

impl DataDirectory {
    /// Reserves space for the next start. On a failure, the part that fitted stays reserved.
    pub fn reserve_space(&self) -> Result<()> {
        let file = self.disk.open_file(RESERVE_NAME, OpenMode::Create)?;
        (0..RESERVE_BYTES)
            .step_by(WRITE_BYTES)
            .try_for_each(|offset| file.write_at(offset, &[0xff; WRITE_BYTES]))
    }
}
