//! Chooses which broadcast pieces to verify: the best first, and no more than a quorum needs,
//! because a verification costs up to 40 ms of CPU on every node.

use std::{cmp::Reverse, collections::BTreeMap};

use slotfin_types::{
    Bitfield, Checkpoint, Hash, Membership, NodeIndex, Piece, Stake, Verified, Vote,
};

use super::{quota::Quotas, repair::Repair};
use crate::{AggregatorOutput, TaskResult, context::Context};

/// Bounds how long the inputs of positions wait behind broadcast pieces in the verifier pool.
const MAX_CONCURRENT_VERIFICATIONS: usize = 12;

/// A set of validators with their stake.
#[derive(Clone, Default)]
pub(super) struct SignerSet {
    signers: Bitfield,
    stake: Stake,
}

impl SignerSet {
    /// Adds `signers`, and returns whether any was new.
    pub fn insert_all(&mut self, membership: &Membership, signers: &Bitfield) -> bool {
        let added_stake = membership.sum_validator_stake(&signers.difference(&self.signers));
        self.stake = self.stake + added_stake.0;
        self.signers.insert_all(signers);
        added_stake.0 > 0
    }

    pub fn is_quorum(&self, membership: &Membership) -> bool {
        membership.is_quorum(self.stake)
    }
}

/// A broadcast piece that is not verified yet.
struct Candidate {
    piece: Piece,
    stake: Stake,
    is_root: bool,
    origin: NodeIndex,
    digest: Hash,
}

/// The counted pieces of one vote message.
#[derive(Default)]
struct MessageTally {
    pieces: Vec<Verified<Piece>>,
    counted: SignerSet,
    /// `counted`, and the signers of the pieces under verification.
    expected: SignerSet,
}

/// What the round currently needs to be verified.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Demand {
    pub is_quorum_needed: bool,
    /// Less merged pieces wait until they complete a quorum, since better ones should follow.
    pub min_eager_depth: Option<u8>,
}

#[derive(Default)]
pub(super) struct Tally {
    candidates: Vec<Candidate>,
    /// By task id.
    verifying: BTreeMap<u64, Candidate>,
    messages: BTreeMap<Vote, MessageTally>,
    /// For each target, the signers of all broadcast pieces, verified or not.
    claimed: BTreeMap<Checkpoint, SignerSet>,
    /// The signers that are counted for any message.
    counted_signers: Bitfield,
    pub has_root: bool,
    /// A demand, and the number of leading candidates that are not worth verifying under it. It is
    /// reset by each change that can affect them, so that a new candidate costs no full scan.
    last_scan: Option<(Demand, usize)>,
}

impl Tally {
    fn record_claim(&mut self, membership: &Membership, piece: &Piece) -> &mut MessageTally {
        let claimed = self.claimed.entry(piece.vote.target).or_default();
        let had_quorum = claimed.is_quorum(membership);
        claimed.insert_all(membership, &piece.signers);
        if claimed.is_quorum(membership) != had_quorum || !self.messages.contains_key(&piece.vote) {
            self.last_scan = None;
        }
        self.messages.entry(piece.vote).or_default()
    }

    pub fn add_candidate(
        &mut self,
        context: &Context,
        origin: NodeIndex,
        digest: Hash,
        piece: Piece,
    ) {
        let membership = &context.spec.membership;
        self.record_claim(membership, &piece);

        let stake = membership.sum_validator_stake(&piece.signers);
        let is_root = context.is_root(&piece);
        self.candidates.push(Candidate { piece, stake, is_root, origin, digest });
    }

    /// Hands `piece` to the replica if it adds a signer or is the round's first root.
    pub fn count_piece(&mut self, context: &mut Context, piece: Verified<Piece>) {
        let is_first_root = !self.has_root && context.is_root(&piece);
        self.has_root |= is_first_root;
        self.last_scan = None;
        self.counted_signers.insert_all(&piece.signers);
        let membership = &context.spec.membership;
        let message = self.record_claim(membership, &piece);
        message.expected.insert_all(membership, &piece.signers);
        let has_new_signer = message.counted.insert_all(membership, &piece.signers);
        if has_new_signer || is_first_root {
            context.record_level(&piece, |counters| &mut counters.counted);
        }
        if has_new_signer {
            message.pieces.push(piece.clone());
            context.outputs.push_back(AggregatorOutput::Counted(piece.clone()));
        }
        if is_first_root {
            context.outputs.push_back(AggregatorOutput::Root(piece));
        }
    }

    pub fn is_verifying(&self, task_id: u64) -> bool {
        self.verifying.contains_key(&task_id)
    }

    pub fn handle_verification(
        &mut self,
        context: &mut Context,
        quotas: &mut Quotas,
        result: TaskResult,
    ) {
        let Some(candidate) = self.verifying.remove(&result.task_id) else { return };
        self.last_scan = None;
        if result.piece.as_ref().is_none_or(|valid| valid.signers != candidate.piece.signers) {
            quotas.record_invalid_piece(context, candidate.origin);
            let vote = candidate.piece.vote;
            let message = self.messages.entry(vote).or_default();
            message.expected = message.counted.clone();
            for other in self.verifying.values().filter(|other| other.piece.vote == vote) {
                message.expected.insert_all(&context.spec.membership, &other.piece.signers);
            }
        }
        if let Some(piece) = result.piece {
            self.count_piece(context, piece);
        }
    }

    /// Starts the verifications that `demand` needs, and drops the candidates of blocked origins.
    pub fn start_verifications(
        &mut self,
        context: &mut Context,
        quotas: &Quotas,
        repair: &mut Repair,
        demand: Demand,
    ) {
        if self.verifying.len() >= MAX_CONCURRENT_VERIFICATIONS {
            return;
        }
        let last_scan = self.last_scan.filter(|(last_demand, _)| *last_demand == demand);
        let mut candidates = self.candidates.split_off(last_scan.map_or(0, |(_, count)| count));
        candidates.sort_by_key(|candidate| {
            Reverse((candidate.piece.get_depth().map(|depth| depth > 0), candidate.stake))
        });
        for candidate in candidates {
            if quotas.is_blocked(candidate.origin) {
                repair.remove_copy(candidate.digest, candidate.origin);
            } else if self.verifying.len() >= MAX_CONCURRENT_VERIFICATIONS
                || !self.is_worth_verifying(&context.spec.membership, &candidate, demand)
            {
                self.candidates.push(candidate);
            } else {
                let message = self.messages.entry(candidate.piece.vote).or_default();
                message.expected.insert_all(&context.spec.membership, &candidate.piece.signers);
                let task_id = context.start_verification(candidate.piece.clone());
                self.verifying.insert(task_id, candidate);
            }
        }
        self.last_scan = Some((demand, self.candidates.len()));
    }

    fn is_worth_verifying(
        &self,
        membership: &Membership,
        candidate: &Candidate,
        demand: Demand,
    ) -> bool {
        if candidate.is_root {
            return !self.has_root && !self.verifying.values().any(|other| other.is_root);
        }
        let piece = &candidate.piece;
        let expected = &self.messages[&piece.vote].expected;
        // With several messages, a certificate need not finalize, and pieces may show equivocation.
        (demand.is_quorum_needed || self.messages.len() > 1)
            && !expected.is_quorum(membership)
            && (piece.get_depth() >= demand.min_eager_depth
                || self.claimed[&piece.vote.target].is_quorum(membership)
                || self.has_double_vote(piece))
            && !piece.signers.is_subset(&expected.signers)
    }

    /// Whether a signer of `piece` is counted for another message of the round only.
    fn has_double_vote(&self, piece: &Piece) -> bool {
        let counted_signers = piece.signers.intersection(&self.counted_signers);
        !counted_signers.is_subset(&self.messages[&piece.vote].counted.signers)
    }

    /// A counted piece that contains all votes of `piece`.
    pub fn find_counted_superset(&self, piece: &Piece) -> Option<&Verified<Piece>> {
        let pieces = &self.messages.get(&piece.vote)?.pieces;
        pieces.iter().find(|counted| piece.signers.is_subset(&counted.signers))
    }

    /// Whether the received pieces, once verified, may still give a quorum.
    pub fn can_reach_quorum(&self, membership: &Membership) -> bool {
        !self.verifying.is_empty() || self.find_quorum_pieces(membership).is_some()
    }

    /// The signers of `piece` that no broadcast piece contains, except pieces found invalid.
    pub fn find_uncovered_signers(&self, piece: &Piece) -> Bitfield {
        let candidates = self.candidates.iter().map(|candidate| &candidate.piece);
        candidates
            .filter(|candidate| candidate.vote == piece.vote)
            .map(|candidate| &candidate.signers)
            .chain(self.messages.get(&piece.vote).map(|message| &message.expected.signers))
            .fold(piece.signers.clone(), |uncovered, covered| uncovered.difference(covered))
    }

    /// The number of validators in the broadcast pieces for `target`, verified or not.
    pub fn count_claimed_signers(&self, target: &Checkpoint) -> usize {
        self.claimed.get(target).map_or(0, |claimed| claimed.signers.len())
    }

    /// The counted pieces of the message that has a quorum.
    pub fn find_quorum_pieces(&self, membership: &Membership) -> Option<&[Verified<Piece>]> {
        let message = self.messages.values().find(|message| message.counted.is_quorum(membership));
        message.map(|message| message.pieces.as_slice())
    }
}
