//! The record of a data directory's owner and of its `data_loss` flag (R7), and the detection of
//! lost data. A kill or a power loss is never detected as one.

use slotfin_types::{DataLoss, NodeIndex};
use ssz_derive::{Decode, Encode};

use crate::{
    Disk, FileId, OpenMode, Result,
    chain::{LOCK_NAME, TIP_NAME},
    disk::{open_if_present, open_or_create, replace_file},
    double_buffer::{list_copy_paths, read_newest_value},
    error::tolerate_data_loss,
    manifest::MANIFEST_NAME,
    record,
    watermarks::WATERMARKS_NAME,
};

pub(crate) const NODE_RECORD_NAME: &str = "node-record";
/// The double buffers on which safety rests. Their files are written in place and never replaced.
pub(crate) const TRACKED_NAMES: [&str; 3] = [WATERMARKS_NAME, LOCK_NAME, TIP_NAME];

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct NodeRecord {
    /// `None` until a node has used the directory.
    pub owner: Option<NodeIndex>,
    pub data_loss: Option<DataLoss>,
    /// The ids of the tracked files; empty in a copy, until its first use.
    file_ids: Vec<FileId>,
}

fn iter_tracked_paths() -> impl Iterator<Item = String> {
    TRACKED_NAMES.into_iter().flat_map(list_copy_paths)
}

fn has_value(disk: &dyn Disk, name: &str) -> Result<bool> {
    Ok(read_newest_value::<Vec<u8>>(disk, name)?.is_some())
}

/// The second copy is written only after the first is durable, so one of them must be intact.
pub(crate) fn is_buffer_corrupt(disk: &dyn Disk, name: &str) -> Result<bool> {
    let [_, second_path] = list_copy_paths(name);
    let Some(second_copy) = open_if_present(disk, &second_path)? else { return Ok(false) };
    Ok(second_copy.get_length()? > 0 && !has_value(disk, name)?)
}

impl NodeRecord {
    /// The record of a copy of the directory of `owner`.
    pub(crate) fn for_copy(owner: Option<NodeIndex>) -> Self {
        Self { owner, data_loss: Some(DataLoss::Restored), file_ids: Vec::new() }
    }

    /// Whether no node has opened the directory since it was copied.
    pub(crate) fn is_unused_copy(&self) -> bool {
        self.file_ids.is_empty() && self.owner.is_some()
    }

    /// The stored record; `None` if it is absent or corrupt.
    pub(crate) fn read_file(disk: &dyn Disk) -> Result<Option<Self>> {
        let Some(file) = open_if_present(disk, NODE_RECORD_NAME)? else { return Ok(None) };
        tolerate_data_loss(record::read_value(&*file, 0))
    }

    pub(crate) fn write_file(&self, disk: &dyn Disk) -> Result<()> {
        replace_file(disk, NODE_RECORD_NAME, &record::encode_value(self))
    }

    /// The stored record, with the flag set if `disk` shows a loss. It writes nothing.
    pub(crate) fn inspect_disk(disk: &dyn Disk) -> Result<Self> {
        let stored = Self::read_file(disk)?;
        let detected = detect_data_loss(disk, stored.as_ref())?;
        if let Some(cause) = detected {
            tracing::warn!(?cause, "data_dir is empty or has lost data");
        }
        let record = stored.unwrap_or_default();
        Ok(Self { data_loss: detected.or(record.data_loss), ..record })
    }

    /// Saves the record with the ids of the present files, and then removes the signs of a loss,
    /// so that the loss is detected only once.
    pub(crate) fn adopt_files(&mut self, disk: &dyn Disk) -> Result<()> {
        let file_ids = iter_tracked_paths().map(|path| open_or_create(disk, &path)?.get_id());
        self.file_ids = file_ids.collect::<Result<_>>()?;
        disk.sync_directory("")?;
        self.write_file(disk)?;
        for name in TRACKED_NAMES {
            if is_buffer_corrupt(disk, name)? {
                truncate_buffer(disk, name)?;
            }
        }
        Ok(())
    }
}

/// Empties both copies of the double buffer `name`.
pub(crate) fn truncate_buffer(disk: &dyn Disk, name: &str) -> Result<()> {
    let paths = list_copy_paths(name);
    paths.iter().try_for_each(|path| disk.open_file(path, OpenMode::Create)?.sync_data())
}

fn is_any_file_replaced(disk: &dyn Disk, record: &NodeRecord) -> Result<bool> {
    for (path, recorded_id) in iter_tracked_paths().zip(&record.file_ids) {
        let id = open_if_present(disk, &path)?.map(|file| file.get_id()).transpose()?;
        if !id.is_some_and(|id| id.is_same_file(*recorded_id)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `disk` records the inodes and birth times of its files, and still has those files.
pub fn has_recorded_files(disk: &dyn Disk) -> Result<bool> {
    let Some(record) = NodeRecord::read_file(disk)? else { return Ok(false) };
    Ok(!is_any_file_replaced(disk, &record)?)
}

fn detect_data_loss(disk: &dyn Disk, stored: Option<&NodeRecord>) -> Result<Option<DataLoss>> {
    if let Some(record) = stored
        && is_any_file_replaced(disk, record)?
    {
        return Ok(Some(DataLoss::Replaced));
    }
    if stored.is_none() && open_if_present(disk, MANIFEST_NAME)?.is_some() {
        return Ok(Some(DataLoss::Restored));
    }
    let has_tip = has_value(disk, TIP_NAME)?;
    let mut is_corrupt = (stored.is_none() && open_if_present(disk, NODE_RECORD_NAME)?.is_some())
        || (!has_tip && !disk.list_directory("blocks")?.is_empty());
    for name in TRACKED_NAMES {
        is_corrupt |= is_buffer_corrupt(disk, name)?;
    }
    // A directory with a chain but no record is from a release that kept none.
    let is_empty = stored.is_none() && !has_tip && !has_value(disk, LOCK_NAME)?;
    Ok(is_corrupt.then_some(DataLoss::Corrupt).or(is_empty.then_some(DataLoss::Empty)))
}
