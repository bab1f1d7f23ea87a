//! The timings of recent slots, for operators. No protocol decision reads them.

use std::collections::VecDeque;

use slotfin_types::{Slot, SlotClock, UnixMs};

use crate::SlotRecord;

const MAX_RECORDS: usize = 64;

pub(crate) struct SlotLog {
    clock: SlotClock,
    /// In order of creation.
    records: VecDeque<SlotRecord>,
}

impl SlotLog {
    pub fn new(clock: SlotClock) -> Self {
        Self { clock, records: VecDeque::new() }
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

    pub fn list_records(&self) -> Vec<SlotRecord> {
        let mut records = Vec::from(self.records.clone());
        records.sort_by_key(|record| record.slot);
        records
    }
}
