//! The two encodings of a page of records: all records, or `offset (u16 LE) || record` for each that
//! may have changed. The second is used only where it is shorter, so the length tells them apart.

use super::StateSummary;
use crate::state::{Record, RecordPage};

const CHANGE_BYTES: usize = 2 + Record::BYTES;

pub(super) fn encode_page(page: &RecordPage) -> Vec<u8> {
    Vec::from_iter((0..page.get_count()).map(|offset| page.get_record(offset).0)).into_flattened()
}

/// Encodes `page` for the holder of an earlier version, which differs at most at `offsets`.
pub(super) fn encode_changes(page: &RecordPage, mut offsets: Vec<usize>) -> Vec<u8> {
    offsets.retain(|offset| *offset < page.get_count());
    if offsets.len() * CHANGE_BYTES >= page.get_count() * Record::BYTES {
        return encode_page(page);
    }
    let mut bytes = Vec::with_capacity(offsets.len() * CHANGE_BYTES);
    for offset in offsets {
        bytes.extend_from_slice(&(offset as u16).to_le_bytes());
        bytes.extend_from_slice(&page.get_record(offset).0);
    }
    bytes
}

/// The page at `page_index` of the state of `summary`, if `bytes` turn `base` into it.
pub(super) fn decode_page(
    summary: &StateSummary,
    page_index: usize,
    base: Option<&RecordPage>,
    bytes: &[u8],
) -> Option<RecordPage> {
    let record_count = summary.count_page_records(page_index);
    let (mut page, changes) = if bytes.len() == record_count * Record::BYTES {
        let records = bytes.as_chunks().0.iter().copied().map(Record);
        (RecordPage::default(), Vec::from_iter((0..).zip(records)))
    } else {
        let (changes, []) = bytes.as_chunks::<CHANGE_BYTES>() else { return None };
        let changes = changes.iter().filter_map(|change| {
            Some((u16::from_le_bytes(*change.first_chunk()?).into(), Record(*change.last_chunk()?)))
        });
        (base?.clone(), changes.collect())
    };
    if !changes.is_sorted_by(|left, right| left.0 < right.0)
        || changes.last().is_some_and(|(offset, _)| *offset as usize >= record_count)
    {
        return None;
    }
    page.apply_changes(&changes);
    (page.get_count() == record_count
        && page.compute_hash() == summary.record_page_hashes[page_index])
        .then_some(page)
}
