//! Batch ids, manifests, and the messages of `Topic::Payments` and `Topic::PaymentControl`.
//!
//! A batch's id is the hash of its payments and its header, and the header holds the id of the
//! origin's previous batch. One id and a count therefore name the contents of consecutive batches.

use slotfin_types::{Hash, NodeIndex, Outcome, Packet, Payment, Slot, Topic, hash_parts};
use ssz::Decode;
use ssz_derive::{Decode, Encode};

use crate::BatchKeys;

/// The largest number of payments in a batch.
pub const MAX_BATCH_PAYMENTS: usize = 1_024;
/// The origin of all observers' batches, because each node numbers observers for itself.
pub const OBSERVER_ORIGIN: NodeIndex = NodeIndex(u32::MAX);
const MAX_MESSAGE_BYTES: usize = 256 + MAX_BATCH_PAYMENTS * Payment::ENCODED_BYTES;

/// The first half of a SHA-256 hash. An origin that finds a collision between two of its own
/// batches only causes one download of a block's body, which `payments_root` authenticates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[ssz(struct_behaviour = "transparent")]
pub struct BatchId(pub [u8; 16]);

/// The index of a batch among those of its origin. An honest origin uses each position once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Position {
    /// The node that admitted the payments.
    pub origin: NodeIndex,
    /// Counts up from a value that is random at each start of the origin.
    pub sequence: u64,
}

impl Position {
    /// The position `offset` batches later.
    pub fn add_offset(self, offset: i64) -> Self {
        Self { sequence: self.sequence.saturating_add_signed(offset), ..self }
    }
}

/// The part of a batch's contents besides its payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchHeader {
    /// The origin and the sequence number.
    pub position: Position,
    /// The id of the batch at the previous position.
    pub previous_id: BatchId,
    /// Selects the nodes that send a receipt, in a network that samples them.
    pub sample_seed: u32,
}

impl BatchHeader {
    /// The id of the batch whose payments have the Merkle leaves `paid_leaves`.
    pub fn compute_id(&self, paid_leaves: impl Iterator<Item = Hash>) -> BatchId {
        let leaves: Vec<_> = paid_leaves.map(|leaf| leaf.0).collect();
        let header = ssz::Encode::as_ssz_bytes(self);
        let digest = hash_parts(&[b"slotfin/batch-id/v1", &header, leaves.as_flattened()]);
        BatchId(digest.0.as_chunks().0[0])
    }
}

/// A header with the batch's id and the origin's signature on that id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchSeal {
    /// The header.
    pub header: BatchHeader,
    /// Lets a receiver drop a duplicate without hashing it.
    pub id: BatchId,
    /// Verified only if another node than the origin serves the batch.
    pub signature: [u8; 64],
}

impl BatchId {
    /// The bytes that the origin signs.
    pub fn compute_signing_root(&self, chain_id: &Hash) -> Hash {
        hash_parts(&[b"slotfin/batch/v1", &chain_id.0, &self.0])
    }
}

/// Seals the consecutive batches of one origin.
#[derive(Clone, Debug)]
pub struct BatchStream {
    chain_id: Hash,
    next_position: Position,
    previous_id: BatchId,
}

impl BatchStream {
    /// `stream_number` must differ from those of the origin's earlier streams.
    pub fn new(chain_id: Hash, origin: NodeIndex, stream_number: u32) -> Self {
        let next_position = Position { origin, sequence: u64::from(stream_number) << 31 };
        Self { chain_id, next_position, previous_id: BatchId::default() }
    }

    pub(crate) fn seal_leaves(
        &mut self,
        keys: &dyn BatchKeys,
        sample_seed: u32,
        paid_leaves: impl Iterator<Item = Hash>,
    ) -> BatchSeal {
        let header = BatchHeader {
            position: self.next_position,
            previous_id: self.previous_id,
            sample_seed,
        };
        let id = header.compute_id(paid_leaves);
        (self.next_position, self.previous_id) = (header.position.add_offset(1), id);
        let signature = keys.sign_batch(&id.compute_signing_root(&self.chain_id));
        BatchSeal { header, id, signature }
    }

    /// The stream's next batch.
    pub fn seal_batch(&mut self, keys: &dyn BatchKeys, payments: Vec<Payment>) -> BatchMessage {
        let leaves = payments.iter().map(|payment| payment.compute_leaf(Outcome::Paid));
        BatchMessage { seal: self.seal_leaves(keys, 0, leaves), payments }
    }
}

/// The only message of `Topic::Payments`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchMessage {
    /// The header, the id and the signature.
    pub seal: BatchSeal,
    /// 1 to [`MAX_BATCH_PAYMENTS`] payments.
    pub payments: Vec<Payment>,
}

impl BatchMessage {
    /// Encodes the message.
    pub fn to_packet(&self, slot: Slot) -> Packet {
        Packet::new(Topic::Payments, slot, self)
    }
}

/// A batch and its `extra_count` predecessors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchRange {
    /// The position of the last batch.
    pub last: Position,
    /// The id of the last batch.
    pub last_id: BatchId,
    /// The number of batches before the last.
    pub extra_count: u16,
}

impl BatchRange {
    /// Compresses `seals`, which are in the order of their positions.
    pub fn from_seals<'a>(seals: impl IntoIterator<Item = &'a BatchSeal>) -> Vec<Self> {
        let mut ranges = Vec::<Self>::new();
        for BatchSeal { header, id, .. } in seals {
            let extended = ranges.pop_if(|range| {
                (range.last.add_offset(1), range.last_id) == (header.position, header.previous_id)
                    && range.extra_count < u16::MAX
            });
            let extra_count = extended.map_or(0, |range| range.extra_count + 1);
            ranges.push(Self { last: header.position, last_id: *id, extra_count });
        }
        ranges
    }

    /// The number of batches.
    pub fn batch_count(&self) -> usize {
        usize::from(self.extra_count) + 1
    }

    /// The position of the first batch.
    pub fn get_first(&self) -> Position {
        self.last.add_offset(-i64::from(self.extra_count))
    }

    /// The positions in ascending order.
    pub fn iter_positions(self) -> impl Iterator<Item = Position> {
        let sequences = self.get_first().sequence..=self.last.sequence;
        sequences.map(move |sequence| Position { sequence, ..self.last })
    }

    /// Whether all positions of `next` are after those of this range.
    pub fn is_before(&self, next: &Self) -> bool {
        self.last < next.get_first()
    }
}

/// The payments of a block: the batches of `ranges`, whole unless `prefixes` names them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Manifest {
    /// Ascending ranges. Each batch contributes at least one payment.
    pub ranges: Vec<BatchRange>,
    /// A batch's index among those of `ranges`, and how many of its first payments are candidates.
    pub prefixes: Vec<(u32, u16)>,
}

impl Manifest {
    /// The manifest of an empty block may also be empty.
    pub fn decode(bytes: &[u8], payment_count: u32) -> Option<Self> {
        let manifest =
            if bytes.is_empty() { Self::default() } else { Self::from_ssz_bytes(bytes).ok()? };
        let batch_count: usize = manifest.ranges.iter().map(BatchRange::batch_count).sum();
        (manifest.ranges.is_sorted_by(BatchRange::is_before)
            && batch_count <= payment_count as usize
            && manifest.prefixes.is_sorted_by(|left, right| left.0 < right.0)
            && manifest.prefixes.last().is_none_or(|(index, _)| (*index as usize) < batch_count))
        .then_some(manifest)
    }
}

/// A range in a [`Report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ReportedRange {
    /// The batches.
    pub range: BatchRange,
    /// The mean size of a batch, from which a receiver estimates the cost of a request.
    pub mean_payment_count: u16,
}

/// The batches that the sender holds and has not seen in a block of the current slot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    /// The sender's clock divided by the report period. It determines the recipients.
    pub period_index: u64,
    /// Ascending ranges.
    pub ranges: Vec<ReportedRange>,
}

/// The messages of `Topic::PaymentControl`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum ControlMessage {
    /// The sender has verified and stored these batches of the receiver.
    Receipt(Vec<BatchId>),
    /// What the sender holds.
    Report(Report),
    /// Answered by the batches that the receiver holds at these positions.
    Request(Vec<Position>),
}

impl ControlMessage {
    /// Encodes the message.
    pub fn to_packet(&self, slot: Slot) -> Packet {
        Packet::new(Topic::PaymentControl, slot, self)
    }
}

/// Decodes a [`BatchMessage`] or a [`ControlMessage`].
pub fn decode_message<T: Decode>(packet: &Packet) -> Option<T> {
    (packet.body.len() <= MAX_MESSAGE_BYTES).then(|| T::from_ssz_bytes(&packet.body).ok())?
}
