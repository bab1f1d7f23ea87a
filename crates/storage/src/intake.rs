//! The write-ahead log of payment batches, which returns them to the pool after a restart.
//!
//! A segment is a sequence of records, one for each group commit, and then an end marker. A process
//! appends only to segments that it created, so nothing is ever written after a torn tail.
//!
//! The file of a dropped segment becomes that of a later one. Overwriting it changes no file system
//! metadata, so each fsync writes only the record. What follows the end marker is stale, and so is a
//! record with the number of another segment.

use std::ops::Range;

use slotfin_types::{Payment, Slot};
use ssz::Encode as _;

use crate::{
    DataDirectory, DiskFile, OpenMode, Result, StorageError,
    account_keys::PartyIndexes,
    disk::parse_numbered_name,
    entry_codec::{self, ParsedRun},
    error::tolerate_data_loss,
    legacy::intake_record::{self, BATCHES_SUFFIX, PAYMENTS_SUFFIX},
    record,
};

pub(crate) const INTAKE_DIRECTORY: &str = "intake";
/// A segment is closed once it has this size.
const SEGMENT_BYTES: u64 = 16 << 20;
/// A record that extends the file is followed by as many zeros as the segment had bytes, up to this
/// limit. The next records overwrite them, so their fsyncs have no file system metadata to commit.
const MAX_PREWRITE_BYTES: u64 = 1 << 20;
const PAGE_BYTES: usize = 4_096;
/// A record of this size indicates a heavy load, at which writing each byte twice would cost more.
const LARGE_RECORD_BYTES: u64 = 32 << 10;
/// What a node drops after one block of 262,144 payments, with a margin.
const MAX_SPARE_FILES: usize = 4;
/// No record starts with it: the checksum of an empty one is not zero.
const END_MARKER: [u8; 8] = [0; 8];

/// A record of such a segment is its number (u64), a payment count (u32), their run and the seals.
const SEGMENT_SUFFIX: &str = ".commits";
const SPARE_SUFFIX: &str = ".spare";

/// One group commit.
pub struct IntakeRecord {
    /// The segment that holds it.
    pub segment_number: u64,
    /// The payments of its batches.
    pub payments: Vec<Payment>,
    /// How the payments form batches, in the pool's encoding. Empty in the first release's records.
    pub seals: Vec<u8>,
}

/// The number and the format of a segment.
#[derive(Clone, Copy)]
pub(crate) struct SegmentName {
    number: u64,
    suffix: &'static str,
}

struct Segment {
    name: SegmentName,
    max_expiry_slot: Slot,
}

struct ActiveSegment {
    segment: Segment,
    file: Box<dyn DiskFile>,
    /// The end of the last record.
    length: u64,
    file_length: u64,
}

/// The intake log.
pub struct IntakeLog {
    directory: DataDirectory,
    closed_segments: Vec<Segment>,
    spare_paths: Vec<String>,
    active: Option<ActiveSegment>,
    next_number: u64,
}

/// Writes single pages. Linux caches a larger write as one folio, all of which each record then dirties.
fn write_zeros(file: &dyn DiskFile, mut offsets: Range<u64>) -> Result<()> {
    while !offsets.is_empty() {
        let end = offsets.end.min((offsets.start + 1).next_multiple_of(PAGE_BYTES as u64));
        file.write_at(offsets.start, &[0; PAGE_BYTES][..(end - offsets.start) as usize])?;
        offsets.start = end;
    }
    Ok(())
}

fn get_expiry_slot(payment: &Payment) -> Slot {
    Slot(payment.expiry_slot.into())
}

impl Segment {
    fn raise_expiry(&mut self, payments: &[Payment]) {
        self.max_expiry_slot =
            payments.iter().map(get_expiry_slot).fold(self.max_expiry_slot, Slot::max);
    }
}

impl SegmentName {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        [SEGMENT_SUFFIX, BATCHES_SUFFIX, PAYMENTS_SUFFIX]
            .into_iter()
            .find_map(|suffix| Some(Self { number: parse_numbered_name(name, suffix)?, suffix }))
    }

    fn format_path(self) -> String {
        format!("{INTAKE_DIRECTORY}/{:012}{}", self.number, self.suffix)
    }

    /// Passes the offset and payload of each record in `file` to `handle_payload`. Returns the end of
    /// the last accepted record, and the error that followed it unless the segment ends there.
    pub(crate) fn read_payloads(
        self,
        file: &dyn DiskFile,
        mut handle_payload: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> (u64, Result<()>) {
        let mut offset = 0;
        let mut read_all = || loop {
            let marker_bytes =
                END_MARKER.len().min(file.get_length()?.saturating_sub(offset) as usize);
            if END_MARKER.starts_with(&file.read_at(offset, marker_bytes)?) {
                return Ok(());
            }
            let payload = record::read_payload(file, offset)?;
            if self.suffix == SEGMENT_SUFFIX && !payload.starts_with(&self.number.to_le_bytes()) {
                return Ok(());
            }
            handle_payload(offset, &payload)?;
            offset += record::get_record_bytes(payload.len());
        };
        let result = read_all();
        (offset, result)
    }

    /// Like [`SegmentName::read_payloads`], with the payments and seals of each record.
    pub(crate) fn read_records(
        self,
        directory: &DataDirectory,
        file: &dyn DiskFile,
        mut handle_record: impl FnMut(Vec<Payment>, Vec<u8>),
    ) -> (u64, Result<()>) {
        self.read_payloads(file, |offset, payload| {
            let (payments, seals) = match self.suffix {
                SEGMENT_SUFFIX => decode_record(directory, file, offset, payload)?,
                suffix => intake_record::decode_record(suffix, file, offset, payload)?,
            };
            handle_record(payments, seals);
            Ok(())
        })
    }
}

fn decode_record(
    directory: &DataDirectory,
    file: &dyn DiskFile,
    offset: u64,
    payload: &[u8],
) -> Result<(Vec<Payment>, Vec<u8>)> {
    let parse_payload = || {
        let (count, mut rest) = payload.get(size_of::<u64>()..)?.split_first_chunk()?;
        Some((ParsedRun::take_from(&mut rest, u32::from_le_bytes(*count) as usize)?, rest))
    };
    let (run, seals) = parse_payload()
        .ok_or_else(|| record::make_corruption_error(file, offset, "is malformed"))?;
    let keys = (directory.find_keys(&run.indexes, run.key_checksum)?)
        .ok_or_else(|| StorageError::UnknownAccounts(file.get_path().into()))?;
    Ok((run.complete_entries(keys), seals.to_vec()))
}

impl IntakeLog {
    /// Opens the log and passes the records with payments that expire after `finalized_slot` to
    /// `replay_record`, oldest first. Some may already be in blocks. Torn tails are truncated.
    pub fn open(
        directory: &DataDirectory,
        finalized_slot: Slot,
        mut replay_record: impl FnMut(IntakeRecord),
    ) -> Result<Self> {
        let disk = &directory.disk;
        disk.create_directory(INTAKE_DIRECTORY)?;
        let is_unexpired = |payment: &Payment| get_expiry_slot(payment) > finalized_slot;
        let (mut closed_segments, mut next_number) = (Vec::new(), 0);
        for name in disk.list_directory(INTAKE_DIRECTORY)? {
            // Spare files are not reused, since the numbers of their stale records may be.
            if parse_numbered_name(&name, SPARE_SUFFIX).is_some() {
                disk.remove_file(&format!("{INTAKE_DIRECTORY}/{name}"))?;
            }
            let Some(name) = SegmentName::parse(&name) else { continue };
            let file = disk.open_file(&name.format_path(), OpenMode::Update)?;
            let mut segment = Segment { name, max_expiry_slot: Slot(0) };
            let (length, result) = name.read_records(directory, &*file, |mut payments, seals| {
                segment.raise_expiry(&payments);
                // A seal covers the expired payments of its batch too.
                payments.retain(|payment| !seals.is_empty() || is_unexpired(payment));
                if payments.iter().any(is_unexpired) {
                    replay_record(IntakeRecord { segment_number: name.number, payments, seals });
                }
            });
            match result {
                Err(error @ StorageError::UnknownAccounts(_)) => {
                    tracing::warn!(%error, "skipping the rest of an intake segment");
                    // A later start may have the keys.
                    segment.max_expiry_slot = Slot(u64::MAX);
                }
                result => {
                    if tolerate_data_loss(result)?.is_none() {
                        file.set_length(length)?;
                    }
                }
            }
            // A killed process may not have synced its last record, which this one will confirm.
            file.sync_data()?;
            closed_segments.push(segment);
            next_number = name.number + 1;
        }
        let (directory, spare_paths) = (directory.clone(), Vec::new());
        let mut log = Self { directory, closed_segments, spare_paths, active: None, next_number };
        // The free space may be needed to prune.
        log.drop_segments(0, |segment| segment.max_expiry_slot <= finalized_slot)?;
        Ok(log)
    }

    /// Makes one record durable with one fsync. Returns the number of its segment.
    pub fn append(&mut self, payments: &[Payment], seals: &[u8]) -> Result<u64> {
        self.append_indexed(payments, &[], seals)
    }

    /// Like [`IntakeLog::append`], with the known indexes of the accounts of `payments`.
    pub fn append_indexed(
        &mut self,
        payments: &[Payment],
        known_parties: &[PartyIndexes],
        seals: &[u8],
    ) -> Result<u64> {
        if payments.is_empty() {
            return Ok(self.next_number);
        }
        let mut active = match self.active.take() {
            Some(active) => active,
            None => self.create_segment()?,
        };
        let segment_number = active.segment.name.number;
        let parties = self.directory.account_keys.index_payments(payments, known_parties);
        let mut bytes = Vec::with_capacity(size_of_val(payments) + seals.len());
        record::append_record(&mut bytes, |output| {
            (segment_number, payments.len() as u32).ssz_append(output);
            let entries =
                payments.iter().zip(parties).map(|(payment, indexes)| (payment, indexes, 0));
            entry_codec::append_run(output, entries);
            output.extend(seals);
        });
        let record_bytes = bytes.len() as u64;
        bytes.extend(END_MARKER);
        let end = active.length + bytes.len() as u64;
        active.file.write_at(active.length, &bytes)?;
        if end > active.file_length {
            let is_small = record_bytes < LARGE_RECORD_BYTES;
            active.file_length =
                end + if is_small { active.length.min(MAX_PREWRITE_BYTES) } else { 0 };
            write_zeros(&*active.file, end..active.file_length)?;
        }
        active.file.sync_data()?;
        active.length += record_bytes;
        active.segment.raise_expiry(payments);
        if active.length < SEGMENT_BYTES {
            self.active = Some(active);
        } else {
            self.closed_segments.push(active.segment);
        }
        Ok(segment_number)
    }

    /// Drops the closed segments of batches for whose number `is_needed` does not hold.
    pub fn drop_unneeded(&mut self, is_needed: impl Fn(u64) -> bool) -> Result<()> {
        self.drop_segments(MAX_SPARE_FILES, |Segment { name, .. }| {
            name.suffix != PAYMENTS_SUFFIX && !is_needed(name.number)
        })
    }

    /// Drops the segments whose payments all expire at or before `finalized_slot`, the slot of
    /// the finalized tip.
    pub fn drop_expired(&mut self, finalized_slot: Slot) -> Result<()> {
        let is_expired = |segment: &Segment| segment.max_expiry_slot <= finalized_slot;
        let expired_active = self.active.take_if(|active| is_expired(&active.segment));
        self.closed_segments.extend(expired_active.map(|active| active.segment));
        self.drop_segments(MAX_SPARE_FILES, is_expired)
    }

    fn drop_segments(
        &mut self,
        max_spare_count: usize,
        is_dropped: impl Fn(&Segment) -> bool,
    ) -> Result<()> {
        let disk = &self.directory.disk;
        for Segment { name, .. } in
            self.closed_segments.extract_if(.., |segment| is_dropped(segment))
        {
            if name.suffix == SEGMENT_SUFFIX && self.spare_paths.len() < max_spare_count {
                let path = SegmentName { suffix: SPARE_SUFFIX, ..name }.format_path();
                match disk.rename_file(&name.format_path(), &path) {
                    Err(error) if error.is_not_found() => {}
                    result => self.spare_paths.push(result.map(|()| path)?),
                }
            } else {
                disk.remove_file(&name.format_path())?;
            }
        }
        Ok(())
    }

    fn create_segment(&mut self) -> Result<ActiveSegment> {
        let name = SegmentName { number: self.next_number, suffix: SEGMENT_SUFFIX };
        let (disk, path) = (&self.directory.disk, name.format_path());
        self.next_number += 1;
        let mode =
            match self.spare_paths.pop().map(|spare_path| disk.rename_file(&spare_path, &path)) {
                Some(Ok(())) => OpenMode::Update,
                Some(Err(error)) if !error.is_not_found() => return Err(error),
                _ => OpenMode::Create,
            };
        let file = disk.open_file(&path, mode)?;
        disk.sync_directory(INTAKE_DIRECTORY)?;
        let segment = Segment { name, max_expiry_slot: Slot(0) };
        Ok(ActiveSegment { segment, length: 0, file_length: file.get_length()?, file })
    }
}
