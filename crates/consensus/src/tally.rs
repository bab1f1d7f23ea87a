//! Counts verified partials, and forms a certificate as soon as one exists (R3, R4).

use std::{cmp::Reverse, collections::BTreeMap};

use slotfin_types::{
    Bitfield, Certificate, Checkpoint, Membership, PartialCertificate, Round, Stake, Verified, Vote,
};

#[derive(Debug, Default)]
struct Coverage {
    signers: Bitfield,
    stake: Stake,
}

impl Coverage {
    /// Returns whether `signers` completed the quorum.
    fn add_signers(&mut self, membership: &Membership, signers: &Bitfield) -> bool {
        let had_quorum = membership.is_quorum(self.stake);
        self.stake =
            self.stake + membership.sum_validator_stake(&signers.difference(&self.signers)).0;
        self.signers.insert_all(signers);
        !had_quorum && membership.is_quorum(self.stake)
    }
}

#[derive(Debug, Default)]
struct VoteTally {
    coverage: Coverage,
    pieces: Vec<PartialCertificate>,
}

/// The partials of recent rounds.
#[derive(Debug, Default)]
pub struct Tally {
    votes: BTreeMap<Vote, VoteTally>,
    targets: BTreeMap<Checkpoint, Coverage>,
}

impl Tally {
    /// Counts `partial`. Returns a certificate if the partial justifies its target or finalizes its
    /// source.
    pub fn add_partial(
        &mut self,
        membership: &Membership,
        partial: Verified<PartialCertificate>,
    ) -> Option<Certificate> {
        let vote = partial.vote;
        let justifies =
            self.targets.entry(vote.target).or_default().add_signers(membership, &partial.signers);
        let tally = self.votes.entry(vote).or_default();
        if partial.signers.is_subset(&tally.coverage.signers) && partial.get_depth().is_none() {
            return None;
        }
        let completes_vote = tally.coverage.add_signers(membership, &partial.signers);
        tally.pieces.push(partial.into_inner());
        if completes_vote && vote.is_finalizing() {
            return Some(select_certificate(membership, tally.pieces.iter()));
        }
        let same_target = self.votes.iter().filter(|(other, _)| other.target == vote.target);
        justifies.then(|| {
            select_certificate(membership, same_target.flat_map(|(_, tally)| &tally.pieces))
        })
    }

    /// Whether exactly this partial was counted, so that it needs no second verification.
    pub fn contains(&self, partial: &PartialCertificate) -> bool {
        self.votes.get(&partial.vote).is_some_and(|tally| tally.pieces.contains(partial))
    }

    /// A counted partial with which `partial` shows a double vote or a surround vote.
    pub fn find_conflict(&self, partial: &PartialCertificate) -> Option<&PartialCertificate> {
        self.votes
            .iter()
            .filter(|(vote, _)| are_conflicting(vote, &partial.vote))
            .flat_map(|(_, tally)| &tally.pieces)
            .find(|other| !other.signers.intersection(&partial.signers).is_empty())
    }

    /// Forgets the partials whose target round is outside `rounds`.
    pub fn retain_rounds(&mut self, rounds: std::ops::RangeInclusive<Round>) {
        self.votes.retain(|vote, _| rounds.contains(&vote.target.round));
        self.targets.retain(|target, _| rounds.contains(&target.round));
    }
}

fn are_conflicting(first: &Vote, second: &Vote) -> bool {
    let surrounds = |outer: &Vote, inner: &Vote| {
        outer.source.round < inner.source.round && inner.target.round < outer.target.round
    };
    (first != second && first.target.round == second.target.round)
        || surrounds(first, second)
        || surrounds(second, first)
}

/// Takes the most merged and largest of `pieces` until they reach a quorum.
fn select_certificate<'a>(
    membership: &Membership,
    pieces: impl Iterator<Item = &'a PartialCertificate>,
) -> Certificate {
    let mut candidates: Vec<_> = pieces.collect();
    candidates.sort_by_cached_key(|partial| Reverse((partial.get_depth(), partial.signers.len())));
    let (mut certificate, mut coverage) = (Certificate::default(), Coverage::default());
    for partial in candidates {
        if !partial.signers.is_subset(&coverage.signers) {
            certificate.pieces.push(partial.clone());
            if coverage.add_signers(membership, &partial.signers) {
                break;
            }
        }
    }
    certificate
}
