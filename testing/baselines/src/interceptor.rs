//! Installs a baseline in a node, and applies the duty policy of [`Baseline::SharedLane`].

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use slotfin_aggregation::TaskResult;
use slotfin_chain::ChainInput;
use slotfin_core::{Effect, Interceptor, Work};
use slotfin_replica::{AggregatorFactory, ReplicaInput, ReplicaSetup, SignRequest};
use slotfin_types::{
    ChainCommand, ChainEvent, ChainSpec, Hash, NodeIndex, Slot, SlotClock, UnixMs,
};

use crate::{
    Baseline, BaselineSchedule, flat::FlatAggregator, lane::LANE_TASK_ID,
    switch::SwitchingAggregator,
};

/// The stale-view guard: a node whose head is older than this assumes that it is behind.
const MAX_HEAD_AGE_SLOTS: u64 = 4;
/// A proposer whose own proof ends later in the slot than this skips its proposal.
const LATEST_PROPOSAL_MS: u64 = 1_000;

pub(crate) struct BaselineInterceptor {
    clock: SlotClock,
    schedule: BaselineSchedule,
    flat: Arc<Mutex<FlatAggregator>>,
    duties: Mutex<DutyState>,
}

#[derive(Default)]
struct DutyState {
    block_slots: HashMap<Hash, Slot>,
    head_slot: Slot,
    /// The command to build a block, until the proposer's own proof has ended.
    deferred_build: Option<(Slot, Effect)>,
}

impl BaselineInterceptor {
    pub fn new(spec: &Arc<ChainSpec>, node: NodeIndex, schedule: BaselineSchedule) -> Self {
        let flat = Arc::new(Mutex::new(FlatAggregator::new(spec.clone(), node, schedule.baseline)));
        Self { clock: spec.clock, schedule, flat, duties: Mutex::default() }
    }
}

impl Interceptor for BaselineInterceptor {
    fn configure_replica(&self, setup: &mut ReplicaSetup) {
        let (slots, flat) = (self.schedule.slots.clone(), self.flat.clone());
        setup.config.aggregator_factory = Some(AggregatorFactory(Arc::new(move |setup| {
            Box::new(SwitchingAggregator::new(setup, slots.clone(), flat.clone()))
        })));
    }

    fn rewrite_effect(&self, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let (slot, mut duties) = (self.clock.get_slot(now), self.duties.lock());
        let is_active =
            self.schedule.baseline == Baseline::SharedLane && self.schedule.slots.contains(&slot);
        let is_head_stale = is_active && duties.head_slot + MAX_HEAD_AGE_SLOTS < slot;
        match &effect {
            Effect::Replica(ReplicaInput::Chain(ChainEvent::BlockImported(header))) => {
                duties.block_slots.insert(header.compute_root(), header.slot);
            }
            Effect::Chain(ChainInput::Command(ChainCommand::SetHead(root))) => {
                duties.head_slot =
                    duties.block_slots.get(root).copied().unwrap_or(duties.head_slot);
            }
            Effect::Chain(ChainInput::Command(ChainCommand::BuildBlock { .. }))
            | Effect::Run(Work::Sign(_, SignRequest::Vote(_)))
                if is_head_stale =>
            {
                return vec![];
            }
            Effect::Chain(ChainInput::Command(ChainCommand::BuildBlock { .. })) if is_active => {
                duties.deferred_build = Some((slot, effect));
                let task = self.flat.lock().start_proposal_job(now, slot);
                return task.map(|task| Effect::Run(Work::Task(task))).into_iter().collect();
            }
            Effect::Replica(ReplicaInput::TaskDone(TaskResult {
                task_id: LANE_TASK_ID, ..
            })) => {
                let proved_slot = self.flat.lock().get_running_proposal_slot();
                if let Some((slot, build)) =
                    duties.deferred_build.take_if(|(slot, _)| Some(*slot) == proved_slot)
                    && now <= self.clock.get_slot_start(slot) + LATEST_PROPOSAL_MS
                {
                    return vec![effect, build];
                }
            }
            _ => {}
        }
        vec![effect]
    }
}
