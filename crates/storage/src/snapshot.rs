//! State snapshots as files of chunks; the ledger defines their content.
//!
//! A file has one record for each chunk, then the table of contents, then the table's offset.
//! A chunk of accounts is stored without the keys, which never change: the key tables have them.
//! It gets its name by a rename after its fsync, so a partial snapshot is never visible.

use slotfin_types::{AccountKey, Height};
use ssz_derive::{Decode, Encode};

use crate::{
    DataDirectory, Disk, DiskFile, OpenMode, Result, StorageError, account_keys::compute_checksum,
    disk::parse_numbered_name, error::fall_back_to_earlier_format, read_failure::ReadFailure,
    record,
};

pub(crate) const SNAPSHOT_DIRECTORY: &str = "snapshots";
const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Bounds the dirty pages of a snapshot, for which a consensus fsync might have to wait.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;

const KEY_BYTES: usize = size_of::<AccountKey>();
const BALANCE_BYTES: usize = size_of::<u64>();
const ACCOUNT_BYTES: usize = KEY_BYTES + BALANCE_BYTES;

/// The keys that a chunk of accounts is stored without.
#[derive(Encode, Decode)]
struct OmittedKeys {
    chunk_index: u32,
    first_account: u32,
    checksum: u32,
}

#[derive(Encode, Decode)]
struct TableOfContents {
    height: Height,
    chunk_offsets: Vec<u64>,
    metadata: Vec<u8>,
    /// By ascending chunk. Data format 3 lacks this field.
    omitted_keys: Vec<OmittedKeys>,
}

impl TableOfContents {
    fn read_record(file: &dyn DiskFile, offset: u64) -> Result<Self> {
        fall_back_to_earlier_format(record::read_value(file, offset), || {
            let (height, chunk_offsets, metadata) = record::read_value(file, offset)?;
            Ok(Self { height, chunk_offsets, metadata, omitted_keys: Vec::new() })
        })
    }
}

/// The snapshots of a data directory. It keeps the two highest.
#[derive(Clone)]
pub struct SnapshotStore {
    directory: DataDirectory,
    read_failure: ReadFailure,
}

/// A snapshot that is being written. Without a commit it is removed by a later start or commit.
pub struct SnapshotWriter {
    store: SnapshotStore,
    file: Box<dyn DiskFile>,
    table: TableOfContents,
    length: u64,
    synced_length: u64,
}

/// An open snapshot. It stays readable after it is removed from the store.
pub struct Snapshot {
    store: SnapshotStore,
    file: Box<dyn DiskFile>,
    table: TableOfContents,
}

fn format_snapshot_path(height: Height) -> String {
    format!("{SNAPSHOT_DIRECTORY}/{height:012}.snapshot")
}

fn format_partial_path(height: Height) -> String {
    format!("{SNAPSHOT_DIRECTORY}/{height:012}.partial")
}

/// The heights of the snapshots on `disk`, highest first.
pub(crate) fn list_heights(disk: &dyn Disk) -> Result<Vec<Height>> {
    list_heights_with_suffix(disk, ".snapshot")
}

/// The height of the snapshot at `path`; `None` for another file.
pub(crate) fn parse_height(path: &str) -> Option<Height> {
    let name = path.strip_prefix(SNAPSHOT_DIRECTORY)?.strip_prefix('/')?;
    parse_numbered_name(name, ".snapshot").map(Height)
}

fn list_heights_with_suffix(disk: &dyn Disk, suffix: &str) -> Result<Vec<Height>> {
    let names = disk.list_directory(SNAPSHOT_DIRECTORY)?;
    let numbers = names.iter().rev().filter_map(|name| parse_numbered_name(name, suffix));
    Ok(numbers.map(Height).collect())
}

impl SnapshotStore {
    /// Opens the store and removes partial snapshots.
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        directory.disk.create_directory(SNAPSHOT_DIRECTORY)?;
        let store = Self { directory: directory.clone(), read_failure: ReadFailure::default() };
        store.remove_partial_files_below(Height(u64::MAX))?;
        Ok(store)
    }

    /// Opens a store that changes no file, and so keeps corrupt and partial snapshots.
    pub fn open_read_only(directory: &DataDirectory) -> Self {
        Self { directory: directory.to_read_only(), read_failure: ReadFailure::default() }
    }

    /// The last read since the previous call that failed without showing a corrupt snapshot.
    pub fn take_read_failure(&self) -> Option<StorageError> {
        self.read_failure.take_error()
    }

    /// The heights of the stored snapshots, highest first.
    pub fn list_heights(&self) -> Result<Vec<Height>> {
        list_heights(&*self.directory.disk)
    }

    /// Starts the snapshot of the state at `height`.
    pub fn create_snapshot(&self, height: Height) -> Result<SnapshotWriter> {
        let file = self.directory.disk.open_file(&format_partial_path(height), OpenMode::Create)?;
        let table = TableOfContents {
            height,
            chunk_offsets: Vec::new(),
            metadata: Vec::new(),
            omitted_keys: Vec::new(),
        };
        Ok(SnapshotWriter { store: self.clone(), file, table, length: 0, synced_length: 0 })
    }

    /// Opens the snapshot at `height`; `None` if it is absent or unreadable. A corrupt one is removed.
    pub fn open_snapshot(&self, height: Height) -> Option<Snapshot> {
        self.remove_if_corrupt(height, self.try_open_snapshot(height))
    }

    /// Removes the snapshot at `height`, if there is one.
    pub fn remove_snapshot(&self, height: Height) -> Result<()> {
        self.directory.disk.remove_file(&format_snapshot_path(height))
    }

    /// Whether all of the snapshot at `height` is readable. It removes nothing.
    pub(crate) fn is_intact(&self, height: Height) -> bool {
        let result = self.try_open_snapshot(height).and_then(|snapshot| snapshot.verify_chunks());
        result.inspect_err(|error| self.read_failure.record_error(error)).is_ok()
    }

    pub(crate) fn try_open_snapshot(&self, height: Height) -> Result<Snapshot> {
        let file = self.directory.disk.open_file(&format_snapshot_path(height), OpenMode::Read)?;
        let footer_offset = file.get_length()?.saturating_sub(record::get_record_bytes(8));
        let table_offset = record::read_value(&*file, footer_offset)?;
        let table = TableOfContents::read_record(&*file, table_offset)?;
        if table.height != height {
            let defect = format!("has height {}, expected {height}", table.height);
            return Err(record::make_corruption_error(&*file, table_offset, &defect));
        }
        Ok(Snapshot { store: self.clone(), file, table })
    }

    fn remove_partial_files_below(&self, limit: Height) -> Result<()> {
        let heights = list_heights_with_suffix(&*self.directory.disk, ".partial")?;
        let mut paths =
            heights.into_iter().filter(|height| *height < limit).map(format_partial_path);
        paths.try_for_each(|path| self.directory.disk.remove_file(&path))
    }

    fn remove_if_corrupt<T>(&self, height: Height, read_result: Result<T>) -> Option<T> {
        if let Err(error) = &read_result
            && !error.is_not_found()
        {
            tracing::warn!(%error, %height, "a snapshot is unreadable");
            self.read_failure.record_error(error);
            if error.is_data_loss()
                && let Err(error) = self.remove_snapshot(height)
            {
                tracing::error!(%error, %height, "a corrupt snapshot stays on disk");
            }
        }
        read_result.ok()
    }
}

impl SnapshotWriter {
    /// Appends the next chunk, which has the key and the balance (u64) of each account from
    /// `first_account` on, and returns the next account. Call [`DataDirectory::update_account_keys`]
    /// first, or the chunk is stored whole.
    pub fn append_accounts(&mut self, first_account: u32, chunk: &[u8]) -> Result<u32> {
        let (accounts, remainder) = chunk.as_chunks::<ACCOUNT_BYTES>();
        let durable_count = self.store.directory.account_keys.get_durable_count();
        let next_account = first_account + accounts.len() as u32;
        if !remainder.is_empty() || next_account > durable_count {
            return self.append_chunk(chunk).map(|()| next_account);
        }
        let keys = accounts
            .iter()
            .map(|account| AccountKey(std::array::from_fn(|offset| account[offset])));
        let (chunk_index, checksum) =
            (self.table.chunk_offsets.len() as u32, compute_checksum(&Vec::from_iter(keys)));
        self.table.omitted_keys.push(OmittedKeys { chunk_index, first_account, checksum });
        self.append_chunk(
            &Vec::from_iter(accounts.iter().map(|account| &account[KEY_BYTES..])).concat(),
        )?;
        Ok(next_account)
    }

    /// Appends the next chunk.
    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        let mut bytes = Vec::with_capacity(record::get_record_bytes(chunk.len()) as usize);
        record::append_record(&mut bytes, |output| output.extend_from_slice(chunk));
        self.file.write_at(self.length, &bytes)?;
        self.table.chunk_offsets.push(self.length);
        self.length += bytes.len() as u64;
        if self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.synced_length = self.length;
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible with `metadata`, then removes superseded ones.
    pub fn commit(self, metadata: &[u8]) -> Result<()> {
        let Self { store, file, mut table, length, .. } = self;
        table.metadata = metadata.to_vec();
        file.write_at(
            length,
            &[record::encode_value(&table), record::encode_value(&length)].concat(),
        )?;
        file.sync_data()?;
        let disk = &store.directory.disk;
        disk.rename_file(&format_partial_path(table.height), &format_snapshot_path(table.height))?;
        disk.sync_directory(SNAPSHOT_DIRECTORY)?;
        for height in store.list_heights()?.into_iter().skip(RETAINED_SNAPSHOT_COUNT) {
            store.remove_snapshot(height)?;
            store.remove_partial_files_below(height)?;
        }
        Ok(())
    }
}

impl Snapshot {
    /// The `metadata` of the commit.
    pub fn get_metadata(&self) -> &[u8] {
        &self.table.metadata
    }

    /// Records that the account source was loaded from this snapshot, which has verified the keys that
    /// it omits. [`DataDirectory::update_account_keys`] then compares them in steps, not all at once.
    pub fn record_load(&self) {
        let count = self.table.omitted_keys.last().map_or(0, |keys| keys.first_account);
        self.store.directory.account_keys.set_loaded_count(count);
    }

    /// The number of chunks.
    pub fn get_chunk_count(&self) -> usize {
        self.table.chunk_offsets.len()
    }

    /// The chunk at `index`; `None` if it is out of range, lacks its keys or is unreadable. A corrupt
    /// one removes the snapshot.
    pub fn read_chunk(&self, index: usize) -> Option<Vec<u8>> {
        let result = (index < self.get_chunk_count()).then(|| self.try_read_chunk(index))?;
        self.store.remove_if_corrupt(self.table.height, result)
    }

    fn try_read_chunk(&self, index: usize) -> Result<Vec<u8>> {
        let TableOfContents { chunk_offsets, omitted_keys, .. } = &self.table;
        let payload = record::read_payload(&*self.file, chunk_offsets[index])?;
        let Ok(position) =
            omitted_keys.binary_search_by_key(&index, |keys| keys.chunk_index as usize)
        else {
            return Ok(payload);
        };
        let OmittedKeys { first_account, checksum, .. } = omitted_keys[position];
        let balances = payload.as_chunks::<BALANCE_BYTES>().0;
        let indexes = first_account..first_account.saturating_add(balances.len() as u32);
        let keys = (self.store.directory.find_key_range(indexes, checksum)?)
            .ok_or_else(|| StorageError::UnknownAccounts(self.file.get_path().into()))?;
        let mut chunk = Vec::with_capacity(ACCOUNT_BYTES * keys.len());
        for (key, balance) in keys.iter().zip(balances) {
            chunk.extend_from_slice(&key.0);
            chunk.extend_from_slice(balance);
        }
        Ok(chunk)
    }

    pub(crate) fn verify_chunks(&self) -> Result<()> {
        (0..self.get_chunk_count()).try_for_each(|index| self.try_read_chunk(index).map(drop))
    }
}
