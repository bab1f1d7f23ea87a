//! The aggregator's wire messages. The transport's handshake carries the protocol version.

use slotfin_types::{Hash, Packet, Piece, Round, Slot, Topic};
use ssz::Decode as _;
use ssz_derive::{Decode, Encode};

/// The input of a tree position that a piece is sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Address {
    pub plan_id: u64,
    pub position_index: u32,
    pub input_index: u32,
    /// Whether the position need not wait for further pieces of this input.
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct AddressedPiece {
    pub address: Address,
    pub piece: Piece,
}

/// Names a broadcast piece by the hash of its packet's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct PieceId {
    pub round: Round,
    pub digest: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Announcement {
    pub id: PieceId,
    pub is_root: bool,
    /// The time after which the piece is lost rather than in transit.
    pub timeout_ms: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(crate) enum Message {
    /// An input for a position, which the receiver takes.
    Submit(AddressedPiece),
    /// A piece for every node to count.
    Broadcast(Piece),
    /// The sender has broadcast a piece.
    Announce(Announcement),
    /// Requests an announced piece, which is answered with `Broadcast`.
    Pull(PieceId),
}

impl Message {
    pub fn get_piece(&self) -> Option<&Piece> {
        match self {
            Self::Submit(AddressedPiece { piece, .. }) | Self::Broadcast(piece) => Some(piece),
            Self::Announce(_) | Self::Pull(_) => None,
        }
    }

    fn get_topic(&self) -> Topic {
        if self.get_piece().is_some() { Topic::Pieces } else { Topic::PieceControl }
    }

    pub fn get_round(&self) -> Round {
        match self {
            Self::Submit(AddressedPiece { piece, .. }) | Self::Broadcast(piece) => {
                piece.vote.target.round
            }
            Self::Announce(Announcement { id, .. }) | Self::Pull(id) => id.round,
        }
    }

    /// Encodes the message, padded to the real size of its piece.
    pub fn to_packet(&self) -> Packet {
        Packet::new(self.get_topic(), self.get_round().to_slot(), self)
            .pad_to(self.get_piece().map_or(0, Piece::get_wire_bytes))
    }

    /// Decodes `packet`; `None` if it is malformed or disagrees with its header.
    pub fn from_packet(packet: &Packet, validator_count: usize) -> Option<Self> {
        Self::from_ssz_bytes(&packet.body).ok().filter(|message| {
            message.get_topic() == packet.topic
                && message.get_round().to_slot() == packet.slot
                && message.get_piece().is_none_or(|piece| piece.is_well_formed(validator_count))
        })
    }
}

/// The broadcast packet of `piece`, with `slot` in its header. Fault injection uses this to send
/// invalid, conflicting and replayed pieces.
pub fn encode_counted_piece(slot: Slot, piece: &Piece) -> Packet {
    Packet { slot, ..Message::Broadcast(piece.clone()).to_packet() }
}
