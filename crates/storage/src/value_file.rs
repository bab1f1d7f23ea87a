//! A named value in the data directory, for data whose type storage does not know.

use ssz::{Decode, Encode};

use crate::{
    DataDirectory, Disk, Result,
    double_buffer::{DoubleBuffer, read_newest_value},
};

/// A checksummed value that is replaced atomically.
pub struct ValueFile<T> {
    buffer: DoubleBuffer<T>,
    _directory: DataDirectory,
}

impl<T: Encode + Decode> ValueFile<T> {
    /// Opens or creates the files `<name>.0` and `<name>.1`, and returns the newest intact value.
    pub fn open(directory: &DataDirectory, name: &str) -> Result<(Self, Option<T>)> {
        let (buffer, value) = DoubleBuffer::open(&*directory.disk, name)?;
        Ok((Self { buffer, _directory: directory.clone() }, value))
    }

    /// The newest intact value of `name` on `disk`. It takes no lock, and writes nothing.
    pub fn read_value(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
        read_newest_value(disk, name)
    }

    /// Makes `value` durable.
    pub fn save_value(&mut self, value: &T) -> Result<()> {
        self.buffer.save_value(value)
    }
}
