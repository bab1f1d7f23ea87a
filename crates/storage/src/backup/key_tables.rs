//! Copies the tables of account keys. They only grow, so an earlier backup's are extended in place.
//!
//! The exception are the keys of blocks that operators have reversed, which a node overwrites. Where
//! tables differ, the one that the node writes first counts, and the verification of the copy
//! shows whether it fits the files.

use super::Omissions;
use crate::{
    Disk, Result,
    account_keys::table::{self, KeyTable, TABLE_PATHS},
};

/// The result of [`copy_key_tables`].
pub(super) struct CopiedKeys {
    pub key_count: u32,
    /// Whether they differ from the keys with which the earlier backup's blocks were verified.
    pub replaces_earlier_keys: bool,
}

fn open_tables(disk: &dyn Disk) -> Result<Vec<KeyTable>> {
    TABLE_PATHS.iter().filter_map(|path| KeyTable::open(disk, path).transpose()).collect()
}

/// Writes both tables from the intact entries of any. It follows the copy of all files that name
/// accounts by index, so it includes their keys. `source_count` is the number of keys of a `source`
/// that is itself a backup. The tables go to `backup` if that changes none of its keys.
pub(super) fn copy_key_tables(
    source: &dyn Disk,
    source_count: Option<u32>,
    destination: &dyn Disk,
    backup: Option<&dyn Disk>,
    omissions: &mut Omissions,
) -> Result<CopiedKeys> {
    let (tables, mut entry_count) = (open_tables(source)?, 0);
    for table in &tables {
        let count = source_count.map_or_else(|| table.count_entries(), Ok)?;
        omissions.omit_if_torn(table.verify_entries(Some(count)))?;
        entry_count = entry_count.max(count);
    }
    if let Some(backup) = backup
        && let Some(key_count) = merge_tables(&tables, entry_count, &open_tables(backup)?, backup)?
    {
        return Ok(CopiedKeys { key_count, replaces_earlier_keys: false });
    }
    let key_count = merge_tables(&tables, entry_count, &[], destination)?.unwrap_or_default();
    Ok(CopiedKeys { key_count, replaces_earlier_keys: backup.is_some() })
}

/// Writes the leading keys that any table has to `destination`, and returns their number. It ends
/// with `None` before it would change an intact key of `earlier_tables`.
fn merge_tables(
    tables: &[KeyTable],
    mut entry_count: u32,
    earlier_tables: &[KeyTable],
    destination: &dyn Disk,
) -> Result<Option<u32>> {
    for table in earlier_tables {
        entry_count = entry_count.max(table.count_entries()?);
    }
    let mut key_count = 0;
    for indexes in table::split_indexes(0..entry_count) {
        let mut keys = vec![None; indexes.len()];
        for (table_index, table) in tables.iter().chain(earlier_tables).enumerate() {
            for (key, stored) in keys.iter_mut().zip(table.read_keys(indexes.clone())?) {
                *key = key.or(stored);
                if table_index >= tables.len() && stored.is_some() && stored != *key {
                    return Ok(None);
                }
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
    Ok(Some(key_count))
}
