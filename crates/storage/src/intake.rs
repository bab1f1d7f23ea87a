//! The write-ahead log of acknowledged payments, which returns them to the pool after a restart.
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

struct Segment {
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

fn format_segment_path(number: u64) -> String {
    format!("{INTAKE_DIRECTORY}/{number:012}.log")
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
fn is_prewritten_tail(file: &dyn DiskFile, offset: u64, length: u64) -> Result<bool> {
    let tail_bytes = length - offset;
    Ok(tail_bytes <= MAX_PREWRITE_BYTES
        && file.read_at(offset, tail_bytes as usize)?.iter().all(|byte| *byte == 0))
}

/// Passes each group commit in `file` to `handle_payments`, and fails at the first invalid one.
pub(crate) fn read_segment(
    file: &dyn DiskFile,
    mut handle_payments: impl FnMut(Vec<Payment>),
) -> Result<()> {
    let (mut offset, length) = (0, file.get_length()?);
    while offset < length {
        let payload = match record::read_payload(file, offset) {
            Err(_) if is_prewritten_tail(file, offset, length)? => break,
            result => result?,
        };
        handle_payments(record::decode_payload(file, offset, &payload)?);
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
    /// Opens the log and passes the payments that expire after `finalized_slot` to
    /// `replay_payments`, oldest first. Some may already be in blocks. Torn tails are truncated.
    pub fn open(
        directory: &DataDirectory,
        finalized_slot: Slot,
        mut replay_payments: impl FnMut(Vec<Payment>),
    ) -> Result<Self> {
        let disk = &directory.disk;
        disk.create_directory(INTAKE_DIRECTORY)?;
        let mut closed_segments = Vec::new();
        for name in disk.list_directory(INTAKE_DIRECTORY)? {
            let Some(number) = crate::disk::parse_numbered_name(&name, ".log") else { continue };
            let file = disk.open_file(&format_segment_path(number), OpenMode::Update)?;
            let (mut segment, mut valid_bytes) = (Segment { number, max_expiry_slot: Slot(0) }, 0);
            let result = read_segment(&*file, |mut payments| {
                valid_bytes += record::get_record_bytes(payments.len() * Payment::ENCODED_BYTES);
                segment.raise_expiry(&payments);
                payments.retain(|payment| get_expiry_slot(payment) > finalized_slot);
                if !payments.is_empty() {
                    replay_payments(payments);
                }
            });
            if tolerate_data_loss(result)?.is_none() {
                file.set_length(valid_bytes)?;
            }
            closed_segments.push(segment);
        }
        let next_number = closed_segments.last().map_or(0, |segment| segment.number + 1);
        let mut log =
            Self { directory: directory.clone(), closed_segments, active: None, next_number };
        log.drop_expired(finalized_slot)?;
        Ok(log)
    }

    /// Makes `payments` durable with one write and one fsync. For a group commit, pass everything
    /// that was queued during the previous call.
    pub fn append(&mut self, payments: &[Payment]) -> Result<()> {
        if payments.is_empty() {
            return Ok(());
        }
        let mut active = match self.active.take() {
            Some(active) => active,
            None => self.create_segment()?,
        };
        let record_bytes = record::get_record_bytes(payments.len() * Payment::ENCODED_BYTES);
        let mut bytes = Vec::with_capacity(record_bytes as usize);
        record::append_record(&mut bytes, |output| {
            payments.iter().for_each(|payment| payment.ssz_append(output));
        });
        if active.length + record_bytes > active.file_length {
            let zero_count = active.length.min(MAX_PREWRITE_BYTES);
            bytes.resize((record_bytes + zero_count) as usize, 0);
            active.file_length = active.length + bytes.len() as u64;
        }
        active.file.write_at(active.length, &bytes)?;
        active.file.sync_data()?;
        active.length += record_bytes;
        active.segment.raise_expiry(payments);
        if active.length < SEGMENT_BYTES {
            self.active = Some(active);
        } else {
            self.closed_segments.push(active.segment);
        }
        Ok(())
    }

    /// Removes the segments whose payments all expire at or before `finalized_slot`, the slot of
    /// the finalized tip.
    pub fn drop_expired(&mut self, finalized_slot: Slot) -> Result<()> {
        let is_expired = |segment: &mut Segment| segment.max_expiry_slot <= finalized_slot;
        let expired_active = self.active.take_if(|active| is_expired(&mut active.segment));
        self.closed_segments.extend(expired_active.map(|active| active.segment));
        for segment in self.closed_segments.extract_if(.., is_expired) {
            self.directory.disk.remove_file(&format_segment_path(segment.number))?;
        }
        Ok(())
    }

    fn create_segment(&mut self) -> Result<ActiveSegment> {
        let segment = Segment { number: self.next_number, max_expiry_slot: Slot(0) };
        self.next_number += 1;
        let disk = &self.directory.disk;
        let file = disk.open_file(&format_segment_path(segment.number), OpenMode::Create)?;
        disk.sync_directory(INTAKE_DIRECTORY)?;
        Ok(ActiveSegment { segment, file, length: 0, file_length: 0 })
    }
}
