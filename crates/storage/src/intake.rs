//! The write-ahead log of payment batches, which returns them to the pool after a restart.
//!
//! A segment is a sequence of records, one for each group commit, and then any number of zeros.
//! A process appends only to segments that it created, so nothing is ever written after a torn tail.

use slotfin_types::{Payment, Slot};
use ssz::Encode as _;

use crate::{DataDirectory, DiskFile, OpenMode, Result, error::tolerate_data_loss, record};

pub(crate) const INTAKE_DIRECTORY: &str = "intake";
/// A segment is closed once it has this size.
const SEGMENT_BYTES: u64 = 16 << 20;
/// A record that extends the file is followed by as many zeros as the segment had bytes, up to this
/// limit. The next records overwrite them, so their fsyncs have no file system metadata to commit.
const MAX_PREWRITE_BYTES: u64 = 1 << 20;
/// Such a record indicates a heavy load, at which writing each byte twice would cost more.
const LARGE_RECORD_BYTES: u64 = 32 << 10;

/// The records of such a segment are SSZ pairs of payments and seals.
const BATCHES_SUFFIX: &str = ".batches";
/// The first release wrote such segments, whose records are lists of payments.
const PAYMENTS_SUFFIX: &str = ".log";

/// One group commit.
pub struct IntakeRecord {
    /// The segment that holds it.
    pub segment_number: u64,
    /// The payments of its batches.
    pub payments: Vec<Payment>,
    /// How the payments form batches, in the pool's encoding. Empty in the first release's records.
    pub seals: Vec<u8>,
}

struct Segment {
    path: String,
    number: u64,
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
    active: Option<ActiveSegment>,
    next_number: u64,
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

/// Whether `file` has only zeros from `offset` to its `length`.
pub(crate) fn is_prewritten_tail(file: &dyn DiskFile, offset: u64, length: u64) -> Result<bool> {
    let tail_bytes = length - offset;
    Ok(tail_bytes <= MAX_PREWRITE_BYTES
        && file.read_at(offset, tail_bytes as usize)?.iter().all(|byte| *byte == 0))
}

/// Passes each group commit in the segment `name` to `handle_record`. Fails at an invalid one.
pub(crate) fn read_segment(
    name: &str,
    file: &dyn DiskFile,
    mut handle_record: impl FnMut(Vec<Payment>, Vec<u8>),
) -> Result<()> {
    let (mut offset, length) = (0, file.get_length()?);
    while offset < length {
        let payload = match record::read_payload(file, offset) {
            Err(_) if is_prewritten_tail(file, offset, length)? => break,
            result => result?,
        };
        let (payments, seals) = match name.ends_with(PAYMENTS_SUFFIX) {
            true => (record::decode_payload(file, offset, &payload)?, Vec::new()),
            false => record::decode_payload(file, offset, &payload)?,
        };
        handle_record(payments, seals);
        offset += record::get_record_bytes(payload.len());
    }
    Ok(())
}

/// The length of the intact records at the start of the segment `file`.
pub(crate) fn measure_valid_bytes(file: &dyn DiskFile) -> Result<u64> {
    let mut offset = 0;
    loop {
        match record::read_payload(file, offset) {
            Err(error) if error.is_data_loss() => return Ok(offset),
            payload => offset += record::get_record_bytes(payload?.len()),
        }
    }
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
        let mut closed_segments = Vec::new();
        for name in disk.list_directory(INTAKE_DIRECTORY)? {
            let parse_name = |suffix| crate::disk::parse_numbered_name(&name, suffix);
            let Some(number) = parse_name(BATCHES_SUFFIX).or(parse_name(PAYMENTS_SUFFIX)) else {
                continue;
            };
            let path = format!("{INTAKE_DIRECTORY}/{name}");
            let file = disk.open_file(&path, OpenMode::Update)?;
            let mut segment = Segment { path, number, max_expiry_slot: Slot(0) };
            let result = read_segment(&name, &*file, |mut payments, seals| {
                segment.raise_expiry(&payments);
                // A seal covers the expired payments of its batch too.
                payments.retain(|payment| !seals.is_empty() || is_unexpired(payment));
                if payments.iter().any(is_unexpired) {
                    replay_record(IntakeRecord { segment_number: number, payments, seals });
                }
            });
            if tolerate_data_loss(result)?.is_none() {
                file.set_length(measure_valid_bytes(&*file)?)?;
            }
            // A killed process may not have synced its last record, which this one will confirm.
            file.sync_data()?;
            closed_segments.push(segment);
        }
        let next_number = closed_segments.last().map_or(0, |segment| segment.number + 1);
        let mut log =
            Self { directory: directory.clone(), closed_segments, active: None, next_number };
        log.drop_expired(finalized_slot)?;
        Ok(log)
    }

    /// Makes one record durable with one write and one fsync. Returns the number of its segment.
    pub fn append(&mut self, payments: &[Payment], seals: &[u8]) -> Result<u64> {
        if payments.is_empty() {
            return Ok(self.next_number);
        }
        let mut active = match self.active.take() {
            Some(active) => active,
            None => self.create_segment()?,
        };
        // An SSZ pair of lists starts with their offsets.
        let offsets = [8, 8 + payments.len() * Payment::ENCODED_BYTES];
        let record_bytes = record::get_record_bytes(offsets[1] + seals.len());
        let mut bytes = Vec::with_capacity(record_bytes as usize);
        record::append_record(&mut bytes, |output| {
            offsets.iter().for_each(|offset| (*offset as u32).ssz_append(output));
            payments.iter().for_each(|payment| payment.ssz_append(output));
            output.extend(seals);
        });
        if active.length + record_bytes > active.file_length && record_bytes < LARGE_RECORD_BYTES {
            let zero_count = active.length.min(MAX_PREWRITE_BYTES);
            bytes.resize((record_bytes + zero_count) as usize, 0);
            active.file_length = active.length + bytes.len() as u64;
        }
        active.file.write_at(active.length, &bytes)?;
        active.file.sync_data()?;
        active.length += record_bytes;
        active.segment.raise_expiry(payments);
        let segment_number = active.segment.number;
        if active.length < SEGMENT_BYTES {
            self.active = Some(active);
        } else {
            self.closed_segments.push(active.segment);
        }
        Ok(segment_number)
    }

    /// Removes the closed segments of batches for whose number `is_needed` does not hold.
    pub fn drop_unneeded(&mut self, is_needed: impl Fn(u64) -> bool) -> Result<()> {
        let is_unneeded = |segment: &mut Segment| {
            segment.path.ends_with(BATCHES_SUFFIX) && !is_needed(segment.number)
        };
        (self.closed_segments.extract_if(.., is_unneeded))
            .try_for_each(|segment| self.directory.disk.remove_file(&segment.path))
    }

    /// Removes the segments whose payments all expire at or before `finalized_slot`, the slot of
    /// the finalized tip.
    pub fn drop_expired(&mut self, finalized_slot: Slot) -> Result<()> {
        let is_expired = |segment: &mut Segment| segment.max_expiry_slot <= finalized_slot;
        let expired_active = self.active.take_if(|active| is_expired(&mut active.segment));
        self.closed_segments.extend(expired_active.map(|active| active.segment));
        for segment in self.closed_segments.extract_if(.., is_expired) {
            self.directory.disk.remove_file(&segment.path)?;
        }
        Ok(())
    }

    fn create_segment(&mut self) -> Result<ActiveSegment> {
        let path = format!("{INTAKE_DIRECTORY}/{:012}{BATCHES_SUFFIX}", self.next_number);
        let segment = Segment { path, number: self.next_number, max_expiry_slot: Slot(0) };
        self.next_number += 1;
        let disk = &self.directory.disk;
        let file = disk.open_file(&segment.path, OpenMode::Create)?;
        disk.sync_directory(INTAKE_DIRECTORY)?;
        Ok(ActiveSegment { segment, file, length: 0, file_length: 0 })
    }
}
