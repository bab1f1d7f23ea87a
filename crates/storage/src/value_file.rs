//! A named value in the data directory, for data whose type storage does not know.

use ssz::{Decode, Encode};

use crate::{DataDirectory, Result, double_buffer::DoubleBuffer};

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

    /// Makes `value` durable.
    pub fn save_value(&mut self, value: &T) -> Result<()> {
        self.buffer.save_value(value)
    }
}
