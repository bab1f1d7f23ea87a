//! Verifies the inputs that peers submit, two of each peer at a time. So a burst from one peer
//! neither delays the others in the verifier pool nor outlasts its round there (R13).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use slotfin_types::{NodeIndex, PartialCertificate, UnixMs, ValidatorIndex, Verified};

use super::{Schedule, collection::needs_collection, quota::Quotas, submission::Destination};
use crate::{
    Plan, Planner, TaskResult,
    context::Context,
    message::{Address, AddressedPartial},
    plan::Route,
};

const MAX_VERIFICATIONS_PER_SENDER: usize = 2;

#[derive(Default)]
struct SenderQueue {
    waiting: VecDeque<AddressedPartial>,
    verification_count: usize,
}

/// A verified input from a peer, until this node knows the plan that it is addressed by.
struct UnroutedInput {
    address: Address,
    partial: Verified<PartialCertificate>,
    arrival_time: UnixMs,
}

impl UnroutedInput {
    /// The addressed input of `plan`, if the partial's signers can belong to it.
    fn find_destination(&self, context: &Context, plan: &Arc<Plan>) -> Option<Destination> {
        let route = Route {
            position_index: self.address.position_index as usize,
            input_index: self.address.input_index as usize,
        };
        let signer = ValidatorIndex(self.partial.signers.iter().next()? as u32);
        let signer_host = context.spec.membership.get_host(signer)?;
        plan.has_host(&plan.get_input(route)?.source, &|host| host == signer_host)
            .then(|| Destination { plan: plan.clone(), route, is_last: self.address.is_last })
    }
}

#[derive(Default)]
pub(super) struct InputQueue {
    senders: BTreeMap<NodeIndex, SenderQueue>,
    /// The senders and addresses of the inputs under verification, by task id.
    verifying: BTreeMap<u64, (NodeIndex, Address)>,
    unrouted: Vec<UnroutedInput>,
}

impl InputQueue {
    pub fn add_input(&mut self, context: &mut Context, sender: NodeIndex, input: AddressedPartial) {
        self.senders.entry(sender).or_default().waiting.push_back(input);
        self.start_verifications(context, sender);
    }

    fn start_verifications(&mut self, context: &mut Context, sender: NodeIndex) {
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

    pub fn handle_verification(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        quotas: &mut Quotas,
        result: TaskResult,
    ) {
        let Some((sender, address)) = self.verifying.remove(&result.task_id) else { return };
        self.senders.entry(sender).or_default().verification_count -= 1;
        match result.partial {
            None => quotas.record_invalid_partial(context, sender),
            Some(_) if schedule.is_certified() || quotas.is_blocked(sender) => {}
            Some(partial) => {
                self.unrouted.push(UnroutedInput { address, partial, arrival_time: context.now });
                self.start_verifications(context, sender);
            }
        }
    }

    pub fn clear_unrouted_inputs(&mut self) {
        self.unrouted.clear();
    }

    /// Removes the verified inputs whose plan is known, each with its destination, and with `None`
    /// those for a collector and those whose plan is still unknown after the input timeout.
    pub fn take_routed_inputs(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        planner: &Planner,
    ) -> Vec<(Option<Destination>, Verified<PartialCertificate>)> {
        let timeout_ms = schedule.plan().get_input_timeout_ms();
        let mut routed = Vec::new();
        for input in std::mem::take(&mut self.unrouted) {
            if input.address == Address::COLLECTOR && needs_collection(context, &input.partial) {
                routed.push((None, input.partial));
            } else if let Some(plans) = planner.find_cached_plans(input.address.plan_id) {
                match input.find_destination(context, plans.get_plan(schedule.round())) {
                    Some(destination) => routed.push((Some(destination), input.partial)),
                    None => context.counters.refused_packet_count += 1,
                }
            } else if context.poll_deadline(input.arrival_time + timeout_ms) {
                routed.push((None, input.partial));
            } else {
                self.unrouted.push(input);
            }
        }
        routed
    }
}
