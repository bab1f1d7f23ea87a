//! The timings of recent slots and the peers' missed votes, for operators. No protocol decision reads them.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::{BlockHeader, NodeIndex, Slot, SlotClock, UnixMs};

use crate::SlotRecord;

const MAX_RECORDS: usize = 64;

pub(crate) struct SlotLog {
    clock: SlotClock,
    /// In order of creation.
    records: VecDeque<SlotRecord>,
    missed_vote_counts: BTreeMap<NodeIndex, u64>,
}

impl SlotLog {
    pub fn new(clock: SlotClock) -> Self {
        Self { clock, records: VecDeque::new(), missed_vote_counts: BTreeMap::new() }
    }

    pub fn get_record(&mut self, slot: Slot) -> &mut SlotRecord {
        let index =
            self.records.iter().rposition(|record| record.slot == slot).unwrap_or_else(|| {
                if self.records.len() == MAX_RECORDS {
                    self.records.pop_front();
                }
                self.records.push_back(SlotRecord { slot, ..SlotRecord::default() });
                self.records.len() - 1
            });
        &mut self.records[index]
    }

    /// Sets the field that `select_field` names to `now`, unless it is set.
    pub fn record_time(
        &mut self,
        slot: Slot,
        now: UnixMs,
        select_field: fn(&mut SlotRecord) -> &mut Option<u64>,
    ) {
        let elapsed_ms = now.saturating_sub(self.clock.get_slot_start(slot));
        select_field(self.get_record(slot)).get_or_insert(elapsed_ms);
    }

    /// Records the validated block of the proposer with `rank`, unless a better one is recorded.
    pub fn record_valid_block(&mut self, now: UnixMs, rank: usize, header: &BlockHeader) {
        let record = self.get_record(header.slot);
        if record.proposer_rank.is_none_or(|best_rank| rank < best_rank) {
            (record.proposer, record.proposer_rank, record.payment_count) =
                (Some(header.proposer), Some(rank), header.payment_count);
            self.record_time(header.slot, now, |record| &mut record.validated_ms);
        }
    }

    pub fn record_missed_vote(&mut self, node: NodeIndex) {
        *self.missed_vote_counts.entry(node).or_default() += 1;
    }

    pub fn count_missed_votes(&self, node: NodeIndex) -> u64 {
        self.missed_vote_counts.get(&node).copied().unwrap_or(0)
    }

    pub fn list_records(&self) -> Vec<SlotRecord> {
        let mut records = Vec::from(self.records.clone());
        records.sort_by_key(|record| record.slot);
        records
    }
}
