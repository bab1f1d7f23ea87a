//! One honest node: its processes, all that they have signed, and whether it counts as faulty.

use std::rc::Rc;

use slotfin_consensus::{BootId, SigningIntent};
use slotfin_types::Slot;

use super::process::Process;

#[derive(Clone, Default)]
pub(super) struct Node {
    /// One or two, the oldest first.
    pub processes: Vec<Rc<Process>>,
    pub signatures: Rc<Vec<(BootId, SigningIntent)>>,
    /// It has had an unmarked rollback, and has not recovered in the current epoch since.
    pub is_rolled_back: bool,
    /// It has had two processes, and that fault has not ended.
    pub has_overlapped: bool,
    /// The last slot that a process has opened which ended beside another.
    pub overlapped_slot: Slot,
    /// The first boot id from after the last time at which two processes ran.
    pub first_single_boot_id: BootId,
}

impl Node {
    pub fn is_faulty(&self) -> bool {
        self.is_rolled_back || self.has_overlapped
    }

    pub fn has_duplicate(&self) -> bool {
        self.processes.len() > 1
    }

    pub fn has_signed(&self, intent: SigningIntent) -> bool {
        self.signatures.iter().any(|(_, signed)| *signed == intent)
    }

    /// Records a signature of process `boot_id`, and returns one of another process that conflicts.
    pub fn record_signature(
        &mut self,
        boot_id: BootId,
        intent: SigningIntent,
    ) -> Option<SigningIntent> {
        Rc::make_mut(&mut self.signatures).push((boot_id, intent));
        let mut others = self.signatures.iter().filter(|(signer, _)| *signer != boot_id);
        others.find(|(_, other)| is_conflict(*other, intent)).map(|(_, other)| *other)
    }
}

/// Two proposals for a slot, a double vote or a surround vote. Any two may name different blocks.
fn is_conflict(left: SigningIntent, right: SigningIntent) -> bool {
    use SigningIntent::{Proposal, Vote};
    left.get_epoch() == right.get_epoch()
        && match (left, right) {
            (Proposal { .. }, Proposal { .. }) => left.get_slot() == right.get_slot(),
            (Vote { source_round: left_source, slot }, Vote { source_round: right_source, .. }) => {
                // A vote whose source has its own slot is the confirm vote.
                let left_target = (slot, left_source.to_slot() == slot);
                let right_target = (right.get_slot(), right_source.to_slot() == right.get_slot());
                let target_order = left_target.cmp(&right_target);
                target_order.is_eq() || target_order == right_source.cmp(&left_source)
            }
            _ => false,
        }
}
