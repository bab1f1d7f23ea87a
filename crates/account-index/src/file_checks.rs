//! Checks the fields that `fjall` 3 uses without a checksum when it opens a database. A damaged one
//! would make it omit a table, panic, or abort on an allocation.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    path::Path,
};

use xxhash_rust::xxh3::xxh3_128;

use crate::IndexError;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
/// Far above the number of batches of any index. The database panics at 2^63.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 48;
/// Far above the size of the coverage record, which is the largest value.
const MAX_VALUE_BYTES: u32 = 16 << 20;

/// Fails if a manifest or a journal of the closed database in `directory` is corrupt.
pub(crate) fn check_files(directory: &Path) -> Result<(), IndexError> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let is_valid = if path.is_dir() {
            check_files(&path).map(|()| true)?
        } else if path.ends_with("current") {
            is_manifest_valid(&path)?
        } else if path.extension().is_some_and(|extension| extension == "jnl") {
            match is_journal_valid(&path) {
                // The database discards a torn batch.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => true,
                result => result?,
            }
        } else {
            true
        };
        if !is_valid {
            return Err(IndexError::Corrupt(path));
        }
    }
    Ok(())
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// The file at `current_path` has the id of a keyspace's manifest, and its checksum.
fn is_manifest_valid(current_path: &Path) -> io::Result<bool> {
    let file = &mut File::open(current_path)?;
    let id = u64::from_le_bytes(read_array(file)?);
    let checksum = u128::from_le_bytes(read_array(file)?);
    Ok(xxh3_128(&fs::read(current_path.with_file_name(format!("v{id}")))?) == checksum)
}

/// Whether all sequence numbers and lengths are within their limits. Any other wrong sequence number
/// loses at most whole batches, which the block markers reveal.
fn is_journal_valid(path: &Path) -> io::Result<bool> {
    let reader = &mut BufReader::new(File::open(path)?);
    loop {
        match read_array(reader)? {
            [START_TAG] => {
                let _item_count: [u8; 4] = read_array(reader)?;
                if u64::from_le_bytes(read_array(reader)?) > MAX_SEQUENCE_NUMBER {
                    return Ok(false);
                }
            }
            [ITEM_TAG] => {
                let [_value_type, compression, _keyspace_id @ ..]: [u8; 10] = read_array(reader)?;
                let key_bytes = u16::from_le_bytes(read_array(reader)?);
                let value_bytes = u32::from_le_bytes(read_array(reader)?);
                // 0 if the write was torn here, because the journal is preallocated.
                let stored_bytes = u32::from_le_bytes(read_array(reader)?);
                if value_bytes.max(stored_bytes) > MAX_VALUE_BYTES
                    || (compression == 0 && ![0, value_bytes].contains(&stored_bytes))
                {
                    return Ok(false);
                }
                reader.seek_relative(i64::from(key_bytes) + i64::from(stored_bytes))?;
            }
            [END_TAG] => {
                let _checksum_and_magic: [u8; 12] = read_array(reader)?;
            }
            _ => return Ok(true),
        }
    }
}
