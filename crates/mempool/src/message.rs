//! Batch names, manifests, and the messages of `Topic::Payments`.

use std::ops::RangeInclusive;

use slotfin_types::{NodeIndex, Packet, Payment, Slot, Topic};
use ssz::Decode as _;
use ssz_derive::{Decode, Encode};

/// The largest number of payments in a batch.
pub(super) const MAX_BATCH_PAYMENTS: usize = 1_024;
/// The origin of all observers' batches, because each node numbers observers for itself.
pub(super) const OBSERVER_ORIGIN: NodeIndex = NodeIndex(u32::MAX);

/// The name of a batch. It does not commit to the contents; a block's `payments_root` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(super) struct BatchId {
    pub origin: NodeIndex,
    /// Random. The origin draws a new one at each start and before it broadcasts a batch again.
    pub epoch: u32,
    pub sequence: u32,
}

impl BatchId {
    pub fn get_previous(self) -> Self {
        Self { sequence: self.sequence.wrapping_sub(1), ..self }
    }
}

/// Consecutive batches of one origin and epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct BatchRange {
    pub first: BatchId,
    /// The number of batches after `first`.
    pub extra_count: u16,
}

impl BatchRange {
    /// Compresses sorted `ids`.
    pub fn from_ids(ids: impl IntoIterator<Item = BatchId>) -> Vec<Self> {
        let mut ranges = Vec::<Self>::new();
        for id in ids {
            let previous = id.get_previous();
            match ranges.last_mut() {
                Some(range) if range.get_last() == previous && range.extra_count < u16::MAX => {
                    range.extra_count += 1;
                }
                _ => ranges.push(Self { first: id, extra_count: 0 }),
            }
        }
        ranges
    }

    fn get_last(self) -> BatchId {
        let sequence = self.first.sequence.saturating_add(self.extra_count.into());
        BatchId { sequence, ..self.first }
    }

    pub fn to_bounds(self) -> RangeInclusive<BatchId> {
        self.first..=self.get_last()
    }
}

pub(super) fn iter_batch_ids(ranges: &[BatchRange]) -> impl Iterator<Item = BatchId> {
    ranges.iter().flat_map(|range| {
        let sequences = range.first.sequence..=range.get_last().sequence;
        sequences.map(|sequence| BatchId { sequence, ..range.first })
    })
}

/// A manifest is a list of ascending ranges, and each batch contributes at least one payment.
pub(super) fn decode_manifest(manifest: &[u8], payment_count: u32) -> Option<Vec<BatchRange>> {
    let ranges = Vec::<BatchRange>::from_ssz_bytes(manifest).ok()?;
    let batch_count: u64 = ranges.iter().map(|range| u64::from(range.extra_count) + 1).sum();
    let is_ascending = ranges.is_sorted_by(|left, right| left.get_last() < right.first);
    (is_ascending && batch_count <= u64::from(payment_count)).then_some(ranges)
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct BatchMessage {
    pub id: BatchId,
    pub payments: Vec<Payment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(super) enum PoolMessage {
    Batch(BatchMessage),
    /// Batches that the sender holds and has not seen in a recent block.
    Announce(Vec<BatchRange>),
    /// Answered by one `Batch` for each of these that the receiver holds.
    Request(Vec<BatchRange>),
}

impl PoolMessage {
    const MAX_BYTES: usize = 32 + MAX_BATCH_PAYMENTS * Payment::ENCODED_BYTES;

    pub fn from_packet(packet: &Packet) -> Option<Self> {
        (packet.body.len() <= Self::MAX_BYTES).then(|| Self::from_ssz_bytes(&packet.body).ok())?
    }

    pub fn to_packet(&self, slot: Slot) -> Packet {
        Packet::new(Topic::Payments, slot, self)
    }
}
