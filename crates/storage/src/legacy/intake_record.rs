//! The records of intake segments up to data format 3, which hold whole payments.

use slotfin_types::Payment;

use crate::{DiskFile, Result, record};

/// The records of such a segment are SSZ pairs of payments and seals.
pub(crate) const BATCHES_SUFFIX: &str = ".batches";
/// The first release wrote such segments, whose records are lists of payments.
pub(crate) const PAYMENTS_SUFFIX: &str = ".log";

/// The payments and seals in `payload`, which is at `offset` in the segment `file` with `suffix`.
pub(crate) fn decode_record(
    suffix: &str,
    file: &dyn DiskFile,
    offset: u64,
    payload: &[u8],
) -> Result<(Vec<Payment>, Vec<u8>)> {
    match suffix {
        PAYMENTS_SUFFIX => Ok((record::decode_payload(file, offset, payload)?, Vec::new())),
        _ => record::decode_payload(file, offset, payload),
    }
}
