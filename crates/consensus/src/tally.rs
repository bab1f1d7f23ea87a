//! Counts verified pieces, and forms a certificate as soon as one exists (R3, R4).

use std::{cmp::Reverse, collections::BTreeMap};

use slotfin_types::{
    Bitfield, Certificate, Checkpoint, Membership, Piece, Round, Stake, Verified, Vote,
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
    pieces: Vec<Piece>,
}

/// The pieces of recent rounds.
#[derive(Debug, Default)]
pub struct Tally {
    votes: BTreeMap<Vote, VoteTally>,
    targets: BTreeMap<Checkpoint, Coverage>,
}

impl Tally {
    /// Counts `piece`. Returns a certificate if the piece justifies its target or finalizes its
    /// source.
    pub fn add_piece(
        &mut self,
        membership: &Membership,
        piece: Verified<Piece>,
    ) -> Option<Certificate> {
        let vote = piece.vote;
        let justifies =
            self.targets.entry(vote.target).or_default().add_signers(membership, &piece.signers);
        let tally = self.votes.entry(vote).or_default();
        if piece.signers.is_subset(&tally.coverage.signers) && piece.get_depth().is_none() {
            return None;
        }
        let completes_vote = tally.coverage.add_signers(membership, &piece.signers);
        tally.pieces.push(piece.into_inner());
        if completes_vote && vote.is_finalizing() {
            return Some(select_certificate(membership, tally.pieces.iter()));
        }
        let same_target = self.votes.iter().filter(|(other, _)| other.target == vote.target);
        justifies.then(|| {
            select_certificate(membership, same_target.flat_map(|(_, tally)| &tally.pieces))
        })
    }

    /// Whether exactly this piece was counted, so that it needs no second verification.
    pub fn contains(&self, piece: &Piece) -> bool {
        self.votes.get(&piece.vote).is_some_and(|tally| tally.pieces.contains(piece))
    }

    /// A counted piece with which `piece` shows a double vote or a surround vote.
    pub fn find_conflict(&self, piece: &Piece) -> Option<&Piece> {
        self.votes
            .iter()
            .filter(|(vote, _)| are_conflicting(vote, &piece.vote))
            .flat_map(|(_, tally)| &tally.pieces)
            .find(|other| !other.signers.intersection(&piece.signers).is_empty())
    }

    /// Whether a quorum voted in `round`, but for no single target. Votes from a source below
    /// `finalized_round` do not count: their nodes are catching up, while the others may agree.
    pub fn is_split(&self, membership: &Membership, round: Round, finalized_round: Round) -> bool {
        let is_justified = (self.targets.iter()).any(|(target, coverage)| {
            target.round == round && membership.is_quorum(coverage.stake)
        });
        let mut voters = Bitfield::default();
        for (vote, tally) in &self.votes {
            if vote.target.round == round && vote.source.round >= finalized_round {
                voters.insert_all(&tally.coverage.signers);
            }
        }
        !is_justified && membership.is_quorum(membership.sum_validator_stake(&voters))
    }

    /// Forgets the pieces whose target round is outside `rounds`.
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
    pieces: impl Iterator<Item = &'a Piece>,
) -> Certificate {
    let mut candidates: Vec<_> = pieces.collect();
    candidates.sort_by_cached_key(|piece| Reverse((piece.get_depth(), piece.signers.len())));
    let (mut certificate, mut coverage) = (Certificate::default(), Coverage::default());
    for piece in candidates {
        if !piece.signers.is_subset(&coverage.signers) {
            certificate.pieces.push(piece.clone());
            if coverage.add_signers(membership, &piece.signers) {
                break;
            }
        }
    }
    certificate
}
