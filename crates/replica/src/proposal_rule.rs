//! When a node proposes, as a pure function of its view of the slot.

use slotfin_types::NodeIndex;

use crate::slot_view::SlotView;

/// The offset into the slot at which `node` proposes; `None` if it has no turn, or a block with an
/// earlier turn can get its vote.
pub(crate) fn decide_proposal(view: &SlotView, node: NodeIndex) -> Option<u64> {
    view.iter_turns()
        .take_while(|(rank, _)| view.get_votable_candidate(*rank).is_none())
        .find(|(rank, _)| view.proposals.ranking()[*rank] == node)
        .map(|(_, offset_ms)| offset_ms)
}
