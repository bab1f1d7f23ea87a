//! One copy of the account keys on disk. The entry at an index is the key and a CRC-32 of it that
//! starts from that index, so a damaged entry costs no other.

use std::ops::Range;

use slotfin_types::AccountKey;

use crate::{
    Disk, DiskFile, Result, StorageError,
    disk::{open_if_present, open_or_create},
};

pub(crate) const KEYS_DIRECTORY: &str = "account-keys";
pub(crate) const TABLE_PATHS: [&str; 2] = ["account-keys/0.keys", "account-keys/1.keys"];
const KEY_BYTES: usize = size_of::<AccountKey>();
pub(crate) const ENTRY_BYTES: usize = KEY_BYTES + size_of::<u32>();
const READ_ENTRY_COUNT: u32 = 1 << 16;

type Entry = [u8; ENTRY_BYTES];

fn compute_offset(index: u32) -> u64 {
    u64::from(index) * ENTRY_BYTES as u64
}

fn encode_entry(index: u32, key: &AccountKey) -> Entry {
    let (mut hasher, mut entry) = (crc32fast::Hasher::new_with_initial(index), [0; ENTRY_BYTES]);
    hasher.update(&key.0);
    entry[..KEY_BYTES].copy_from_slice(&key.0);
    entry[KEY_BYTES..].copy_from_slice(&hasher.finalize().to_le_bytes());
    entry
}

fn get_key(entry: &Entry) -> AccountKey {
    AccountKey(std::array::from_fn(|offset| entry[offset]))
}

fn decode_entry(index: u32, entry: &Entry) -> Option<AccountKey> {
    Some(get_key(entry)).filter(|key| encode_entry(index, key) == *entry)
}

/// The entries of `keys`, the first of which has `first_index`.
pub(crate) fn encode_entries<'a>(
    first_index: u32,
    keys: impl Iterator<Item = &'a AccountKey>,
) -> Vec<u8> {
    Vec::from_iter((first_index..).zip(keys).map(|(index, key)| encode_entry(index, key)))
        .into_flattened()
}

pub(crate) struct KeyTable(Box<dyn DiskFile>);

impl KeyTable {
    /// `None` if the table is absent.
    pub(crate) fn open(disk: &dyn Disk, path: &str) -> Result<Option<Self>> {
        Ok(open_if_present(disk, path)?.map(Self))
    }

    pub(crate) fn open_for_update(disk: &dyn Disk, path: &str) -> Result<Self> {
        disk.create_directory(KEYS_DIRECTORY)?;
        let file = open_or_create(disk, path)?;
        if file.get_length()? == 0 {
            disk.sync_directory(KEYS_DIRECTORY)?;
        }
        Ok(Self(file))
    }

    /// The number of whole entries, intact or not.
    pub(crate) fn count_entries(&self) -> Result<u32> {
        Ok((self.0.get_length()? / ENTRY_BYTES as u64).try_into().unwrap_or(u32::MAX))
    }

    /// `None` if the table lacks one of the entries.
    fn read_bytes(&self, indexes: Range<u32>) -> Result<Option<Vec<u8>>> {
        match self.0.read_at(compute_offset(indexes.start), indexes.len() * ENTRY_BYTES) {
            Err(error) if error.is_data_loss() => Ok(None),
            result => result.map(Some),
        }
    }

    /// `None` if the entry is absent or corrupt.
    pub(crate) fn read_key(&self, index: u32) -> Result<Option<AccountKey>> {
        let bytes = self.read_bytes(index..index.saturating_add(1))?.unwrap_or_default();
        Ok(bytes.first_chunk().and_then(|entry| decode_entry(index, entry)))
    }

    /// The keys at `indexes`, which the caller verifies.
    pub(crate) fn read_unverified_keys(
        &self,
        indexes: Range<u32>,
    ) -> Result<Option<Vec<AccountKey>>> {
        Ok(self.read_bytes(indexes)?.map(|bytes| bytes.as_chunks().0.iter().map(get_key).collect()))
    }

    /// Each of the keys at `indexes`; `None` for an absent or corrupt entry.
    pub(crate) fn read_keys(&self, indexes: Range<u32>) -> Result<Vec<Option<AccountKey>>> {
        let Some(bytes) = self.read_bytes(indexes.clone())? else {
            return indexes.map(|index| self.read_key(index)).collect();
        };
        Ok(indexes
            .zip(bytes.as_chunks().0)
            .map(|(index, entry)| decode_entry(index, entry))
            .collect())
    }

    /// Makes `bytes`, the entries from `first_index` on, durable. Unless they are `is_new` to this
    /// process, equal stored ones are durable already.
    pub(crate) fn save_entries(&self, first_index: u32, bytes: &[u8], is_new: bool) -> Result<()> {
        let indexes = first_index..first_index + (bytes.len() / ENTRY_BYTES) as u32;
        // The failed fsync of an earlier process leaves the last entries readable, but not dirty.
        let is_last_write = is_new && indexes.end >= self.count_entries()?;
        let is_stored = || match self.read_bytes(indexes) {
            // The write replaces a bad sector, and changes no intact entry.
            Err(error) if error.is_unreadable() => Ok(false),
            stored => stored.map(|stored| stored.as_deref() == Some(bytes)),
        };
        if is_last_write || !is_stored()? {
            self.0.write_at(compute_offset(first_index), bytes)?;
        } else if !is_new {
            return Ok(());
        }
        self.0.sync_data()
    }

    /// Removes what follows both the first `min_count` entries and the last one that may be intact.
    pub(crate) fn remove_torn_tail(&self, min_count: u32) -> Result<()> {
        let mut count = self.count_entries()?;
        while count > min_count && matches!(self.read_key(count - 1), Ok(None)) {
            count -= 1;
        }
        if self.0.get_length()? > compute_offset(count) {
            self.0.set_length(compute_offset(count))?;
        }
        Ok(())
    }

    /// The first index below `max_count` at which `tables` differ. An absent table has no entries.
    pub(crate) fn find_difference(
        tables: [Option<&Self>; 2],
        max_count: Option<u32>,
    ) -> Result<Option<u32>> {
        let [first_count, second_count] =
            tables.map(|table| table.map_or(Ok(0), Self::count_entries));
        let [first_count, second_count] =
            [first_count?, second_count?].map(|count| count.min(max_count.unwrap_or(count)));
        let common_count = first_count.min(second_count);
        if let [Some(first), Some(second)] = tables {
            for indexes in split_indexes(0..common_count) {
                let [left, right] =
                    [first, second].map(|table| table.read_unverified_keys(indexes.clone()));
                let mut pairs = left?.into_iter().flatten().zip(right?.into_iter().flatten());
                if let Some(offset) = pairs.position(|(left, right)| left != right) {
                    return Ok(Some(indexes.start + offset as u32));
                }
            }
        }
        // A kill can leave the second table one write behind.
        let max_lag = tables[1].map_or(0, |_| super::SLICE_KEY_COUNT);
        Ok((first_count < second_count || first_count - second_count > max_lag)
            .then_some(common_count))
    }

    /// Fails unless the first `count` entries are intact. Without `count`, that must hold for all bytes.
    pub(crate) fn verify_entries(&self, count: Option<u32>) -> Result<()> {
        let started_count = self.0.get_length()?.div_ceil(ENTRY_BYTES as u64) as u32;
        for indexes in split_indexes(0..count.unwrap_or(started_count)) {
            let keys = self.read_keys(indexes.clone())?;
            if let Some((index, _)) = indexes.zip(keys).find(|(_, key)| key.is_none()) {
                let description =
                    format!("the key at index {index} is absent or has a wrong checksum");
                return Err(StorageError::from_corruption(self.0.get_path(), description));
            }
        }
        Ok(())
    }
}

/// Splits `indexes` into the ranges of single reads.
pub(crate) fn split_indexes(indexes: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let end = indexes.end;
    (indexes.step_by(READ_ENTRY_COUNT as usize))
        .map(move |start| start..end.min(start.saturating_add(READ_ENTRY_COUNT)))
}
