//! The wire format of a datagram: a channel id and a sequence number (two u64), then a message under
//! ChaCha20-Poly1305, which also authenticates both. Numbers are little-endian.

use std::ops::Range;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use bytes::{Buf as _, BufMut as _};

use super::block::{BlockShape, MAX_CHUNK_BYTES};

const HEADER_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
/// What a datagram adds to a shard.
pub(super) const SHARD_OVERHEAD_BYTES: usize = HEADER_BYTES + 14 + TAG_BYTES;
/// A channel id and a key.
pub(super) const SECRET_BYTES: usize = 40;
pub(super) const MAX_REPORT_RANGES: usize = 32;

/// What a receiver has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Report {
    /// Sequence numbers start at 1.
    pub max_sequence: u64,
    pub datagram_count: u64,
    /// The offsets that need no further copy.
    pub ranges: Vec<Range<u64>>,
}

impl Report {
    pub fn count_datagram_bytes(&self) -> usize {
        HEADER_BYTES + 17 + 16 * self.ranges.len() + TAG_BYTES
    }
}

/// One shard of the chunk at `offset`. Its index and size are valid for `shape`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shard<'a> {
    pub offset: u64,
    pub shape: BlockShape,
    pub index: usize,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Message<'a> {
    /// Kind 0, the offset (u64), the chunk's size (u32), the index (u8) and the bytes.
    Shard(Shard<'a>),
    /// Kind 1, both counters, and the start and the end of each range (all u64).
    Report(Report),
}

impl<'a> Message<'a> {
    fn encode(&self, buffer: &mut Vec<u8>) {
        match self {
            Self::Shard(Shard { offset, shape, index, bytes }) => {
                buffer.put_u8(0);
                buffer.put_u64_le(*offset);
                buffer.put_u32_le(shape.chunk_bytes as u32);
                buffer.put_u8(*index as u8);
                buffer.put_slice(bytes);
            }
            Self::Report(Report { max_sequence, datagram_count, ranges }) => {
                buffer.put_u8(1);
                buffer.put_u64_le(*max_sequence);
                buffer.put_u64_le(*datagram_count);
                for range in ranges {
                    buffer.put_u64_le(range.start);
                    buffer.put_u64_le(range.end);
                }
            }
        }
    }

    fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let (kind, first) = (bytes.try_get_u8().ok()?, bytes.try_get_u64_le().ok()?);
        match kind {
            0 => {
                let chunk_bytes = bytes.try_get_u32_le().ok()? as usize;
                let index = usize::from(bytes.try_get_u8().ok()?);
                first.checked_add(chunk_bytes as u64)?;
                let is_valid_size = (1..=MAX_CHUNK_BYTES).contains(&chunk_bytes);
                let shape = is_valid_size.then(|| BlockShape::new(chunk_bytes))?;
                (index < shape.count_shards() && bytes.len() == shape.shard_bytes)
                    .then_some(Self::Shard(Shard { offset: first, shape, index, bytes }))
            }
            1 => {
                let (datagram_count, mut ranges) = (bytes.try_get_u64_le().ok()?, Vec::new());
                while !bytes.is_empty() && ranges.len() < MAX_REPORT_RANGES {
                    ranges.push(bytes.try_get_u64_le().ok()?..bytes.try_get_u64_le().ok()?);
                }
                let report = Report { max_sequence: first, datagram_count, ranges };
                bytes.is_empty().then_some(Self::Report(report))
            }
            _ => None,
        }
    }
}

/// The channel id that `datagram` claims.
pub(super) fn read_channel_id(mut datagram: &[u8]) -> Option<u64> {
    datagram.try_get_u64_le().ok()
}

/// Protects one direction of one connection.
pub(super) struct DatagramKey {
    pub channel_id: u64,
    key: LessSafeKey,
}

fn create_nonce(sequence: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&sequence.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl DatagramKey {
    pub fn new(secret: &[u8; SECRET_BYTES]) -> Self {
        let mut bytes = secret.as_slice();
        let channel_id = bytes.get_u64_le();
        let key = UnboundKey::new(&CHACHA20_POLY1305, bytes).expect("the key has 32 bytes");
        Self { channel_id, key: LessSafeKey::new(key) }
    }

    /// Appends a datagram to `buffer`. `sequence` must differ in each call.
    pub fn seal_message(&self, sequence: u64, message: &Message, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.put_u64_le(self.channel_id);
        buffer.put_u64_le(sequence);
        message.encode(buffer);
        let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
        let tag =
            self.key.seal_in_place_separate_tag(create_nonce(sequence), Aad::from(header), body);
        buffer.put_slice(tag.expect("a datagram is within the cipher's size limit").as_ref());
    }

    /// The sequence number and the message; `None` if `datagram` is forged or malformed.
    pub fn open_datagram<'a>(&self, datagram: &'a mut [u8]) -> Option<(u64, Message<'a>)> {
        let (header, body) = datagram.split_at_mut_checked(HEADER_BYTES)?;
        let sequence = (&header[8..]).get_u64_le();
        let plaintext = self.key.open_in_place(create_nonce(sequence), Aad::from(header), body);
        Some((sequence, Message::decode(plaintext.ok()?)?))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;

    use super::*;

    fn list_messages() -> [Message<'static>; 2] {
        let shard = Shard { offset: 7, shape: BlockShape::new(3), index: 2, bytes: &[1, 2, 3, 0] };
        let report = Report { max_sequence: 9, datagram_count: 8, ranges: vec![0..5, 6..7] };
        [Message::Shard(shard), Message::Report(report)]
    }

    #[test]
    fn a_datagram_with_a_changed_or_missing_byte_or_another_key_is_refused() {
        let [key, other_key] = [1, 2].map(|byte| DatagramKey::new(&[byte; SECRET_BYTES]));
        for message in list_messages() {
            let mut datagram = Vec::new();
            key.seal_message(5, &message, &mut datagram);
            assert_eq!(read_channel_id(&datagram), Some(key.channel_id));
            assert_eq!(key.open_datagram(&mut datagram.clone()), Some((5, message)));
            assert_eq!(other_key.open_datagram(&mut datagram.clone()), None);
            for index in 0..datagram.len() {
                assert_eq!(key.open_datagram(&mut datagram.clone()[..index]), None);
                let mut changed = datagram.clone();
                changed[index] ^= 1;
                assert_eq!(key.open_datagram(&mut changed), None);
            }
        }
    }

    #[test]
    fn a_mutated_message_is_refused_or_decoded_exactly() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for message in list_messages().iter().cycle().take(10_000) {
            let (mut bytes, mut encoded) = (Vec::new(), Vec::new());
            message.encode(&mut bytes);
            let bytes = slotfin_fuzz::overwrite_bytes(&mut random, &bytes, 2);
            let Some(decoded) = Message::decode(&bytes) else { continue };
            decoded.encode(&mut encoded);
            assert_eq!(encoded, bytes);
            if let Message::Shard(Shard { shape, index, bytes, .. }) = decoded {
                assert!(index < shape.count_shards() && bytes.len() == shape.shard_bytes);
            }
        }
    }
}
