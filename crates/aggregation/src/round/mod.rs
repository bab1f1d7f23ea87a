//! One node's state for one round.
//!
//! A partial travels up the tree as a *submission* ([`submission`]) to the node that holds the parent
//! *position* ([`input_queue`], [`position`]). Top partials and fallback partials are broadcast
//! ([`broadcast`], [`repair`]); each node verifies as many of them as a quorum needs ([`tally`]),
//! and one node merges those into the root proof ([`root`]). [`quota`] bounds what a peer can cost,
//! and [`shedding`] what a fallback can cost.

mod broadcast;
mod input_queue;
mod position;
mod quota;
mod repair;
mod root;
mod shedding;
mod submission;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use slotfin_types::{
    Bitfield, INTERVAL_MS, Interval, NodeIndex, Pacing, PartialCertificate, Round, UnixMs,
    Verified, hash_parts,
};

use self::{
    broadcast::Broadcasts, input_queue::InputQueue, position::HeldPosition, quota::Quotas,
    repair::Repair, root::RootMerge, submission::Submission, tally::Tally,
};
pub(crate) use self::{broadcast::choose_fanout, shedding::MAX_RAW_FALLBACK_VOTES};
use crate::{
    Plan, Planner, TaskResult,
    context::Context,
    duties::DutyRecord,
    lane::Lane,
    message::{Address, Message},
};

/// A verified input from a peer, until this node knows the plan that it is addressed by.
struct UnroutedInput {
    address: Address,
    partial: Verified<PartialCertificate>,
    arrival_time: UnixMs,
}

pub(crate) struct RoundState {
    round: Round,
    /// Routes this node's own votes and sets its timeouts. Held positions keep their own plans.
    plan: Arc<Plan>,
    vote_time: Option<UnixMs>,
    certified_time: Option<UnixMs>,
    input_queue: InputQueue,
    unrouted_inputs: Vec<UnroutedInput>,
    /// By position index and plan id, so that children precede their parents.
    positions: BTreeMap<(usize, u64), HeldPosition>,
    /// The number of jobs that this node started for positions in which it has no planned part.
    backup_job_count: usize,
    submissions: Vec<Submission>,
    /// The nodes that broadcast a partial. Where a relay can lose it, its announcement counts too.
    origins: Bitfield,
    are_duties_recorded: bool,
    broadcasts: Broadcasts,
    repair: Repair,
    tally: Tally,
    root_merge: RootMerge,
    quotas: Quotas,
}

impl RoundState {
    pub fn new(round: Round, plan: Arc<Plan>) -> Self {
        Self {
            round,
            plan,
            vote_time: None,
            certified_time: None,
            input_queue: InputQueue::default(),
            unrouted_inputs: Vec::new(),
            positions: BTreeMap::new(),
            backup_job_count: 0,
            submissions: Vec::new(),
            origins: Bitfield::default(),
            are_duties_recorded: false,
            broadcasts: Broadcasts::default(),
            repair: Repair::default(),
            tally: Tally::default(),
            root_merge: RootMerge::default(),
            quotas: Quotas::default(),
        }
    }

    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        self.plan = plan;
    }

    pub fn has_voted(&self) -> bool {
        self.vote_time.is_some()
    }

    pub fn get_certified_time(&self) -> Option<UnixMs> {
        self.certified_time
    }

    /// Ends failovers and fallbacks, and cancels the jobs that have not started.
    pub fn mark_certified(&mut self, now: UnixMs) {
        self.certified_time.get_or_insert(now);
        self.submissions.clear();
        self.unrouted_inputs.clear();
        self.positions.retain(|_, position| position.is_proving());
    }

    /// The time by which this round's jobs must end. A confirm round yields the lane to the next
    /// slot's proposal if that is reserved, and otherwise to the next slot's votes (R12).
    pub fn get_job_deadline(&self, context: &Context, is_next_slot_reserved: bool) -> UnixMs {
        if self.round.is_confirm() && !is_next_slot_reserved {
            self.get_end_time(context) + self.plan.get_signing_delay_ms()
        } else {
            self.get_end_time(context)
        }
    }

    /// The end of the interval in which the round should have its certificate.
    fn get_end_time(&self, context: &Context) -> UnixMs {
        let interval = if self.round.is_confirm() { Interval::Confirm } else { Interval::Merge };
        context.spec.clock.get_interval_end(self.round.to_slot(), interval)
    }

    /// The time at which the tree counts as failed if the round has no certificate (R11).
    fn get_cutoff_time(&self, context: &Context) -> UnixMs {
        let end_time = self.get_end_time(context);
        let timeout_ms =
            (1.35 * self.plan.certificate_ms) as u64 + self.plan.get_input_timeout_ms();
        match self.vote_time {
            Some(vote_time) if self.round.is_confirm() => vote_time + timeout_ms,
            Some(vote_time) if context.config.pacing == Pacing::Eager => {
                end_time.min(vote_time + timeout_ms)
            }
            _ => end_time,
        }
    }

    /// Handles a well-formed `message` of `origin`, decoded from `body`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        origin: NodeIndex,
        message: Message,
        body: &[u8],
    ) {
        let digest = hash_parts(&[body]);
        // A partial can arrive both from a relay and as the answer to a pull. It is charged once.
        if self.repair.has_copy(digest, origin) {
            return;
        }
        if !self.quotas.admit_message(context, origin, message.get_partial(), body.len()) {
            context.counters.refused_packet_count += 1;
            return;
        }
        if message.get_partial().is_some() {
            self.repair.add_copy(digest, origin);
        }
        let peer_count = context.spec.membership.node_count() - 1;
        let uses_relays = choose_fanout(peer_count) < peer_count;
        let is_broadcast = matches!(message, Message::Broadcast(_));
        if is_broadcast || uses_relays && matches!(message, Message::Announce(_)) {
            self.origins.insert(origin.to_usize());
        }
        match message {
            Message::Announce(announcement) => {
                self.repair.add_announcement(context.now, origin, announcement);
            }
            Message::Pull(id) => self.broadcasts.serve_pull(context, origin, id.digest),
            Message::Broadcast(partial) => {
                self.tally.add_candidate(context, origin, digest, partial)
            }
            Message::Submit(_) if self.certified_time.is_some() => {}
            Message::Submit(input) => self.input_queue.add_input(context, origin, input),
        }
    }

    pub fn is_verifying(&self, task_id: u64) -> bool {
        self.input_queue.is_verifying(task_id) || self.tally.is_verifying(task_id)
    }

    pub fn handle_verification(&mut self, context: &mut Context, result: TaskResult) {
        let Some((sender, address)) = self.input_queue.finish_verification(result.task_id) else {
            return self.tally.handle_verification(context, &mut self.quotas, result);
        };
        match result.partial {
            None => self.quotas.record_invalid_partial(context, sender),
            Some(_) if self.certified_time.is_some() || self.quotas.is_blocked(sender) => {}
            Some(partial) => {
                let arrival_time = context.now;
                self.unrouted_inputs.push(UnroutedInput { address, partial, arrival_time });
                self.input_queue.start_verifications(context, sender);
            }
        }
    }

    /// Handles the end of a lane job of this round.
    pub fn handle_proof(&mut self, context: &mut Context, result: TaskResult) {
        if self.root_merge.is_proving(result.task_id) {
            self.handle_root_proof(context, result.partial);
        } else {
            self.handle_position_proof(context, result);
        }
    }

    /// Does the work that is due. Jobs must end by `job_deadline`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        planner: &Planner,
        lane: &mut Lane,
        job_deadline: UnixMs,
    ) {
        self.route_inputs(context, planner);
        self.advance_positions(context, lane, job_deadline);

        let is_certified = self.certified_time.is_some();
        let is_past_cutoff = !is_certified && context.poll_deadline(self.get_cutoff_time(context));
        let demand = tally::Demand {
            is_quorum_needed: !is_certified || self.is_building_root(context),
            min_eager_depth: self.plan.get_certificate_depth().filter(|_| !is_past_cutoff),
        };
        self.tally.start_verifications(context, &self.quotas, &mut self.repair, demand);
        if is_past_cutoff {
            self.broadcast_uncovered_submissions(context);
        }
        self.repair.send_due_pulls(context, self.plan.get_input_timeout_ms(), |announcement| {
            if announcement.is_root { !self.tally.has_root } else { !is_certified }
        });
    }

    /// Records which top positions were broadcast, once late proofs have had time to arrive. A node
    /// that counted no quorum itself may be the one that is cut off, so it records nothing.
    pub fn record_top_duties(&mut self, context: &mut Context, record: &mut DutyRecord) {
        if !self.are_duties_recorded
            && self.certified_time.is_some_and(|time| context.poll_deadline(time + INTERVAL_MS))
            && self.tally.find_quorum_partials(&context.spec.membership).is_some()
        {
            self.are_duties_recorded = true;
            let tops = self.plan.positions.iter().filter(|position| position.parent.is_none());
            for node in tops.map(|top| top.node).collect::<BTreeSet<_>>() {
                record.record_duty(context, node, self.origins.contains(node.to_usize()));
            }
        }
    }
}
