//! One of the chain's requests as an HTTP exchange.

use slotfin_types::{Packet, Slot, Topic};

use super::frame::decode_frame;
use crate::message::{Message, Request};

/// The body of `POST /v1/sync`.
#[derive(Clone, Copy, Debug)]
pub struct SyncRequest {
    pub(crate) request: Request,
    topic: Topic,
}

fn create_packet(topic: Topic, body: &[u8]) -> Packet {
    Packet { body: body.to_vec().into(), ..Packet::new(topic, Slot(0), &0u8) }
}

impl SyncRequest {
    /// `None` unless `packet` is a request. A follower sends nothing else.
    pub fn from_packet(packet: &Packet) -> Option<Self> {
        match Message::from_packet(packet)? {
            Message::Request(request) => Some(Self { request, topic: packet.topic }),
            _ => None,
        }
    }

    /// [`SyncRequest::from_packet`] for the body of a packet.
    pub fn decode(body: &[u8]) -> Option<Self> {
        Self::from_packet(&create_packet(Topic::Sync, body))
    }

    /// The packet in `frame`, if it answers this request. An upstream can thus neither send requests
    /// nor redirect the follower, nor prolong a timeout.
    pub fn decode_answer(&self, frame: &[u8]) -> Option<Packet> {
        let packet = create_packet(self.topic, decode_frame(frame)?);
        let answered = match Message::from_packet(&packet)? {
            Message::Redirect(_) => None,
            Message::EpochUpdate((status, _)) => Some(Request::Epoch(status)),
            message => message.get_answered_request(),
        };
        (answered == Some(self.request)).then_some(packet)
    }

    /// The answer of an upstream that cannot read the data.
    pub(super) fn create_refusal(&self) -> Packet {
        Message::Unavailable(self.request).into_packet(self.topic, Slot(0))
    }
}
