//! Computes the deadlines of a slot from the clock's parameters, the pacing and the measured hop.
//!
//! Every function is pure, and safety depends on none of them. The caller waits for a result with
//! `Context::poll_timer`.

use slotfin_consensus::StepTimeouts;
use slotfin_types::{Interval, Pacing, RetryPolicy, Slot, SlotClock, Timing, UnixMs, Uplinks};

/// With a shorter hop, retransmissions are not what makes a round late.
const MIN_RETRANSMISSION_HOP_MS: u64 = 25;

/// What is known about a lock above this node's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HigherLock {
    Unknown,
    /// A peer reports it, or this node has verified and not yet saved it.
    Possible,
    /// Over a third of stake, and so an honest peer, reports it.
    Certain,
}

/// How far a vote round without a saved lock has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoundProgress {
    /// No quorum has pre-voted. The previous slot's lock was saved at `locked_at`.
    AwaitingPreVotes { locked_at: UnixMs },
    /// A quorum has pre-voted. `vote_time` is that of this node's vote, if the quorum agreed.
    AwaitingCertificate { vote_time: Option<UnixMs> },
    /// The certificate is being written.
    SavingLock,
}

#[derive(Clone, Copy)]
pub(crate) struct Pacer {
    clock: SlotClock,
    pacing: Pacing,
    /// Half of the median round-trip time to the reachable peers.
    hop_ms: u64,
}

impl Pacer {
    pub fn new(clock: SlotClock, pacing: Pacing, hop_ms: u64) -> Self {
        Self { clock, pacing, hop_ms }
    }

    /// The pacer of a node whose clock is `lead_ms` ahead of its peers', which moves all deadlines.
    pub fn with_clock_lead(mut self, lead_ms: u64) -> Self {
        self.clock.genesis_time_ms += lead_ms;
        self
    }

    /// The pacer for a step of which no message is in transit.
    pub fn without_hop(self) -> Self {
        Self { hop_ms: 0, ..self }
    }

    pub fn timing(self) -> Timing {
        self.clock.timing
    }

    /// The time `offset_ms` after the start of `slot`.
    pub fn get_slot_time(self, slot: Slot, offset_ms: u64) -> UnixMs {
        self.clock.get_slot_start(slot) + offset_ms
    }

    fn get_extension_ms(self) -> u64 {
        self.timing().round_extension_ms(self.hop_ms)
    }
}

/// The start of a slot's duties.
impl Pacer {
    /// Until when the duties of `slot` wait for `higher_lock`, whose holders could not vote for a
    /// block that conflicts with it.
    pub fn get_lock_wait_end(self, slot: Slot, higher_lock: HigherLock) -> UnixMs {
        let offset_ms = match higher_lock {
            HigherLock::Unknown => 0,
            HigherLock::Possible => self.timing().interval_ms(),
            HigherLock::Certain => self.timing().vote_deadline_offset_ms(),
        };
        self.get_slot_time(slot, offset_ms)
    }

    /// Until when the duties of `slot` wait for the previous slot's certificate, which can arrive
    /// until `repair_end`. Only even slots can be skipped, so all nodes vote in the others.
    pub fn get_repair_wait_end(self, slot: Slot, repair_end: UnixMs) -> UnixMs {
        if slot.0.is_multiple_of(2) {
            repair_end
        } else {
            repair_end.min(self.get_slot_time(slot, self.timing().vote_deadline_offset_ms()))
        }
    }

    /// When a node gives up the vote round of `slot`, and begins that of the next slot.
    pub fn get_round_deadline(self, slot: Slot, progress: RoundProgress) -> UnixMs {
        match progress {
            RoundProgress::AwaitingPreVotes { locked_at } => locked_at + self.get_extension_ms(),
            RoundProgress::AwaitingCertificate { vote_time } => {
                let start = vote_time.unwrap_or(self.clock.get_slot_start(slot));
                start + self.timing().slot_ms() + self.get_extension_ms()
            }
            RoundProgress::SavingLock => self.clock.get_slot_start(slot + 2),
        }
    }
}

/// Proposals and pre-votes.
impl Pacer {
    /// The offset into the slot of the turn at `position`. See [`Timing::turn_offset_ms`].
    pub fn get_turn_offset_ms(self, position: u64, is_validating: bool) -> u64 {
        self.timing().turn_offset_ms(position, self.hop_ms, is_validating)
    }

    /// The time after which no node proposes in `slot`.
    pub fn get_proposal_deadline(self, slot: Slot) -> UnixMs {
        self.get_slot_time(slot, self.timing().last_proposal_offset_ms())
    }

    pub fn get_step_timeouts(self) -> StepTimeouts {
        StepTimeouts {
            step_ms: self.timing().pre_vote_step_ms(self.hop_ms),
            increment_ms: self.timing().pre_vote_step_ms(0),
            fetch_ms: self.timing().interval_ms(),
        }
    }

    /// The wait before a pre-voted block is fetched, if importing it from batches takes `import_ms`.
    pub fn get_block_fetch_delay_ms(self, import_ms: u64) -> u64 {
        self.get_step_timeouts().step_ms + import_ms
    }

    /// The first timeout of that fetch.
    pub fn get_block_fetch_timeout_ms(self, import_ms: u64) -> u64 {
        self.timing().block_fetch_timeout_ms(self.hop_ms) + import_ms
    }
}

/// Votes.
impl Pacer {
    /// Whether a vote is signed and proved before its release.
    pub fn prepares_votes(self) -> bool {
        self.pacing == Pacing::Eager
    }

    /// The earliest start of a step of `interval` in `slot`.
    pub fn get_earliest_start(self, slot: Slot, interval: Interval) -> UnixMs {
        match self.pacing {
            Pacing::Eager => 0,
            Pacing::Interval => self.clock.get_interval_start(slot, interval),
        }
    }

    /// The time from which a vote of `slot` that is not signed is late.
    pub fn get_expected_vote_time(self, slot: Slot) -> UnixMs {
        self.get_slot_time(slot, self.timing().interval_ms())
    }

    /// The time from which a node signs in `slot` without a quorum of pre-votes.
    pub fn get_vote_deadline(self, slot: Slot) -> UnixMs {
        self.get_slot_time(slot, self.timing().vote_deadline_offset_ms()) + self.get_extension_ms()
    }

    /// The time after which it no longer does.
    pub fn get_last_vote_time(self, slot: Slot) -> UnixMs {
        self.get_merge_deadline(slot) + self.get_extension_ms()
    }

    /// The time by which `slot` should have a certificate.
    pub fn get_merge_deadline(self, slot: Slot) -> UnixMs {
        self.get_slot_time(slot, self.timing().merge_deadline_ms())
    }

    /// The time at which the proposer of `slot` is demoted, if its split vote has no certificate.
    pub fn get_demotion_time(self, slot: Slot) -> UnixMs {
        self.clock.get_interval_end(slot, Interval::Merge) + self.get_extension_ms()
    }

    /// Whether a disk that takes `signing_ms` for a vote can catch up with one round in each slot.
    pub fn is_signing_sustainable(self, signing_ms: u64) -> bool {
        signing_ms <= self.timing().interval_ms()
    }
}

/// Exchanges with single peers.
impl Pacer {
    /// Whether a retransmission takes long enough to make a round late.
    pub fn is_retransmission_slow(self) -> bool {
        self.hop_ms >= MIN_RETRANSMISSION_HOP_MS
    }

    /// The wait before a claimed certificate is pulled. `is_in_transit` if its pieces should arrive
    /// without a request. Any other claimant is asked before one that `is_slow`.
    pub fn get_pull_delay_ms(self, uplinks: &Uplinks, is_in_transit: bool, is_slow: bool) -> u64 {
        let transit_ms = if is_in_transit {
            self.timing().pull_delay_ms() + uplinks.predict_proof_burst_ms()
        } else {
            0
        };
        transit_ms + u64::from(is_slow) * self.timing().interval_ms()
    }

    /// Asks one claimant of a certificate at a time.
    pub fn get_pull_policy(self, uplinks: &Uplinks) -> RetryPolicy {
        let timeout_ms =
            self.timing().pull_timeout_ms(self.hop_ms) + uplinks.predict_proof_burst_ms();
        RetryPolicy {
            initial_timeout_ms: timeout_ms,
            max_timeout_ms: timeout_ms,
            initial_fanout: 1,
            max_fanout: 1,
        }
    }
}
