//! The maximum lengths of SSZ lists. The plain decoder has none, and reserves an item for each 4 bytes
//! of its input.

use ssz::{Decode, DecodeError};

/// Decodes a list, unless it has more than `max_length` items.
pub fn decode_list<T: Decode>(bytes: &[u8], max_length: usize) -> Result<Vec<T>, DecodeError> {
    if !T::is_ssz_fixed_len() {
        return ssz::decode_list_of_variable_length_items(bytes, Some(max_length));
    }
    match bytes.len().div_ceil(T::ssz_fixed_len()) {
        length if length <= max_length => Vec::from_ssz_bytes(bytes),
        length => Err(DecodeError::BytesInvalid(format!(
            "the list has {length} items, expected at most {max_length}"
        ))),
    }
}

/// Declares the module `$name`, with which `#[ssz(with = "$name")]` refuses a list of over `$max_length`
/// items before it is decoded.
#[macro_export]
macro_rules! define_list_limit {
    ($name:ident, $max_length:expr) => {
        mod $name {
            pub(super) mod encode {
                pub fn is_ssz_fixed_len() -> bool {
                    false
                }

                pub fn ssz_fixed_len() -> usize {
                    ssz::BYTES_PER_LENGTH_OFFSET
                }

                pub fn ssz_bytes_len(list: &impl ssz::Encode) -> usize {
                    list.ssz_bytes_len()
                }

                pub fn ssz_append(list: &impl ssz::Encode, buffer: &mut Vec<u8>) {
                    list.ssz_append(buffer);
                }
            }

            pub(super) mod decode {
                #[allow(
                    unused_imports,
                    reason = "`$max_length` may name the caller's constants"
                )]
                use super::super::*;
                pub use super::encode::{is_ssz_fixed_len, ssz_fixed_len};

                pub fn from_ssz_bytes<T: ssz::Decode>(
                    bytes: &[u8],
                ) -> Result<Vec<T>, ssz::DecodeError> {
                    $crate::decode_list(bytes, $max_length)
                }
            }
        }
    };
}
