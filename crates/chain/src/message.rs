//! The wire format of `Topic::Blocks` and `Topic::Sync`. Both carry the same requests; the topic
//! selects only the traffic class. A response repeats its request, so neither side keeps sessions.

use std::sync::Arc;

use slotfin_ledger::DifferencePart;
use slotfin_storage::CertifiedCheckpoint;
use slotfin_types::{
    ApprovedChange, Bitfield, Block, BlockHeader, Certificate, Change, Epoch, Handover, Hash,
    Height, NodeIndex, Outcome, Packet, Payment, SignedChange, Slot, Topic, merkle,
};
use ssz::Decode as _;
use ssz_derive::{Decode, Encode};

use crate::epoch_sync::UpdateKind;

const FORMAT_VERSION: u8 = 1;
/// The largest number of headers in a response (240 KiB).
pub(crate) const MAX_HEADER_COUNT: u32 = 2_048;
/// The number of payments in each part of a body but the last (316 KiB).
const PART_PAYMENT_COUNT: u32 = 2_048;

slotfin_types::define_list_limit!(header_list, MAX_HEADER_COUNT as usize);
slotfin_types::define_list_limit!(part_list, PART_PAYMENT_COUNT as usize);
slotfin_types::define_list_limit!(chunk_list, DifferencePart::MAX_CHUNKS);

/// How bodies are divided into parts.
#[derive(Clone, Copy)]
pub(crate) struct PartLayout {
    payment_scale: u32,
}

impl PartLayout {
    pub fn new(config: &crate::ChainConfig) -> Self {
        Self { payment_scale: config.payment_scale.get() }
    }

    /// A power of two, so that each part is a subtree under `payments_root`.
    fn get_part_length(self) -> u32 {
        1 << PART_PAYMENT_COUNT.div_ceil(self.payment_scale).ilog2()
    }

    /// The number of payments that `payment_count` sampled ones stand for.
    pub fn scale_count(self, payment_count: u64) -> u64 {
        payment_count * u64::from(self.payment_scale)
    }

    /// The slices of a part of a state difference with `id_count` sampled new ids, at least one.
    pub fn iter_slices(self, id_count: u64) -> impl Iterator<Item = PartSlice> {
        let scaled_count = self.scale_count(id_count);
        let slice_count = scaled_count.div_ceil(DifferencePart::MAX_IDS as u64).max(1);
        let id_count = (scaled_count / slice_count) as u32;
        (0..slice_count as u32).map(move |index| PartSlice { index, id_count })
    }

    /// The Merkle root of each part of `block`.
    pub fn compute_part_roots(self, block: &Block) -> Vec<Hash> {
        let leaves = block.compute_leaves();
        let parts = leaves.chunks(self.get_part_length() as usize);
        parts.map(|leaves| merkle::compute_root(leaves.to_vec())).collect()
    }

    /// The number of parts of the body of `header`, at least 1.
    pub fn count_parts(self, header: &BlockHeader) -> u32 {
        header.payment_count.div_ceil(self.get_part_length()).max(1)
    }

    /// The indexes of the payments in part `index` of the body of `header`.
    pub fn compute_part_range(self, header: &BlockHeader, index: u32) -> std::ops::Range<usize> {
        let length = self.get_part_length();
        let start = index.saturating_mul(length).min(header.payment_count);
        start as usize..start.saturating_add(length).min(header.payment_count) as usize
    }

    /// The size of the payments in the largest part of the body of `header`.
    pub fn compute_part_bytes(self, header: &BlockHeader) -> usize {
        self.compute_part_range(header, 0).len()
            * self.payment_scale as usize
            * Payment::ENCODED_BYTES
    }

    /// The payments, the outcomes and the change in part `index` of `block`.
    pub fn get_part(
        self,
        block: &Block,
        index: u32,
    ) -> (&[Payment], &[Outcome], Option<Arc<SignedChange>>) {
        let (range, count) = (self.compute_part_range(&block.header, index), block.payments.len());
        let change = block.change.clone().filter(|_| range.contains(&count));
        let range = range.start.min(count)..range.end.min(count);
        (&block.payments[range.clone()], &block.outcomes[range], change)
    }
}

/// Asks for the header of `root`, then those of its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct HeadersRequest {
    pub root: Hash,
    /// The height of `root`. Without it, only unfinalized and recent blocks are found.
    pub height: Option<Height>,
    pub min_height: Height,
    pub max_count: u32,
}

/// Asks for one part of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct BodyRequest {
    pub root: Hash,
    pub height: Height,
    pub part_index: u32,
    /// Whether to attach the block's own finality proof, if one is stored.
    pub includes_proof: bool,
    /// Whether the requester only stores the block, and votes without it.
    pub is_backfill: bool,
}

/// Asks for one part of the difference to the highest state in `min_height..=max_height`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct StateRequest {
    pub min_height: Height,
    pub max_height: Height,
    pub part: DifferencePart,
    /// Whether a peer that does not know which balances have changed may send all of them.
    pub accepts_all_balances: bool,
    pub slice: PartSlice,
}

/// With sampled payments, one part of ids stands for many. It is then transferred once for each
/// slice, so that downloads have their real number and size of parts. A node has only slice 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct PartSlice {
    pub index: u32,
    /// The ids that the answer is padded to. A server sends at most what its own sample stands for.
    pub id_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(crate) enum Request {
    Headers(HeadersRequest),
    Body(BodyRequest),
    State(StateRequest),
    /// Asks for what follows the sender's status.
    Epoch(EpochStatus),
}

impl Request {
    pub fn is_backfill(&self) -> bool {
        matches!(self, Self::Body(request) if request.is_backfill)
    }
}

/// Of two approved changes, the one with the higher rank is pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct ChangeRank {
    is_accepted: bool,
    expiry_slot: Slot,
    pub id: Hash,
}

/// Acceptances rank only the copies of one change. Only the pending change can be accepted, so an
/// accepted one that outranked its approved successors could not be replaced.
impl Ord for ChangeRank {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let get_key = |rank: &Self| (rank.expiry_slot, rank.id, rank.is_accepted);
        get_key(self).cmp(&get_key(other))
    }
}

impl PartialOrd for ChangeRank {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl From<&ApprovedChange> for ChangeRank {
    fn from(approved: &ApprovedChange) -> Self {
        Self {
            is_accepted: approved.is_accepted,
            expiry_slot: approved.signed.change.expiry_slot,
            id: approved.id,
        }
    }
}

/// A node's epoch and pending change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct EpochStatus {
    pub epoch: Epoch,
    pub change: Option<ChangeRank>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(crate) enum EpochUpdate {
    Handover(Arc<Handover>),
    Change(Arc<SignedChange>),
}

impl EpochUpdate {
    pub fn get_kind(&self) -> UpdateKind {
        match self {
            Self::Handover(_) => UpdateKind::Handover,
            Self::Change(_) => UpdateKind::Change,
        }
    }

    pub fn get_change_mut(&mut self) -> &mut Change {
        match self {
            Self::Handover(handover) => &mut Arc::make_mut(handover).change.change,
            Self::Change(signed) => &mut Arc::make_mut(signed).change,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct HeaderRun {
    pub request: HeadersRequest,
    /// Children first.
    #[ssz(with = "header_list")]
    pub headers: Vec<BlockHeader>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct BodyPart {
    pub request: BodyRequest,
    #[ssz(with = "part_list")]
    pub payments: Vec<Payment>,
    #[ssz(with = "part_list")]
    pub outcomes: Vec<Outcome>,
    /// Replaces the last payment in the last part of a terminal block.
    pub change: Option<Arc<SignedChange>>,
    /// In part 0 of a body with several parts: the Merkle root of each part.
    #[ssz(with = "part_list")]
    pub part_roots: Vec<Hash>,
    pub proof: Option<CertifiedCheckpoint>,
}

/// The answer of a holder with a full uplink: it has served or redirected `request` of `peer` before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Redirect {
    pub request: Request,
    pub peer: NodeIndex,
    /// The time by which `peer` should hold the data. The holder serves a repeated request itself.
    pub timeout_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct StatePart {
    pub request: StateRequest,
    pub height: Height,
    #[ssz(with = "chunk_list")]
    pub chunks: Vec<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(crate) enum Message {
    Request(Request),
    /// The sender lacks the data, or its queue is full.
    Unavailable(Request),
    Redirect(Redirect),
    /// The answers so far leave the sender within this many milliseconds. With 0, the sender has
    /// capacity for requests that it has redirected.
    Backlog(u64),
    Headers(HeaderRun),
    Body(BodyPart),
    State(Arc<StatePart>),
    /// The first and last heights of the blocks that a removed node stores.
    HistoryQuery(Vec<(Height, Height)>),
    /// Whether the sender holds those blocks.
    HistoryAnswer(bool),
    EpochStatus(EpochStatus),
    /// The answer to `Request::Epoch` with this status.
    EpochUpdate((EpochStatus, EpochUpdate)),
    /// Asks which members the receiver reaches. The value identifies the query.
    SessionQuery(u64),
    SessionAnswer((u64, Bitfield)),
}

impl Message {
    pub fn from_packet(packet: &Packet) -> Option<Self> {
        let (version, message) = <(u8, Self)>::from_ssz_bytes(&packet.body).ok()?;
        (version == FORMAT_VERSION).then_some(message)
    }

    /// The request that this message answers.
    pub fn get_answered_request(&self) -> Option<Request> {
        match self {
            Self::Request(_)
            | Self::Backlog(_)
            | Self::HistoryQuery(_)
            | Self::HistoryAnswer(_)
            | Self::SessionQuery(_)
            | Self::SessionAnswer(_)
            | Self::EpochStatus(_)
            | Self::EpochUpdate(_) => None,
            Self::Unavailable(request) => Some(*request),
            Self::Redirect(redirect) => Some(redirect.request),
            Self::Headers(run) => Some(Request::Headers(run.request)),
            Self::Body(part) => Some(Request::Body(part.request)),
            Self::State(part) => Some(Request::State(part.request)),
        }
    }

    /// An attached proof is padded to its modelled size.
    pub fn into_packet(self, topic: Topic, slot: Slot) -> Packet {
        let proof_bytes = match &self {
            Self::Body(BodyPart { proof: Some(proof), .. }) => proof.certificate.get_wire_bytes(),
            Self::EpochUpdate((_, EpochUpdate::Handover(handover))) => {
                handover.finality_proof.get_wire_bytes()
            }
            _ => 0,
        };
        let packet = Packet::new(topic, slot, &(FORMAT_VERSION, self));
        let wire_bytes = packet.body.len() + proof_bytes;
        packet.pad_to(wire_bytes)
    }
}

/// For fault injection: applies `rewrite` to the finality proof in a packet of the chain's topics.
/// `None` if `packet` has no proof.
pub fn rewrite_attached_proof(
    packet: &Packet,
    rewrite: impl FnOnce(&mut Certificate),
) -> Option<Packet> {
    let mut message = Message::from_packet(packet)?;
    rewrite(match &mut message {
        Message::Body(part) => Arc::make_mut(&mut part.proof.as_mut()?.certificate),
        Message::EpochUpdate((_, EpochUpdate::Handover(handover))) => {
            &mut Arc::make_mut(handover).finality_proof
        }
        _ => return None,
    });
    Some(message.into_packet(packet.topic, packet.slot))
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_messages(rng: &mut ChaCha8Rng) -> Vec<Message> {
        let (root, height, count) =
            (Hash(rng.random()), Height(rng.random()), rng.random_range(0..4));
        let headers = HeadersRequest {
            root,
            height: rng.random::<bool>().then_some(height),
            min_height: height,
            max_count: rng.random(),
        };
        let body = BodyRequest {
            root,
            height,
            part_index: rng.random(),
            includes_proof: rng.random(),
            is_backfill: rng.random(),
        };
        let part = DifferencePart { first_chunk: rng.random(), ..Default::default() };
        let state = StateRequest {
            slice: PartSlice::default(),
            min_height: height,
            max_height: height,
            part,
            accepts_all_balances: rng.random(),
        };
        let proof =
            CertifiedCheckpoint { checkpoint: Default::default(), certificate: Default::default() };
        vec![
            Message::Request(Request::Headers(headers)),
            Message::Request(Request::Body(body)),
            Message::Redirect(Redirect {
                request: Request::Body(body),
                peer: NodeIndex(rng.random()),
                timeout_ms: rng.random(),
            }),
            Message::Unavailable(Request::State(state)),
            Message::Headers(HeaderRun {
                request: headers,
                headers: vec![BlockHeader { height, ..Default::default() }; count],
            }),
            Message::Body(BodyPart {
                request: body,
                payments: vec![Payment { amount: rng.random(), ..Default::default() }; count],
                outcomes: vec![Outcome::InsufficientFunds; count],
                change: None,
                part_roots: vec![root; count],
                proof: body.includes_proof.then_some(proof),
            }),
            Message::State(Arc::new(StatePart {
                request: state,
                height,
                chunks: vec![vec![rng.random(); count]; count],
            })),
        ]
    }

    #[test]
    fn a_state_part_has_at_most_eight_chunks() {
        for chunk_count in [8, 9, 1_500_000] {
            let (request, height) = Default::default();
            let part = StatePart { request, height, chunks: vec![vec![0]; chunk_count] };
            let packet = Message::State(part.into()).into_packet(Topic::Blocks, Slot(0));
            assert_eq!(Message::from_packet(&packet).is_some(), chunk_count == 8);
        }
    }

    #[test]
    fn decodes_only_canonical_encodings() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for message in (0..3_000).flat_map(|_| create_messages(&mut rng)).collect::<Vec<_>>() {
            let mut packet = message.clone().into_packet(Topic::Sync, Slot(0));
            assert_eq!(Message::from_packet(&packet), Some(message));
            let (mut bytes, offset) =
                (packet.body.to_vec(), rng.random_range(0..packet.body.len()));
            match rng.random_range(0..3) {
                0 => bytes[offset] = rng.random(),
                1 => bytes.truncate(offset),
                _ => rng.fill(&mut bytes[offset..]),
            }
            packet.body = bytes.into();
            if let Some(decoded) = Message::from_packet(&packet) {
                assert_eq!(decoded.into_packet(Topic::Sync, Slot(0)).body, packet.body);
            }
        }
    }
}
