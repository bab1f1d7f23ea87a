//! Opens slots by the local clock. A slot is fsynced before any report shows it, so that every later
//! process on this disk regains it.

use slotfin_consensus::{DiskCondition, LeaseProtocol, MAX_CLOCK_LEAD_MS};
use slotfin_types::{Slot, UnixMs, Watermarks};

use crate::{ReplicaOutput, context::Context};

/// For how many further slots a slow disk saves the open slot. The next vote may be shed.
const SLOW_DISK_LEAD_SLOTS: u64 = 2;

pub(crate) struct SlotOpener {
    /// The open slot on disk.
    saved_slot: Option<Slot>,
    /// The highest one that the signer was asked to save.
    requested_slot: Option<Slot>,
    /// When `requested_slot` was requested.
    request_time: UnixMs,
    /// The last slot of a signature in the watermarks at the start.
    signed_slot: Slot,
    is_disk_slow: bool,
}

impl SlotOpener {
    pub fn new(watermarks: Watermarks) -> Self {
        Self {
            saved_slot: watermarks.open_slot,
            requested_slot: watermarks.open_slot,
            request_time: 0,
            signed_slot: watermarks.target_round.to_slot().max(watermarks.proposal_slot),
            is_disk_slow: false,
        }
    }

    /// Records that the signer has fsynced `slot`, and measures the disk by the last request.
    pub fn record_saved_slot(&mut self, context: &Context, slot: Slot) {
        let saving_ms = context.now().saturating_sub(self.request_time);
        // Only a save that outlasts its interval delays a slot, so no shorter one makes the disk slow.
        let is_measured = self.is_disk_slow || saving_ms > context.timing().interval_ms();
        if is_measured && self.is_saving() && Some(slot) >= self.requested_slot {
            self.record_signing_time(context, saving_ms);
        }
        self.saved_slot = self.saved_slot.max(Some(slot));
    }

    /// Whether the signer has yet to save a requested slot.
    pub fn is_saving(&self) -> bool {
        self.requested_slot > self.saved_slot
    }

    /// Records that the signer took `signing_ms` for a vote or an open slot, with its fsync.
    pub fn record_signing_time(&mut self, context: &Context, signing_ms: u64) {
        self.is_disk_slow = signing_ms > context.timing().interval_ms() / 2;
    }

    /// The open slot to save with the current slot's vote. A slow disk has no time for an fsync of
    /// its own, so its node loses more slots to a restart.
    pub fn find_slot_for_vote(&self, context: &Context) -> Option<Slot> {
        self.is_disk_slow.then(|| context.slot() + SLOW_DISK_LEAD_SLOTS)
    }

    /// Has the signer fsync `slot`, unless it was asked to already.
    pub fn save_slot(&mut self, context: &mut Context, slot: Slot) {
        if Some(slot) > self.requested_slot {
            (self.requested_slot, self.request_time) = (Some(slot), context.now());
            context.push_output(ReplicaOutput::SaveWatermarks(Watermarks::from_open_slot(slot)));
        }
    }

    /// Opens the current slot as far as it is saved, and saves the next one an interval before its
    /// start, so that no report waits for the disk. The clock must be plausible (R9), because a saved
    /// slot is permanent.
    pub fn open_due_slot(&mut self, context: &mut Context, leases: &mut LeaseProtocol) {
        let (clock, now) = (context.spec().clock, context.now());
        if leases.stored_state().condition == DiskCondition::UnknownOpenSlot {
            // Before data format 4, a node could propose `MAX_CLOCK_LEAD_MS` before a quorum's clocks
            // reached the slot, and the local clock may be as far behind those.
            match self.saved_slot {
                Some(slot) => leases.open_slot(slot),
                None if self.requested_slot.is_some() => {}
                None => {
                    let slot = clock.get_slot(now + 2 * MAX_CLOCK_LEAD_MS).max(self.signed_slot);
                    self.save_slot(context, slot);
                }
            }
            return;
        }
        if let Some(saved_slot) = self.saved_slot {
            leases.open_slot(saved_slot.min(context.slot()));
        }
        let due_slot = clock.get_slot(now + clock.timing.interval_ms());
        if Some(due_slot) > self.requested_slot {
            self.save_slot(context, self.find_slot_for_vote(context).unwrap_or(due_slot));
        }
    }
}
