//! The record of a data directory's owner and of its `data_loss` flag (L4), and the detection of
//! lost data. A kill or a power loss is never detected as one.

use slotfin_types::{DataLoss, NodeIdentity, NodeIndex};
use ssz_derive::{Decode, Encode};

use crate::{
    Disk, DiskFile, FileId, OpenMode, Result,
    chain::{LOCK_NAME, TIP_NAME},
    data_directory::has_first_format,
    disk::{open_if_present, open_or_create, replace_file},
    double_buffer::{list_copy_paths, read_newest_value},
    error::{fall_back_to_earlier_format, tolerate_data_loss},
    manifest::MANIFEST_NAME,
    record,
    supersession::has_supersession_marker,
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
    /// The identities of the last process that ran on the directory; none for a follower, and before
    /// format version 3.
    #[ssz(skip_serializing, skip_deserializing)]
    pub identities: Vec<NodeIdentity>,
    /// Whether each tracked buffer has held a value or a placeholder; false before format version 3.
    #[ssz(skip_serializing, skip_deserializing)]
    has_placeholders: bool,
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
        Self { owner, data_loss: Some(DataLoss::Restored), ..Self::default() }
    }

    /// Whether no node has opened the directory since it was copied.
    pub(crate) fn is_unused_copy(&self) -> bool {
        self.file_ids.is_empty() && self.owner.is_some()
    }

    /// The stored record; `None` if it is absent or corrupt.
    pub(crate) fn read_file(disk: &dyn Disk) -> Result<Option<Self>> {
        let Some(file) = open_if_present(disk, NODE_RECORD_NAME)? else { return Ok(None) };
        tolerate_data_loss(Self::decode_file(&*file))
    }

    /// Reads the record of any format version.
    pub(crate) fn decode_file(file: &dyn DiskFile) -> Result<Self> {
        let result = record::read_value(file, 0).map(|(record, identities, has_placeholders)| {
            Self { identities, has_placeholders, ..record }
        });
        fall_back_to_earlier_format(result, || record::read_value(file, 0))
    }

    /// The first copies of the tracked buffers that have lost all their content.
    pub(crate) fn list_emptied_paths(&self, disk: &dyn Disk) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for name in TRACKED_NAMES {
            if self.has_placeholders && is_buffer_empty(disk, name)? {
                let [first_path, _] = list_copy_paths(name);
                paths.push(first_path);
            }
        }
        Ok(paths)
    }

    pub(crate) fn write_file(&self, disk: &dyn Disk) -> Result<()> {
        replace_file(
            disk,
            NODE_RECORD_NAME,
            &record::encode_value(&(self, &self.identities, self.has_placeholders)),
        )
    }

    /// The stored record, with the flag set if `disk` shows a loss. It writes nothing.
    pub(crate) fn inspect_disk(disk: &dyn Disk) -> Result<Self> {
        let stored = Self::read_file(disk)?;
        let detected = detect_data_loss(disk, stored.as_ref())?;
        if let Some(cause) = detected {
            tracing::warn!(?cause, "data_dir is empty or has lost data");
        }
        let record = stored.unwrap_or_default();
        let superseded = has_supersession_marker(disk)?.then_some(DataLoss::Replaced);
        Ok(Self { data_loss: detected.or(superseded).or(record.data_loss), ..record })
    }

    /// Saves the record with the ids of the present files, and then removes the signs of a loss,
    /// so that the loss is detected only once.
    pub(crate) fn adopt_files(&mut self, disk: &dyn Disk) -> Result<()> {
        let file_ids = iter_tracked_paths().map(|path| open_or_create(disk, &path)?.get_id());
        self.file_ids = file_ids.collect::<Result<_>>()?;
        disk.sync_directory("")?;
        // An unchanged record is not written, so that a node on a full disk can start and prune.
        if Self::read_file(disk)?.as_ref() != Some(self) {
            self.write_file(disk)?;
        }
        for name in TRACKED_NAMES {
            if is_buffer_corrupt(disk, name)? || is_buffer_empty(disk, name)? {
                truncate_buffer(disk, name)?;
            } else if !self.has_placeholders {
                // An earlier process may have ended before its fsync.
                disk.open_file(&list_copy_paths(name)[0], OpenMode::Update)?.sync_data()?;
            }
        }
        if !std::mem::replace(&mut self.has_placeholders, true) {
            self.write_file(disk)?;
        }
        Ok(())
    }
}

/// Replaces both copies of the double buffer `name` by a placeholder.
pub(crate) fn truncate_buffer(disk: &dyn Disk, name: &str) -> Result<()> {
    let paths = list_copy_paths(name);
    paths.iter().try_for_each(|path| disk.open_file(path, OpenMode::Create)?.sync_data())?;
    let first_copy = disk.open_file(&paths[0], OpenMode::Update)?;
    first_copy.write_at(0, &record::encode_value(&Vec::<u8>::new()))?;
    first_copy.sync_data()
}

fn is_buffer_empty(disk: &dyn Disk, name: &str) -> Result<bool> {
    let first_copy = open_if_present(disk, &list_copy_paths(name)[0])?;
    let length = first_copy.map_or(Ok(0), |file| file.get_length())?;
    Ok(length == 0 && !has_value(disk, name)?)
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
    if let Some(record) = stored {
        is_corrupt |= !record.list_emptied_paths(disk)?.is_empty();
    }
    let is_empty = stored.is_none() && !has_tip && !has_value(disk, LOCK_NAME)?;
    is_corrupt |= stored.is_none() && !is_empty && !has_first_format(disk)?;
    Ok(is_corrupt.then_some(DataLoss::Corrupt).or(is_empty.then_some(DataLoss::Empty)))
}
