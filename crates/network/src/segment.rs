//! The layer between TLS and frames. A connection is a series of segments, and the contents of its
//! data segments form the frames. So markers and acknowledgements can pass within a frame.

use bytes::{Buf as _, BufMut as _};
use slotfin_egress::{MAX_PERMIT_BYTES, MarkerAcknowledgement};

use crate::{addresses::MAX_MESSAGE_BYTES, frame::FrameError};

/// Kind (u8), then the size of the contents (u24, little-endian).
pub(crate) const HEADER_BYTES: usize = 4;
/// The most acknowledgements of markers in one segment.
pub(crate) const MAX_ACKNOWLEDGEMENTS: usize = 1_024;
const ACKNOWLEDGEMENT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentKind {
    /// The next bytes of the frames.
    Data = 0,
    /// An id (u64), which the receiver acknowledges on the control connection.
    Marker = 1,
    /// Shows that bytes arrived, and needs no answer. It lists markers, each with the time in
    /// milliseconds at which it was read (two u64).
    Acknowledgement = 2,
    /// Requests an answer on an idle connection. It is empty.
    Keepalive = 3,
    /// The data connections that the dialer must replace: one bit for each class (u8).
    RedialRequest = 4,
    /// [`Self::Data`] that needs no answer.
    QuietData = 5,
    /// A message of the address exchange, on a connection that has one.
    Addresses = 6,
}

impl SegmentKind {
    /// Whether its receiver sends something within the acknowledgement delay.
    pub fn needs_answer(self) -> bool {
        matches!(self, Self::Data | Self::Keepalive | Self::RedialRequest)
    }
}

pub(crate) fn encode_header(kind: SegmentKind, byte_count: usize, buffer: &mut Vec<u8>) {
    buffer.put_u8(kind as u8);
    buffer.put_uint_le(byte_count as u64, HEADER_BYTES - 1);
}

pub(crate) fn encode_marker(marker_id: u64, buffer: &mut Vec<u8>) {
    encode_header(SegmentKind::Marker, size_of::<u64>(), buffer);
    buffer.put_u64_le(marker_id);
}

pub(crate) fn encode_redial_request(class_mask: u8, buffer: &mut Vec<u8>) {
    encode_header(SegmentKind::RedialRequest, size_of::<u8>(), buffer);
    buffer.put_u8(class_mask);
}

pub(crate) fn encode_acknowledgements(markers: &[MarkerAcknowledgement], buffer: &mut Vec<u8>) {
    encode_header(SegmentKind::Acknowledgement, markers.len() * ACKNOWLEDGEMENT_BYTES, buffer);
    for marker in markers {
        buffer.put_u64_le(marker.marker_id);
        buffer.put_u64_le(marker.receive_time_ms);
    }
}

pub(crate) fn decode_acknowledgements(bytes: &[u8]) -> impl Iterator<Item = MarkerAcknowledgement> {
    bytes.as_chunks::<ACKNOWLEDGEMENT_BYTES>().0.iter().map(|fields| {
        let mut fields = fields.as_slice();
        MarkerAcknowledgement {
            marker_id: fields.get_u64_le(),
            receive_time_ms: fields.get_u64_le(),
        }
    })
}

/// The kind and the size of the contents, which is valid for that kind.
pub(crate) fn decode_header(bytes: [u8; HEADER_BYTES]) -> Result<(SegmentKind, usize), FrameError> {
    let (kind, size) = (bytes[0], u32::from_le_bytes(bytes) as usize >> 8);
    let is_list = size.is_multiple_of(ACKNOWLEDGEMENT_BYTES)
        && size / ACKNOWLEDGEMENT_BYTES <= MAX_ACKNOWLEDGEMENTS;
    let is_data = (1..=MAX_PERMIT_BYTES as usize).contains(&size);
    match kind {
        0 if is_data => Ok((SegmentKind::Data, size)),
        1 if size == size_of::<u64>() => Ok((SegmentKind::Marker, size)),
        2 if is_list => Ok((SegmentKind::Acknowledgement, size)),
        3 if size == 0 => Ok((SegmentKind::Keepalive, size)),
        4 if size == size_of::<u8>() => Ok((SegmentKind::RedialRequest, size)),
        5 if is_data => Ok((SegmentKind::QuietData, size)),
        6 if size <= MAX_MESSAGE_BYTES => Ok((SegmentKind::Addresses, size)),
        _ => Err(FrameError::InvalidSegment { kind, size }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_have_the_documented_bytes() {
        let (mut bytes, marker) =
            (Vec::new(), MarkerAcknowledgement { marker_id: 7, receive_time_ms: 9 });
        encode_acknowledgements(&[marker], &mut bytes);
        assert_eq!(bytes, [2, 16, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(decode_header([2, 16, 0, 0]), Ok((SegmentKind::Acknowledgement, 16)));
        assert_eq!(Vec::from_iter(decode_acknowledgements(&bytes[HEADER_BYTES..])), [marker]);
    }

    #[test]
    fn a_header_with_an_unknown_kind_or_a_wrong_size_is_refused() {
        for header in [
            [0; 4],
            [0, 1, 0, 1],
            [1, 7, 0, 0],
            [2, 8, 0, 0],
            [2, 0, 0, 1],
            [3, 1, 0, 0],
            [4, 0, 0, 0],
            [5, 0, 0, 0],
            [6, 1, 64, 0],
            [7, 1, 0, 0],
        ] {
            assert!(decode_header(header).is_err(), "{header:?}");
        }
    }
}
