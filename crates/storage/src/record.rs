//! The framing of every binary file: `length (u32 LE) || payload || CRC-32 of both (u32 LE)`.

use ssz::{Decode, Encode};

use crate::{DiskFile, Result, StorageError};

/// The offset of the payload in a record.
pub(crate) const PAYLOAD_OFFSET: u64 = 4;

/// The size of a record with `payload_bytes` of payload.
pub(crate) const fn get_record_bytes(payload_bytes: usize) -> u64 {
    payload_bytes as u64 + 8
}

/// Appends to `output` a record whose payload `append_payload` appends.
pub(crate) fn append_record(output: &mut Vec<u8>, append_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend([0; 4]);
    append_payload(output);
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
    output.extend(crc32fast::hash(&output[start..]).to_le_bytes());
}

/// A record with the SSZ encoding of `value`.
pub(crate) fn encode_value(value: &impl Encode) -> Vec<u8> {
    let mut record = Vec::new();
    append_record(&mut record, |output| value.ssz_append(output));
    record
}

/// The payload of `bytes`; `None` unless they are exactly one intact record.
pub(crate) fn verify_record(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (length, payload) = content.split_first_chunk()?;
    (u32::from_le_bytes(*length) as usize == payload.len()
        && crc32fast::hash(content).to_le_bytes() == *checksum)
        .then_some(payload)
}

/// Reads, in one call, the payload of the record at `offset`, which has `length` bytes.
pub(crate) fn read_sized_payload(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
) -> Result<Vec<u8>> {
    let mut bytes = file.read_at(offset, length + 8)?;
    if verify_record(&bytes).is_none() {
        return Err(make_corruption_error(file, offset, "has a wrong checksum"));
    }
    bytes.truncate(length + 4);
    bytes.drain(..4);
    Ok(bytes)
}

/// Reads the payload of the record at `offset`. It allocates at most the file's size.
pub(crate) fn read_payload(file: &dyn DiskFile, offset: u64) -> Result<Vec<u8>> {
    let length = decode_payload::<u32>(file, offset, &file.read_at(offset, 4)?)? as usize;
    if offset + get_record_bytes(length) > file.get_length()? {
        return Err(make_corruption_error(file, offset, "extends past the end of the file"));
    }
    read_sized_payload(file, offset, length)
}

/// Decodes `payload`, which was read from `file` at `offset`.
pub(crate) fn decode_payload<T: Decode>(
    file: &dyn DiskFile,
    offset: u64,
    payload: &[u8],
) -> Result<T> {
    T::from_ssz_bytes(payload)
        .map_err(|error| make_corruption_error(file, offset, &format!("is malformed: {error:?}")))
}

/// Reads and decodes the record at `offset`.
pub(crate) fn read_value<T: Decode>(file: &dyn DiskFile, offset: u64) -> Result<T> {
    let payload = if T::is_ssz_fixed_len() {
        read_sized_payload(file, offset, T::ssz_fixed_len())?
    } else {
        read_payload(file, offset)?
    };
    decode_payload(file, offset, &payload)
}

/// The error for a record at `offset` of which `defect` is true.
pub(crate) fn make_corruption_error(
    file: &dyn DiskFile,
    offset: u64,
    defect: &str,
) -> StorageError {
    StorageError::from_corruption(
        file.get_path(),
        format!("the record at offset {offset} {defect}"),
    )
}
