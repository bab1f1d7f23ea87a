//! Verifies the inputs that peers submit, two of each peer at a time. So a burst from one peer
//! neither delays the others in the verifier pool nor outlasts its round there (R13).

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::NodeIndex;

use crate::{
    context::Context,
    message::{Address, AddressedPartial},
};

const MAX_VERIFICATIONS_PER_SENDER: usize = 2;

#[derive(Default)]
struct SenderQueue {
    waiting: VecDeque<AddressedPartial>,
    verification_count: usize,
}

#[derive(Default)]
pub(super) struct InputQueue {
    senders: BTreeMap<NodeIndex, SenderQueue>,
    /// The senders and addresses of the inputs under verification, by task id.
    verifying: BTreeMap<u64, (NodeIndex, Address)>,
}

impl InputQueue {
    pub fn add_input(&mut self, context: &mut Context, sender: NodeIndex, input: AddressedPartial) {
        self.senders.entry(sender).or_default().waiting.push_back(input);
        self.start_verifications(context, sender);
    }

    pub fn start_verifications(&mut self, context: &mut Context, sender: NodeIndex) {
        let queue = self.senders.entry(sender).or_default();
        while queue.verification_count < MAX_VERIFICATIONS_PER_SENDER
            && let Some(AddressedPartial { address, partial }) = queue.waiting.pop_front()
        {
            queue.verification_count += 1;
            self.verifying.insert(context.start_verification(partial), (sender, address));
        }
    }

    pub fn is_verifying(&self, task_id: u64) -> bool {
        self.verifying.contains_key(&task_id)
    }

    /// The sender and the address of the input of `task_id`; `None` for any other task.
    pub fn finish_verification(&mut self, task_id: u64) -> Option<(NodeIndex, Address)> {
        let (sender, address) = self.verifying.remove(&task_id)?;
        self.senders.get_mut(&sender)?.verification_count -= 1;
        Some((sender, address))
    }
}
