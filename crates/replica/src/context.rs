//! What every part of the replica reads and writes: the time, the chain's parameters and the
//! output queue.

use std::{collections::VecDeque, sync::Arc};

use slotfin_types::{
    ChainCommand, ChainSpec, Membership, NodeIndex, Round, Slot, Timing, UnixMs, Uplinks,
};

use crate::ReplicaOutput;

/// A requested scan waits 1 ms for this many nodes, so that a burst of changes shares one.
const NODES_PER_SCAN_DELAY_MS: u64 = 32;

pub(crate) struct Context {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    now: UnixMs,
    slot: Slot,
    next_scan: UnixMs,
    next_wakeup: UnixMs,
    uplinks: Uplinks,
    outputs: VecDeque<ReplicaOutput>,
}

impl Context {
    pub fn new(spec: Arc<ChainSpec>, node: NodeIndex, now: UnixMs) -> Self {
        let slot = spec.clock.get_slot(now);
        Self {
            spec,
            node,
            now,
            slot,
            next_scan: now,
            next_wakeup: now,
            uplinks: Uplinks::default(),
            outputs: VecDeque::new(),
        }
    }

    pub fn spec(&self) -> &ChainSpec {
        &self.spec
    }

    pub fn set_spec(&mut self, spec: Arc<ChainSpec>) {
        self.spec = spec;
    }

    /// The validator set of the current rounds. The replica reads it nowhere else.
    pub fn membership(&self) -> &Membership {
        &self.spec.membership
    }

    /// The upload rates as of the last scan.
    pub fn uplinks(&self) -> &Uplinks {
        &self.uplinks
    }

    pub fn set_uplinks(&mut self, uplinks: Uplinks) {
        self.uplinks = uplinks;
    }

    pub fn timing(&self) -> Timing {
        self.spec.clock.timing
    }

    /// Whether an exchange among all hosts takes longer than a second hop through collectors.
    pub fn is_network_large(&self) -> bool {
        self.spec().scale.is_large()
    }

    pub fn node(&self) -> NodeIndex {
        self.node
    }

    /// The time of the input being handled.
    pub fn now(&self) -> UnixMs {
        self.now
    }

    /// The slot of `now`.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The vote round of `slot`. The replica converts slots to rounds nowhere else.
    pub fn get_vote_round(&self, slot: Slot) -> Round {
        self.spec.epoch.get_vote_round(slot)
    }

    pub fn get_confirm_round(&self, slot: Slot) -> Round {
        self.get_vote_round(slot) + 1
    }

    /// Whether an input at `now` shows that the process was paused or the clock stepped (R9).
    pub fn is_discontinuity(&self, now: UnixMs) -> bool {
        now > self.next_wakeup + Timing::MAX_WAKEUP_DELAY_MS
            || now + Timing::MAX_CLOCK_REGRESSION_MS < self.now
    }

    /// Moves to `now`, and returns whether the slot changed.
    pub fn set_time(&mut self, now: UnixMs) -> bool {
        self.now = now;
        let slot = self.spec.clock.get_slot(now);
        std::mem::replace(&mut self.slot, slot) != slot
    }

    pub fn get_next_wakeup(&self) -> UnixMs {
        self.next_wakeup
    }

    /// Cancels the requested wake-ups, except those for the next scan and the next slot.
    pub fn reset_wakeup(&mut self) {
        self.next_wakeup = self.spec.clock.get_slot_start(self.slot + 1).min(self.next_scan);
    }

    pub fn wake_at(&mut self, time: UnixMs) {
        self.next_wakeup = self.next_wakeup.min(time);
    }

    /// Whether `time` has come. If not, requests a wake-up for it.
    pub fn poll_timer(&mut self, time: UnixMs) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    /// Requests a scan of the peers after a delay that grows with their number.
    pub fn request_scan(&mut self) {
        let delay_ms = self.membership().node_count() as u64 / NODES_PER_SCAN_DELAY_MS;
        self.next_scan = self.next_scan.min(self.now + delay_ms);
        self.wake_at(self.next_scan);
    }

    pub fn request_immediate_scan(&mut self) {
        self.next_scan = self.now;
    }

    /// Whether a scan is due. If so, schedules the next one.
    pub fn poll_scan(&mut self) -> bool {
        let is_due = self.now >= self.next_scan;
        if is_due {
            self.next_scan = self.now + Timing::PEER_SCAN_PERIOD_MS;
        }
        is_due
    }

    /// Queues `output`. A packet gets the current epoch.
    pub fn push_output(&mut self, mut output: ReplicaOutput) {
        if let ReplicaOutput::Send(outgoing) = &mut output {
            outgoing.packet.epoch = self.spec.epoch;
        }
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<ReplicaOutput> {
        self.outputs.pop_front()
    }

    pub fn command_chain(&mut self, command: ChainCommand) {
        self.push_output(ReplicaOutput::Chain(command));
    }
}
