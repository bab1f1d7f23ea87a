//! When a node proposes, as a pure function of its view of the slot.

use slotfin_types::{NodeIndex, Timing};

use crate::{proposal_store::Validity, slot_view::SlotView};

/// The offset into the slot at which `node` proposes; `None` if it does not. `offset_ms` is the
/// current offset, and `clock_offset_ms` is the local clock minus the median clock.
pub(crate) fn decide_proposal(
    view: &SlotView,
    timing: &Timing,
    node: NodeIndex,
    offset_ms: u64,
    clock_offset_ms: i64,
) -> Option<u64> {
    let is_justified = view.lock.round.to_slot() >= view.slot;
    if offset_ms > timing.last_proposal_offset_ms() || is_justified {
        return None;
    }
    let mut candidates = view.proposals.candidates().values();
    let has_block = candidates.clone().any(|candidate| view.is_votable(candidate));
    let proposer_count = timing.last_proposal_offset_ms() / timing.backup_spacing_ms();
    let mut expected_ranks = view.iter_expected_ranks().take(proposer_count as usize);
    let position = expected_ranks.position(|rank| view.proposals.ranking()[rank] == node)?;
    let Some(backup_index) = position.checked_sub(1) else {
        // Until a backup is due on the peers' clocks, another block does not stop the first
        // proposer. Otherwise any node could take every slot by sending its block early.
        let backup_offset_ms =
            timing.first_backup_offset_ms().saturating_add_signed(clock_offset_ms);
        return (!has_block || offset_ms < backup_offset_ms).then_some(0);
    };
    if has_block {
        return None;
    }
    let is_validating = candidates.any(|candidate| candidate.validity == Validity::Importing);
    let allowance_ms = if is_validating { timing.validation_allowance_ms() } else { 0 };
    Some(
        timing.first_backup_offset_ms()
            + 2 * view.hop_ms
            + allowance_ms
            + backup_index as u64 * timing.backup_spacing_ms(),
    )
}
