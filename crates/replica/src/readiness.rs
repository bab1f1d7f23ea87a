//! Whether the node may sign (R7, R9) and whether it may answer data requests (R8).

use slotfin_consensus::{Recovery, SigningGuard};
use slotfin_types::{ChainSpec, MAX_CLOCK_SKEW_MS, NodeIndex, Round, Slot, UnixMs};

use crate::{SigningBlocker, SyncState};

/// A sync that ends further behind the clock than this is followed by another before the node is
/// ready. Otherwise its first answers would exceed the promised lag.
const MAX_READY_LAG_SLOTS: u64 = 2;

pub(crate) struct Readiness {
    has_validators: bool,
    /// `None` once recovery is complete.
    recovery: Option<Recovery>,
    first_duty_slot: Slot,
    /// The median clock minus the local clock; `None` without a connected quorum.
    median_offset_ms: Option<i64>,
    /// The node is ready once it has finalized a checkpoint after this slot.
    start_slot: Slot,
    finalized_slot: Slot,
    is_ready: bool,
}

impl Readiness {
    pub fn new(spec: &ChainSpec, node: NodeIndex, now: UnixMs) -> Self {
        let has_validators = !spec.membership.get_validators(node).is_empty();
        Self {
            has_validators,
            recovery: has_validators.then(|| Recovery::new(&spec.membership, node)),
            first_duty_slot: Slot(u64::MAX),
            median_offset_ms: None,
            start_slot: spec.clock.get_slot(now),
            finalized_slot: Slot(0),
            is_ready: false,
        }
    }

    fn get_clock_blocker(&self) -> Option<SigningBlocker> {
        match self.median_offset_ms {
            None => Some(SigningBlocker::NoQuorumConnected),
            Some(offset_ms) if offset_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS => {
                Some(SigningBlocker::ClockSkew)
            }
            Some(_) => None,
        }
    }

    pub fn get_blocker(&self) -> Option<SigningBlocker> {
        if !self.has_validators {
            return Some(SigningBlocker::NoValidators);
        }
        self.get_clock_blocker().or(self.recovery.as_ref().map(|_| SigningBlocker::Recovering))
    }

    /// The first slot in which the node signs; `None` while signing is blocked.
    pub fn get_first_duty_slot(&self) -> Option<Slot> {
        self.get_blocker().is_none().then_some(self.first_duty_slot)
    }

    /// The local clock minus the median clock.
    pub fn get_clock_offset_ms(&self) -> i64 {
        self.median_offset_ms.map_or(0, i64::saturating_neg)
    }

    pub fn get_sync_state(&self) -> SyncState {
        match (self.is_ready, &self.recovery) {
            (true, _) => SyncState::Ready,
            (false, Some(_)) => SyncState::Recovering,
            (false, None) => SyncState::Syncing,
        }
    }

    pub fn record_answer(&mut self, peer: NodeIndex, lock_round: Round) {
        if let Some(recovery) = &mut self.recovery {
            recovery.record_answer(peer, lock_round);
        }
    }

    /// Records a checkpoint that this process finalized.
    pub fn record_finalized(&mut self, checkpoint_slot: Slot, current_slot: Slot) {
        self.finalized_slot = checkpoint_slot;
        self.check_ready(current_slot);
    }

    /// Replaces a start slot that was read from a wrong clock.
    pub fn restart_at(&mut self, slot: Slot) {
        self.start_slot = slot;
        self.median_offset_ms = None;
    }

    fn check_ready(&mut self, current_slot: Slot) {
        let is_current = self.finalized_slot > self.start_slot
            && self.finalized_slot + MAX_READY_LAG_SLOTS >= current_slot;
        let is_recovered = self.recovery.is_none() && self.get_clock_blocker().is_none();
        if !self.is_ready && is_recovered && is_current {
            self.is_ready = true;
            tracing::info!(checkpoint_slot = %self.finalized_slot, "node is ready");
        }
    }

    /// Applies a new clock measurement, and completes recovery if R7 and R9 hold.
    pub fn update(
        &mut self,
        spec: &ChainSpec,
        now: UnixMs,
        median_offset_ms: Option<i64>,
        lock_round: Round,
        guard: &mut SigningGuard,
    ) {
        let previous_blocker = self.get_blocker();
        self.median_offset_ms = median_offset_ms;
        match self.get_clock_blocker() {
            Some(SigningBlocker::ClockSkew) => self.start_slot = spec.clock.get_slot(now),
            None if self
                .recovery
                .take_if(|recovery| recovery.is_complete(&spec.membership, lock_round))
                .is_some() =>
            {
                guard.skip_through(Recovery::get_last_unsafe_slot(&spec.clock, now));
                self.first_duty_slot = guard.get_watermarks().target_round.to_slot() + 1;
            }
            _ => {}
        }
        self.check_ready(spec.clock.get_slot(now));
        match self.get_blocker() {
            blocker if blocker == previous_blocker => {}
            None => tracing::info!(first_duty_slot = %self.first_duty_slot, "signing is enabled"),
            Some(SigningBlocker::Recovering) => {
                tracing::info!("recovering the locks of the connected peers")
            }
            Some(cause) => tracing::warn!(
                ?cause,
                clock_offset_ms = self.get_clock_offset_ms(),
                "signing is blocked"
            ),
        }
    }
}
