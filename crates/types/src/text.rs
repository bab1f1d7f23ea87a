//! Text forms of bytes, amounts and addresses.

use std::{
    borrow::Cow,
    fmt,
    fs::File,
    io::{self, Read as _},
    path::Path,
};

use serde::de::{self, Visitor};
use utoipa::openapi::{ObjectBuilder, Type};

/// A string that is not the expected number of hex digits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {byte_count} bytes as {} hex digits, found {text:?}", byte_count * 2)]
pub struct HexError {
    byte_count: usize,
    text: String,
}

pub(crate) const MAX_QUOTED_CHARS: usize = 200;

/// Parses hex in either case, with or without `0x`.
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], HexError> {
    let trimmed = text.trim();
    hex::decode_to_array(trimmed.strip_prefix("0X").unwrap_or(trimmed)).map_err(|_| HexError {
        byte_count: N,
        text: text.chars().take(MAX_QUOTED_CHARS).collect(),
    })
}

/// The text of a user's file: UTF-8, or UTF-16 with a byte order mark. The mark is removed, and
/// invalid bytes become U+FFFD.
pub fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}

/// The limit on a user's JSON file. It holds the genesis of the largest validator set.
pub const MAX_JSON_FILE_BYTES: u64 = 1 << 30;

/// Reads `path` through [`decode_text`]. A file above `max_bytes` is refused without being read,
/// and a pipe or a device after that many bytes.
pub fn read_text_file(path: &Path, max_bytes: u64) -> io::Result<String> {
    read_open_file(File::open(path)?, max_bytes)
}

/// Like [`read_text_file`], for a file that is already open.
pub fn read_open_file(file: File, max_bytes: u64) -> io::Result<String> {
    let mut bytes = Vec::new();
    if file.metadata()?.len() > max_bytes
        || file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64 > max_bytes
    {
        let message = format!("it exceeds {max_bytes} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(decode_text(&bytes).into_owned())
}

/// The host and the port of `address`; `None` unless it has the form `host:port`.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte);
    let port = port.parse().ok().filter(|&port| port > 0)?;
    (!host.is_empty() && host.bytes().all(is_host_byte)).then_some((host, port))
}

/// The JSON schema of `byte_count` bytes in hex.
pub(crate) fn build_hex_schema(byte_count: usize) -> ObjectBuilder {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .description(Some(format!("{byte_count} bytes in hex. Responses use lower case, no `0x`.")))
        .pattern(Some(format!(r"^\s*(0[xX])?[0-9a-fA-F]{{{}}}\s*$", byte_count * 2)))
}

/// Reads a string with the given parser.
pub(crate) struct BytesVisitor<const N: usize, P>(pub fn(&str) -> Result<[u8; N], P>);

impl<const N: usize, P: fmt::Display> Visitor<'_> for BytesVisitor<N, P> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a hex string of {N} bytes")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        self.0(text).map_err(E::custom)
    }
}

/// Serde adapter for amounts and stake: writes a decimal string, reads a string or an integer.
pub mod decimal {
    use super::{MAX_QUOTED_CHARS, Visitor, de, fmt};

    /// Writes `value` as a decimal string.
    pub fn serialize<S: serde::Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    /// Reads a decimal string or an unsigned integer.
    pub fn deserialize<'de, D: de::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(DecimalVisitor)
    }

    struct DecimalVisitor;

    impl Visitor<'_> for DecimalVisitor {
        type Value = u64;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an unsigned 64-bit integer, as a number or a decimal string")
        }

        fn visit_u64<E: de::Error>(self, value: u64) -> Result<u64, E> {
            Ok(value)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
            text.trim().parse().map_err(|_| {
                E::invalid_value(de::Unexpected::Str(&format!("{text:.MAX_QUOTED_CHARS$}")), &self)
            })
        }
    }
}
