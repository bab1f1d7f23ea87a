//! Routes each input to the baseline or to the proof tree, by the slot that it belongs to.

use std::{ops::Range, sync::Arc};

use parking_lot::Mutex;
use slotfin_aggregation::{AggregationReport, Aggregator, AggregatorInput, AggregatorOutput};
use slotfin_replica::{Aggregation, ReplicaSetup};
use slotfin_types::{Bitfield, Slot, SlotClock, UnixMs};

use crate::{
    flat::{FlatAggregator, PACKET_PREFIX, VERIFICATION_TASK_ID},
    lane::LANE_TASK_ID,
};

pub(crate) struct SwitchingAggregator {
    clock: SlotClock,
    baseline_slots: Range<Slot>,
    flat: Arc<Mutex<FlatAggregator>>,
    tree: Aggregator,
}

impl SwitchingAggregator {
    pub fn new(
        setup: &ReplicaSetup,
        baseline_slots: Range<Slot>,
        flat: Arc<Mutex<FlatAggregator>>,
    ) -> Self {
        Self {
            clock: setup.spec.clock,
            baseline_slots,
            flat,
            tree: Aggregator::new(setup.spec.clone(), setup.node, setup.config.aggregation.clone()),
        }
    }

    /// Without ticks, the tree starts no background jobs on the baseline's prover.
    fn is_tree_suspended(&self, now: UnixMs) -> bool {
        let slot = self.clock.get_slot(now);
        self.baseline_slots.contains(&slot) && slot > self.baseline_slots.start
    }
}

impl Aggregation for SwitchingAggregator {
    fn handle_input(&mut self, now: UnixMs, input: AggregatorInput) {
        let is_baseline_only = match &input {
            AggregatorInput::Tick => self.is_tree_suspended(now),
            AggregatorInput::LiveNodes(_)
            | AggregatorInput::Uplinks(_)
            | AggregatorInput::Planned(_)
            | AggregatorInput::EnterEpoch(_)
            | AggregatorInput::PreparedProof(..) => false,
            AggregatorInput::PreparedVotes(votes) => {
                self.baseline_slots.contains(&votes.get_vote().get_slot())
            }
            AggregatorInput::Roster(slot, _)
            | AggregatorInput::ReserveProposal(slot)
            | AggregatorInput::Proposed(slot) => self.baseline_slots.contains(slot),
            AggregatorInput::OwnVotes(votes) => {
                self.baseline_slots.contains(&votes.vote.get_slot())
            }
            AggregatorInput::RoundCertified(round) => {
                self.baseline_slots.contains(&round.to_slot())
            }
            AggregatorInput::Packet(_, packet) => packet.body.starts_with(PACKET_PREFIX),
            AggregatorInput::TaskDone(result) => {
                matches!(result.task_id, LANE_TASK_ID | VERIFICATION_TASK_ID)
            }
        };
        if is_baseline_only {
            return self.flat.lock().handle_input(now, input);
        }
        if matches!(input, AggregatorInput::Tick | AggregatorInput::LiveNodes(_)) {
            self.flat.lock().handle_input(now, input.clone());
        }
        self.tree.handle_input(now, input);
    }

    fn poll_output(&mut self) -> Option<AggregatorOutput> {
        self.flat.lock().poll_output().or_else(|| self.tree.poll_output())
    }

    fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let wakeup = self.flat.lock().get_next_wakeup(now);
        if self.is_tree_suspended(now) {
            wakeup
        } else {
            wakeup.min(self.tree.get_next_wakeup(now))
        }
    }

    fn get_watched_peers(&self) -> Bitfield {
        self.tree.get_watched_peers()
    }

    fn get_job_time_percent(&self) -> u16 {
        self.tree.get_job_time_percent()
    }

    fn get_report(&self) -> AggregationReport {
        self.tree.get_report()
    }
}
