//! A recovery skips the slots of an earlier process at any tolerated skew of its peers (R7).
#![cfg(test)]

use slotfin_consensus::{QuorumClocks, Recovery};
use slotfin_types::{DataLoss, MAX_CLOCK_SKEW_MS, SlotClock, Timing};

/// The earlier process hears clocks that are ahead, and the next one clocks that are behind.
fn check_opposite_skews(data_loss: Option<DataLoss>) {
    let clock = SlotClock { genesis_time_ms: 0, timing: Timing::DEFAULT };
    for true_time in (8_000..12_000).step_by(100) {
        let signed_slot = QuorumClocks::get_reached_slot(&clock, true_time + MAX_CLOCK_SKEW_MS);
        let quorum_time = true_time - MAX_CLOCK_SKEW_MS + Recovery::get_skew_margin_ms(data_loss);
        let skipped_slot = Recovery::get_last_unsafe_slot(&clock, quorum_time);
        assert!(skipped_slot >= signed_slot, "a signed slot is not skipped at {true_time} ms");
    }
}

#[test]
fn a_detected_disk_loss_skips_the_signed_slots() {
    check_opposite_skews(Some(DataLoss::Empty));
}

#[test]
#[should_panic(expected = "a signed slot is not skipped")]
fn known_issue_an_undetected_rollback_skips_the_signed_slots() {
    check_opposite_skews(None);
}
