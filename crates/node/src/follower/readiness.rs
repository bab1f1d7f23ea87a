//! Decides when a follower's finalized checkpoint is newer than its process. As in L5, nothing that
//! was finalized before the start is above such a checkpoint.
//!
//! No quorum checks a follower's clock, so that clock alone proves nothing. An upstream must confirm
//! the checkpoint too. Its claims are unverified, because a false one can only waive that condition,
//! or withhold its own confirmation.

use std::ops::RangeInclusive;

use slotfin_types::{Epoch, Round, Slot};

/// A follower becomes ready with a checkpoint that is at most this far behind its clock.
pub(super) const MAX_READY_LAG_SLOTS: u64 = 2;

/// What one upstream has claimed about the time of the follower's start.
#[derive(Clone, Copy, Default)]
struct StartClaim {
    /// The round of its first report.
    first_round: Option<Round>,
    /// The slot of the start by its clock.
    slot: Option<Slot>,
}

pub(super) struct Readiness {
    /// By upstream.
    claims: Vec<StartClaim>,
    /// The lowest round that an upstream has finalized after the start, by its reports and its clock.
    confirmed_round: Option<Round>,
}

impl Readiness {
    pub fn new(upstream_count: usize) -> Self {
        Self { claims: vec![StartClaim::default(); upstream_count], confirmed_round: None }
    }

    /// Records that the upstream at `index` has reported `round`. By its clock, the follower started
    /// in `start_slot` or earlier. It is `None` if a proxy hides that clock.
    pub fn record_report(&mut self, index: usize, round: Round, start_slot: Option<Slot>) {
        let claim = &mut self.claims[index];
        claim.slot = claim.slot.into_iter().chain(start_slot).min();
        // An upstream that is cut off repeats its round. One that catches up reports old slots.
        if round > *claim.first_round.get_or_insert(round) && Some(round.to_slot()) > claim.slot {
            self.confirmed_round = self.confirmed_round.into_iter().chain([round]).min();
        }
    }

    /// Whether the follower is ready once it has finalized `round`. `process_slots` are the slots of
    /// its clock from the start until now. `epoch` is the latest one, and `verified_round` that of
    /// the highest verified proof.
    pub fn is_ready(
        &self,
        process_slots: RangeInclusive<Slot>,
        epoch: Epoch,
        round: Round,
        verified_round: Round,
    ) -> bool {
        let (start_slot, current_slot) = process_slots.into_inner();
        self.confirmed_round.is_some_and(|confirmed_round| round >= confirmed_round)
            && round.to_slot() > start_slot
            // An old set can finalize its terminal block again at any later time.
            && round.to_epoch() == epoch
            && current_slot <= round.to_slot() + MAX_READY_LAG_SLOTS
            // A slow clock is current for some block of a long sync, but not for its target.
            && verified_round.to_slot() <= current_slot + MAX_READY_LAG_SLOTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_round(slot: u64) -> Round {
        Epoch(0).get_vote_round(Slot(slot))
    }

    #[test]
    fn readiness_needs_a_recent_checkpoint_from_after_the_start_and_no_proof_far_ahead_of_the_clock()
     {
        let readiness = Readiness { confirmed_round: Some(Round(0)), ..Readiness::new(0) };
        for (start_slot, epoch, finalized_slot, verified_slot, expected) in [
            (0, 0, 97, 100, false),
            (0, 0, 98, 100, true),
            (0, 0, 102, 102, true),
            (0, 0, 103, 103, false),
            (0, 0, 100, 103, false),
            (100, 0, 99, 99, false),
            (99, 0, 99, 99, false),
            (99, 0, 100, 100, true),
            (99, 1, 100, 100, false),
        ] {
            let [round, verified_round] = [finalized_slot, verified_slot].map(to_round);
            assert_eq!(
                readiness.is_ready(
                    Slot(start_slot)..=Slot(100),
                    Epoch(epoch),
                    round,
                    verified_round
                ),
                expected,
                "{start_slot}, {epoch}, {finalized_slot}, {verified_slot}"
            );
        }
    }

    /// The follower starts in slot 99 of its clock, and finalizes slot 100.
    #[test]
    fn readiness_needs_an_upstream_that_has_finalized_after_the_start_by_its_reports_and_clock() {
        for (reports, expected, case) in [
            (&[(0, 99, Some(99)), (0, 100, Some(100))][..], true, "the tightest bound counts"),
            (&[(0, 99, None), (0, 100, None)], true, "a hidden clock"),
            (&[(0, 100, None), (0, 100, None)], false, "cut off, without a time"),
            (&[(0, 100, Some(99)), (0, 100, Some(99))], false, "cut off, with a slow clock"),
            (&[(0, 99, None), (1, 100, None)], false, "two cut off at different slots"),
            (&[(0, 99, Some(110)), (0, 100, Some(110))], false, "catching up"),
            (&[(0, 100, Some(100)), (0, 101, Some(100))], false, "a later round is confirmed"),
            (&[(1, 0, None), (1, 999, None), (0, 99, None), (0, 100, None)], true, "beside a liar"),
        ] {
            let mut readiness = Readiness::new(2);
            for &(index, slot, start_slot) in reports {
                readiness.record_report(index, to_round(slot), start_slot.map(Slot));
            }
            let round = to_round(100);
            let is_ready = readiness.is_ready(Slot(99)..=Slot(100), Epoch(0), round, round);
            assert_eq!(is_ready, expected, "{case}");
        }
    }

    /// `journal/bug-follower-with-slow-clock-goes-back.md` shows that no rule can pass this test.
    #[test]
    #[should_panic(expected = "ready below the start")]
    fn known_issue_a_slow_clock_beside_an_upstream_that_delays_its_reports_and_time_is_detected() {
        let (start_slot, delay_slots) = (110, 11);
        let (apparent_slot, mut readiness) = (start_slot - delay_slots, Readiness::new(1));
        for slot in [apparent_slot, apparent_slot + 1] {
            readiness.record_report(0, to_round(slot), Some(Slot(apparent_slot)));
        }
        let (slots, round) =
            (Slot(apparent_slot)..=Slot(apparent_slot + 1), to_round(apparent_slot + 1));
        assert!(!readiness.is_ready(slots, Epoch(0), round, round), "ready below the start");
    }
}
