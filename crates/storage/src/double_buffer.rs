//! A small value that is replaced atomically with one write and one fsync.
//!
//! Saves alternate between the files `<name>.0` and `<name>.1`, so a torn write damages only the
//! copy that is being replaced. Each holds one record: `sequence number (u64 LE) || SSZ value`.
//! An empty record is a placeholder, which tells a buffer without a value from an emptied one.

use std::{collections::BTreeSet, marker::PhantomData};

use ssz::{Decode, Encode};

use crate::{
    Disk, DiskFile, Result,
    disk::{open_if_present, open_or_create},
    error::tolerate_data_loss,
    node_record::TRACKED_NAMES,
    record,
};

pub(crate) struct DoubleBuffer<T> {
    /// The copy that the next save overwrites, then the newest copy.
    files: [Box<dyn DiskFile>; 2],
    sequence_number: u64,
    value_type: PhantomData<T>,
}

/// The sequence number and the value in `file`; `None` if it was never written.
pub(crate) fn read_copy<T: Decode>(file: &dyn DiskFile) -> Result<Option<(u64, T)>> {
    if file.get_length()? == 0 {
        return Ok(None);
    }
    let payload = record::read_payload(file, 0)?;
    if payload.is_empty() {
        return Ok(None);
    }
    let (number, value) = payload.split_at(payload.len().min(8));
    Ok(Some((record::decode_payload(file, 0, number)?, record::decode_payload(file, 0, value)?)))
}

pub(crate) fn list_copy_paths(name: &str) -> [String; 2] {
    [0, 1].map(|index| format!("{name}.{index}"))
}

/// The names of the double buffers on `disk`.
pub(crate) fn list_buffer_names(disk: &dyn Disk) -> Result<BTreeSet<String>> {
    let paths = disk.list_directory("")?;
    // Any other name with `.1` may be a rotated log.
    let names = paths.iter().filter_map(|path| {
        path.strip_suffix(".0")
            .or(path.strip_suffix(".1").filter(|name| TRACKED_NAMES.contains(name)))
    });
    Ok(names.map(String::from).collect())
}

/// The newest intact value of the double buffer `name`. It writes nothing.
pub(crate) fn read_newest_value<T: Decode>(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
    let mut copies = Vec::new();
    for path in list_copy_paths(name) {
        if let Some(file) = open_if_present(disk, &path)? {
            copies.extend(tolerate_data_loss(read_copy(&*file))?.flatten());
        }
    }
    Ok(copies.into_iter().max_by_key(|(number, _)| *number).map(|(_, value)| value))
}

impl<T: Encode + Decode> DoubleBuffer<T> {
    /// Opens or creates both files, and returns the newest intact value.
    pub(crate) fn open(disk: &dyn Disk, name: &str) -> Result<(Self, Option<T>)> {
        let [first_path, second_path] = list_copy_paths(name);
        let mut files = [open_or_create(disk, &first_path)?, open_or_create(disk, &second_path)?];
        disk.sync_directory("")?;
        let (mut sequence_number, mut newest_value, mut newest_index) = (0, None, 1);
        for (index, file) in files.iter().enumerate() {
            let copy = tolerate_data_loss(read_copy(&**file))?;
            // The next save may never come. Damage to a tracked buffer is evidence of data loss.
            if copy.is_none() && !TRACKED_NAMES.contains(&name) {
                file.set_length(0)?;
            }
            if let Some((number, value)) = copy.flatten()
                && number > sequence_number
            {
                (sequence_number, newest_value, newest_index) = (number, Some(value), index);
            }
        }
        files.swap(newest_index, 1);
        // A process killed between its write and its fsync leaves a value that is not durable.
        if newest_value.is_some() {
            files[1].rewrite_and_sync()?;
        }
        Ok((Self { files, sequence_number, value_type: PhantomData }, newest_value))
    }

    /// Makes `value` durable.
    pub(crate) fn save_value(&mut self, value: &T) -> Result<()> {
        self.write_older_copy(value)?;
        self.files[0].sync_data()?;
        self.files.swap(0, 1);
        Ok(())
    }

    /// Makes `value` durable in all `buffers` of `disk`, with overlapping fsyncs.
    pub(crate) fn save_to_all(disk: &dyn Disk, buffers: &mut [Self], value: &T) -> Result<()> {
        buffers.iter_mut().try_for_each(|buffer| buffer.write_older_copy(value))?;
        disk.sync_group(&Vec::from_iter(buffers.iter().map(|buffer| &*buffer.files[0])), "")?;
        buffers.iter_mut().for_each(|buffer| buffer.files.swap(0, 1));
        Ok(())
    }

    /// Writes `value`, which the last save has made durable, to the older copy too.
    /// Both copies then have the same sequence number, and the next save still overwrites this one.
    pub(crate) fn duplicate_saved_value(&self, value: &T, needs_sync: bool) -> Result<()> {
        self.write_record(value)?;
        if needs_sync { self.files[0].sync_data() } else { Ok(()) }
    }

    fn write_older_copy(&mut self, value: &T) -> Result<()> {
        self.sequence_number += 1;
        self.write_record(value)
    }

    fn write_record(&self, value: &T) -> Result<()> {
        let mut bytes = Vec::new();
        record::append_record(&mut bytes, |output| {
            self.sequence_number.ssz_append(output);
            value.ssz_append(output);
        });
        self.files[0].write_at(0, &bytes)
    }
}
