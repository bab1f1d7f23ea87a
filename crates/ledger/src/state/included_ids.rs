//! The ids that a chain has included and that have not expired. They prevent a second inclusion,
//! so they are part of the state.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use slotfin_types::{Hash, PaymentId, Slot, hash_parts};

use crate::compact_index::{CompactIndex, KeyHash, KeyedHasher};

/// The largest number of ids in a segment.
pub(crate) const SEGMENT_IDS: usize = 1 << 15;

/// Ids of one block with one expiry slot, in execution order.
pub(crate) struct IdSegment {
    pub expiry_slot: Slot,
    pub ids: Vec<[u8; 32]>,
    hash: OnceLock<Hash>,
}

impl IdSegment {
    pub fn new(expiry_slot: Slot, ids: &[[u8; 32]]) -> Arc<Self> {
        Arc::new(Self { expiry_slot, ids: ids.to_vec(), hash: OnceLock::new() })
    }

    /// The segments of a block of `slot`. Ids that no descendant may hold are omitted.
    pub fn split_block(slot: Slot, ids: &[PaymentId]) -> Vec<Arc<Self>> {
        let mut groups = BTreeMap::<Slot, Vec<[u8; 32]>>::new();
        for run in ids.chunk_by(|left, right| left.get_expiry_slot() == right.get_expiry_slot()) {
            groups.entry(run[0].get_expiry_slot()).or_default().extend(run.iter().map(|id| id.0));
        }
        groups
            .range(slot + 1..)
            .flat_map(|(expiry, ids)| ids.chunks(SEGMENT_IDS).map(|ids| Self::new(*expiry, ids)))
            .collect()
    }

    pub fn compute_hash(&self) -> Hash {
        *self.hash.get_or_init(|| hash_parts(&[self.ids.as_flattened()]))
    }
}

#[derive(Default)]
struct ExpiryGroup {
    segments: Vec<Arc<IdSegment>>,
    index: CompactIndex,
}

/// A lookup structure over segments, with one table for each expiry slot, which expires whole.
#[derive(Default)]
pub(crate) struct IdSet {
    groups: BTreeMap<Slot, ExpiryGroup>,
}

impl IdSet {
    pub fn insert_segment(&mut self, hasher: &KeyedHasher, segment: &Arc<IdSegment>) {
        let group = self.groups.entry(segment.expiry_slot).or_default();
        group.index.reserve(segment.ids.len());
        let first_position = (group.segments.len() * SEGMENT_IDS) as u32;
        for (position, id) in (first_position..).zip(&segment.ids) {
            group.index.insert(KeyHash::new(hasher, id), position);
        }
        group.segments.push(segment.clone());
    }

    pub fn contains(&self, hash: KeyHash, id: &PaymentId) -> bool {
        self.groups.get(&id.get_expiry_slot()).is_some_and(|group| {
            let is_match = |position: u32| {
                let position = position as usize;
                group.segments[position / SEGMENT_IDS].ids[position % SEGMENT_IDS] == id.0
            };
            group.index.find_position(hash, is_match).is_some()
        })
    }

    /// Removes the ids with `expiry_slot <= slot`.
    pub fn remove_expired(&mut self, slot: Slot) {
        self.groups = self.groups.split_off(&(slot + 1));
    }
}
