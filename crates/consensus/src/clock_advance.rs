//! The time that a node adds to its system clock if the chain is ahead of a quorum's clocks (R9).
//!
//! R5 and the expiry of payments forbid a return to earlier slots, so the nodes continue after the
//! last signed one. They act only on values that over a third of stake reports. The advance is not
//! stored: each process derives it from its peers' answers.

use slotfin_types::{MAX_CLOCK_SKEW_MS, Membership, Slot, SlotClock, Stake, UnixMs};

use crate::{MAX_CLOCK_LEAD_MS, OffsetRange};

/// Clocks that are at most this many slots behind the chain wait for it, within the recovery limit.
const MAX_WAIT_SLOTS: u64 = 2;
/// A wiped node may have signed the slot after the chain's last. Its late round ends one slot later.
const RESUMPTION_SLOTS: u64 = 3;
/// An advance changes only by more than this.
const TOLERANCE_MS: u64 = MAX_CLOCK_SKEW_MS / 2;

/// What the last answer of one connected node shows.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    /// The node's stake.
    pub stake: Stake,
    /// Its clock minus the local one. Both include their advances.
    pub offset_range: OffsetRange,
    /// Its advance.
    pub advance_ms: u64,
    /// The last slot that it has signed or locked.
    pub signed_slot: Slot,
}

/// One process's advance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClockAdvance {
    advance_ms: u64,
    /// The backward steps of the system clock that no forward step or advance has undone.
    regression_ms: u64,
}

/// The highest value that over a third of stake reaches, and so an honest node.
fn find_supported_value<T: Copy + Ord>(
    membership: &Membership,
    samples: &[ClockSample],
    get_value: impl Fn(&ClockSample) -> T,
) -> Option<T> {
    let mut values = Vec::from_iter(samples.iter().map(|sample| (get_value(sample), sample.stake)));
    values.sort_unstable();
    let mut stake_so_far = Stake(0);
    values.into_iter().rev().find_map(|(value, stake)| {
        stake_so_far = stake_so_far + stake.0;
        membership.exceeds_one_third(stake_so_far).then_some(value)
    })
}

impl ClockAdvance {
    /// The node's clock minus its system clock.
    pub fn advance_ms(&self) -> u64 {
        self.advance_ms
    }

    /// Records a step of the system clock, and returns the step of the node's clock. A forward step
    /// first replaces the advance.
    pub fn absorb_step(&mut self, step_ms: i64) -> i64 {
        let previous_ms = self.advance_ms;
        let forward_ms = step_ms.saturating_sub_unsigned(self.regression_ms).max(0).unsigned_abs();
        self.regression_ms = self.regression_ms.saturating_add_signed(step_ms.saturating_neg());
        self.advance_ms = previous_ms.saturating_sub(forward_ms);
        self.discard_remainder();
        step_ms.saturating_sub_unsigned(previous_ms - self.advance_ms)
    }

    /// An error of measurement must not outlast the correction of the system clock.
    fn discard_remainder(&mut self) {
        if self.advance_ms <= TOLERANCE_MS {
            self.advance_ms = 0;
        }
    }

    /// Applies `samples`, which has one item for each connected node, this one included. `now` is the
    /// node's clock. Returns whether the advance has changed.
    pub fn apply_samples(
        &mut self,
        membership: &Membership,
        clock: &SlotClock,
        now: UnixMs,
        samples: &[ClockSample],
    ) -> bool {
        let previous_ms = self.advance_ms;
        if let Some(time) = self.find_target_time(membership, clock, now, samples)
            && time.abs_diff(now) > TOLERANCE_MS
        {
            (self.advance_ms, self.regression_ms) = (time.saturating_sub(now - previous_ms), 0);
            self.discard_remainder();
        }
        self.advance_ms != previous_ms
    }

    fn find_target_time(
        &self,
        membership: &Membership,
        clock: &SlotClock,
        now: UnixMs,
        samples: &[ClockSample],
    ) -> Option<UnixMs> {
        let sum_stake = |predicate: &dyn Fn(&ClockSample) -> bool| -> Stake {
            samples.iter().filter(|sample| predicate(sample)).map(|sample| sample.stake).sum()
        };
        // Nobody has signed slot 0, and a clock before genesis is not behind.
        let chain_slot = find_supported_value(membership, samples, |sample| sample.signed_slot)
            .filter(|slot| *slot > Slot(0))?;
        let chain_time = clock.get_slot_start(chain_slot);
        let max_wait_ms = (MAX_WAIT_SLOTS * clock.timing.slot_ms()).max(2 * MAX_CLOCK_LEAD_MS);
        let is_behind_chain = |time: UnixMs| time.saturating_add(max_wait_ms) < chain_time;
        let get_min_time =
            |sample: &ClockSample| now.saturating_add_signed(sample.offset_range.min_ms);
        let get_max_time =
            |sample: &ClockSample| now.saturating_add_signed(sample.offset_range.max_ms);

        let is_needed = self.advance_ms > 0
            || membership.exceeds_one_third(sum_stake(&|sample| sample.advance_ms > 0))
            || membership.is_quorum(sum_stake(&|sample| {
                is_behind_chain(get_max_time(sample).saturating_sub(sample.advance_ms))
            }));
        if !is_needed || !membership.is_quorum(sum_stake(&|_| true)) {
            return None;
        }
        // The bound on the side of the local clock is used, so delays never move it past the peers'.
        let min_time = find_supported_value(membership, samples, get_min_time)?;
        let max_time = find_supported_value(membership, samples, get_max_time)?;
        let peer_time = now.max(min_time).min(max_time);
        if peer_time >= chain_time {
            return Some(peer_time);
        }
        let resumption_time = clock.get_slot_start(chain_slot + RESUMPTION_SLOTS);
        let unstepped_time = Some(now + self.regression_ms).filter(|time| *time >= chain_time);
        is_behind_chain(now)
            .then(|| unstepped_time.map_or(resumption_time, |time| time.min(resumption_time)))
    }
}
