//! The records that a run of transactions writes.

use crate::key_hash::{KeyedHasher, KeyedMap};
use crate::state::{Record, RecordIndex, RecordKey};

pub(crate) struct RecordChanges {
    /// Each written record with its last value, in order of the first write.
    records: Vec<(RecordIndex, Record)>,
    positions: KeyedMap<RecordKey, u32>,
    next_index: RecordIndex,
    /// Whether `records` has a signer set or a freeze. Most look-ups are for those, and find none.
    has_controls: bool,
    /// The sum of the charges of the created records.
    pub new_charge: u64,
}

impl RecordChanges {
    /// No changes to a state with `record_count` records.
    pub fn new(record_count: usize, hasher: &KeyedHasher) -> Self {
        Self {
            records: Vec::new(),
            positions: KeyedMap::with_hasher(hasher.clone()),
            next_index: record_count as RecordIndex,
            has_controls: false,
            new_charge: 0,
        }
    }

    /// Allocates for `record_count` more records.
    pub fn reserve(&mut self, record_count: usize) {
        self.records.reserve(record_count);
        self.positions.reserve(record_count);
    }

    pub fn find_record(&self, key: &RecordKey) -> Option<&(RecordIndex, Record)> {
        if !self.has_controls && key.get_controlled_account().is_some() {
            return None;
        }
        self.positions.get(key).map(|position| &self.records[*position as usize])
    }

    /// Writes `record`. `find_index` looks its key up in the earlier state.
    pub fn write_record(
        &mut self,
        record: Record,
        find_index: impl FnOnce(&RecordKey) -> Option<RecordIndex>,
    ) {
        let position = self.positions.entry(record.get_key()).or_insert_with_key(|key| {
            let index = find_index(key).unwrap_or_else(|| {
                self.new_charge += key.get_charge();
                self.next_index += 1;
                self.next_index - 1
            });
            self.has_controls |= key.get_controlled_account().is_some();
            self.records.push((index, record));
            self.records.len() as u32 - 1
        });
        self.records[*position as usize].1 = record;
    }

    pub fn get_records(&self) -> &[(RecordIndex, Record)] {
        &self.records
    }

    /// The changes by ascending index.
    pub fn list_sorted(&self) -> Vec<(RecordIndex, Record)> {
        let mut records = self.records.clone();
        records.sort_by_cached_key(|(index, _)| *index);
        records
    }
}
