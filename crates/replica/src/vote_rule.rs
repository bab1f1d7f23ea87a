//! When a node votes and for which block, as a pure function of its view of the slot.

use slotfin_types::Timing;

use crate::{proposal_store::Validity, slot_view::SlotView};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    /// The block of the proposer with this rank.
    Proposal(usize),
    /// The head among the blocks of earlier slots.
    EarlierHead,
    Head,
}

/// What happened in the previous slot, if it has no certificate.
#[derive(Clone, Copy)]
pub(crate) struct UncertifiedSlot {
    pub has_peer_rejoined: bool,
    pub is_split: bool,
    pub has_voted: bool,
}

/// What the node votes for unless a better input arrives, and at which offset into the slot.
pub(crate) fn decide_vote(
    view: &SlotView,
    timing: &Timing,
    previous_slot: Option<UncertifiedSlot>,
) -> (Choice, u64) {
    let mut earliest_ms = 0;
    if let Some(previous) = previous_slot {
        let lock_age = view.slot.0 - view.lock.round.to_slot().0;
        // After a split, all nodes have seen the same votes, so their heads agree whatever the
        // next proposer does. Proposals count in every other slot, in case they have not.
        if !previous.has_peer_rejoined && lock_age.is_multiple_of(2) && previous.is_split {
            return (Choice::EarlierHead, timing.skipped_proposer_offset_ms(view.hop_ms));
        }
        // A late certificate of the previous slot would let this vote finalize it (R4). After
        // a heal, one is likely only on a side that justified the slot before.
        if (!previous.has_peer_rejoined || lock_age == 2) && previous.has_voted {
            earliest_ms = timing.interval_ms();
        }
    }
    let (expected_rank, candidates) =
        (view.iter_expected_ranks().next(), view.proposals.candidates());
    match candidates.iter().find(|(_, candidate)| view.is_votable(candidate)) {
        Some((rank, candidate)) => {
            let offset_ms = match *rank {
                _ if expected_rank != Some(*rank)
                    || candidate.signed.proposal.lock.round > view.lock.round =>
                {
                    timing.interval_ms()
                }
                0 => 0,
                _ => timing.skipped_proposer_offset_ms(view.hop_ms),
            };
            let validation_end_ms = get_validation_end_ms(view, timing, *rank);
            (Choice::Proposal(*rank), offset_ms.max(earliest_ms).max(validation_end_ms))
        }
        None if expected_rank.is_some_and(|rank| candidates.range(rank..).next().is_some()) => {
            (Choice::Head, 2 * timing.interval_ms())
        }
        None => (Choice::Head, timing.head_vote_offset_ms()),
    }
}

/// Until which offset a vote for `rank` waits for better-ranked proposals. Each gets an interval
/// from its arrival. Otherwise a backup, whose own block is valid at once, splits the vote.
fn get_validation_end_ms(view: &SlotView, timing: &Timing, rank: usize) -> u64 {
    (view.iter_expected_ranks().take_while(|better_rank| *better_rank < rank))
        .filter_map(|better_rank| view.proposals.candidates().get(&better_rank))
        .filter(|candidate| candidate.validity == Validity::Importing)
        .map(|candidate| {
            (candidate.received_at + timing.interval_ms()).saturating_sub(view.slot_start)
        })
        .fold(0, u64::max)
        .min(2 * timing.interval_ms())
}
