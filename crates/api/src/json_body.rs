//! Parses request bodies, at a cost that is no higher for invalid ones.

use serde::Deserialize;
use slotfin_types::api::ErrorCode;

use crate::{ApiError, ApiResult};

/// The limit on escapes and on bytes outside printable ASCII in payments and ids, which need none.
pub(crate) const MAX_SPECIAL_BYTES: usize = 1 << 10;

/// Parses `body`, which may have `max_special_bytes`. A `serde` error quotes a whole string of the
/// wrong type, and takes 45 ns to escape each such byte.
pub(crate) fn parse_body<'a, T: Deserialize<'a>>(
    body: &'a [u8],
    max_special_bytes: usize,
    expected_form: &str,
) -> ApiResult<T> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let refuse = |cause: &dyn std::fmt::Display| {
        let start = String::from_utf8_lossy(&json[..json.len().min(40)]);
        let message = format!("body starting with {start:?} is not {expected_form}: {cause}");
        ApiError::new(ErrorCode::Malformed, message)
    };
    // Sums of `u8` are vectorized.
    let count_special = |chunk: &[u8]| {
        usize::from(chunk.iter().map(|&byte| u8::from(byte >= 0x7f || byte == b'\\')).sum::<u8>())
    };
    let special_bytes: usize = json.chunks(128).map(count_special).sum();
    if special_bytes > max_special_bytes {
        return Err(refuse(&format_args!(
            "it has {special_bytes} escapes or bytes outside printable ASCII, expected at most \
             {max_special_bytes}"
        )));
    }
    serde_json::from_slice(json).map_err(|cause| refuse(&cause))
}
