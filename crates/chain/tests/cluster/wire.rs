//! The encoding of the chain's messages, for tests that inspect or forge them.

use std::sync::Arc;

use slotfin_types::{
    BlockHeader, CertifiedCheckpoint, Hash, Height, Outcome, Packet, Payment, SignedChange, Slot,
    Topic,
};
use ssz_derive::{Decode, Encode};

pub const HEADERS_SELECTOR: u8 = 4;
pub const BODY_SELECTOR: u8 = 5;
pub const STATE_SELECTOR: u8 = 6;
/// The format version and the offset of the message.
const PREFIX: [u8; 5] = [1, 5, 0, 0, 0];

#[derive(Encode, Decode)]
pub struct HeadersRequest {
    pub root: Hash,
    pub height: Option<Height>,
    pub min_height: Height,
    pub max_count: u32,
}

#[derive(Encode, Decode)]
pub struct HeaderRun {
    pub request: HeadersRequest,
    pub headers: Vec<BlockHeader>,
}

#[derive(Encode, Decode, Default)]
pub struct BodyRequest {
    pub root: Hash,
    pub height: Height,
    pub part_index: u32,
    pub includes_proof: bool,
    pub is_backfill: bool,
}

#[derive(Encode, Decode, Default)]
pub struct BodyPart {
    pub request: BodyRequest,
    pub payments: Vec<Payment>,
    pub outcomes: Vec<Outcome>,
    pub change: Option<Arc<SignedChange>>,
    pub part_roots: Vec<Hash>,
    pub proof: Option<CertifiedCheckpoint>,
}

/// The union selector of the message in `packet`; `None` for a packet of the pool.
pub fn get_selector(packet: &Packet) -> Option<u8> {
    matches!(packet.topic, Topic::Sync | Topic::Blocks).then(|| packet.body[PREFIX.len()])
}

/// The same for the frame of an upstream's answer.
pub fn get_frame_selector(frame: &[u8]) -> u8 {
    frame[size_of::<u32>() + PREFIX.len()]
}

pub fn is_state_request(packet: &Packet) -> bool {
    get_selector(packet) == Some(0) && packet.body[PREFIX.len() + 1] == 2
}

pub fn decode_message<T: ssz::Decode>(packet: &Packet) -> T {
    T::from_ssz_bytes(&packet.body[PREFIX.len() + 1..]).unwrap()
}

pub fn encode_message(selector: u8, value: &impl ssz::Encode) -> Packet {
    let mut packet = Packet::new(Topic::Sync, Slot(0), &0u8);
    packet.body = [&PREFIX[..], &[selector], &value.as_ssz_bytes()].concat().into();
    packet
}
