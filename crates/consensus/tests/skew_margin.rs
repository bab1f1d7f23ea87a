//! A recovery skips the slots of an earlier process at any tolerated skew of its peers (R7).
#![cfg(test)]

use slotfin_consensus::{Duty, QuorumClocks, SkippedSlots};
use slotfin_types::{DataLoss, MAX_CLOCK_SKEW_MS, Slot, SlotClock, Timing};

/// The earlier process hears clocks that are ahead, and the next one clocks that are behind.
fn check_opposite_skews(data_loss: Option<DataLoss>) {
    let clock = SlotClock { genesis_time_ms: 0, timing: Timing::DEFAULT };
    let lock_slot = Slot(2);
    for true_time in (8_000..24_000).step_by(100) {
        let skipped =
            SkippedSlots::new(&clock, true_time - MAX_CLOCK_SKEW_MS, lock_slot, data_loss);
        for (duty, skipped_slot) in
            [(Duty::Vote, skipped.vote_slot), (Duty::Proposal { lock_slot }, skipped.proposal_slot)]
        {
            let signed_slot =
                QuorumClocks::get_reached_slot(&clock, true_time + MAX_CLOCK_SKEW_MS, duty);
            assert!(skipped_slot >= signed_slot, "a signed slot is not skipped at {true_time} ms");
        }
    }
}

#[test]
fn a_detected_disk_loss_skips_the_signed_slots() {
    check_opposite_skews(Some(DataLoss::Empty));
}

#[test]
fn an_undetected_rollback_skips_the_signed_slots() {
    check_opposite_skews(None);
}
