//! A packet as the body of an HTTP response: the length of its body in 4 little-endian bytes, the
//! body, and the padding that gives proofs their modelled size.

use slotfin_types::Packet;

/// The largest frame that a follower reads.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub(super) fn encode_frame(packet: &Packet) -> Vec<u8> {
    let mut frame = [&(packet.body.len() as u32).to_le_bytes()[..], &packet.body].concat();
    frame.resize((frame.len() + packet.padding_bytes as usize).min(MAX_FRAME_BYTES), 0);
    frame
}

/// The bytes that a follower needs of a frame that starts with `prefix`. The rest is padding.
pub fn count_unpadded_bytes(prefix: &[u8]) -> usize {
    let length =
        prefix.first_chunk().map_or(usize::MAX, |length| u32::from_le_bytes(*length) as usize);
    size_of::<u32>() + length.min(Packet::MAX_CHAIN_BODY_BYTES)
}

/// The body in `frame`; `None` if it is truncated or too large.
pub(super) fn decode_frame(frame: &[u8]) -> Option<&[u8]> {
    let (length, rest) = frame.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (body.len() <= Packet::MAX_CHAIN_BODY_BYTES).then_some(body)
}
