//! Copies the tables of account keys. They only grow, so an earlier backup's are extended in place.

use super::Omissions;
use crate::{
    Disk, Result, StorageError,
    account_keys::table::{self, KeyTable, TABLE_PATHS},
};

fn open_tables(disk: &dyn Disk) -> Result<Vec<KeyTable>> {
    TABLE_PATHS.iter().filter_map(|path| KeyTable::open(disk, path).transpose()).collect()
}

/// Writes both tables from the intact entries of any, and returns the number of keys. It follows the
/// copy of all files that name accounts by index, so it includes their keys. `source_count` is the
/// number of keys of a `source` that is itself a backup.
pub(super) fn copy_key_tables(
    source: &dyn Disk,
    source_count: Option<u32>,
    destination: &dyn Disk,
    omissions: &mut Omissions,
) -> Result<u32> {
    let (mut tables, mut entry_count) = (open_tables(source)?, 0);
    for table in &tables {
        let count = source_count.map_or_else(|| table.count_entries(), Ok)?;
        omissions.omit_if_torn(table.verify_entries(Some(count)))?;
        entry_count = entry_count.max(count);
    }
    for table in open_tables(destination)? {
        entry_count = entry_count.max(table.count_entries()?);
        tables.push(table);
    }
    let mut key_count = 0;
    for indexes in table::split_indexes(0..entry_count) {
        let mut keys = vec![None; indexes.len()];
        for table in &tables {
            for ((key, stored), index) in
                keys.iter_mut().zip(table.read_keys(indexes.clone())?).zip(indexes.clone())
            {
                if key.zip(stored).is_some_and(|(key, stored)| key != stored) {
                    let description = format!(
                        "its key at index {index} differs from that of another table, so one is of another history"
                    );
                    return Err(StorageError::from_corruption(table.get_path(), description));
                }
                *key = key.or(stored);
            }
        }
        let keys = Vec::from_iter(keys.into_iter().map_while(|key| key));
        let bytes = table::encode_entries(indexes.start, keys.iter());
        for path in TABLE_PATHS {
            KeyTable::open_for_update(destination, path)?.save_entries(
                indexes.start,
                &bytes,
                true,
            )?;
        }
        key_count += keys.len() as u32;
        if key_count < indexes.end {
            break;
        }
    }
    Ok(key_count)
}
