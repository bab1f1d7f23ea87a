//! The witnessed source (R6): evidence that a quorum held a lock *at the same time*.
//!
//! A node that reported the lock before a challenge was issued, and answers that challenge under
//! the same boot id, held the lock at the instant of the challenge. Reports alone do not show
//! this, because each reporter could lose its disk before the next one reports.

use std::collections::VecDeque;

use slotfin_types::{Bitfield, Membership, NodeIndex, Round, Stake};

const MAX_OPEN_CHALLENGES: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Report {
    boot_id: u64,
    lock_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Challenge {
    nonce: u64,
    /// Peers that had reported before the challenge, and have neither answered nor restarted.
    awaited_peers: Bitfield,
    confirmed_stake: Stake,
}

/// Tracks whether the node's own lock may be used as a vote's source.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Witness {
    node: NodeIndex,
    lock_round: Round,
    is_witnessed: bool,
    reports: Vec<Report>,
    /// The stake of this node and of the peers whose report is at least `lock_round`.
    reported_stake: Stake,
    challenges: VecDeque<Challenge>,
}

impl Witness {
    /// Starts at the genesis lock, which every node always holds.
    pub fn new(membership: &Membership, node: NodeIndex) -> Self {
        Self {
            node,
            lock_round: Round(0),
            is_witnessed: true,
            reports: vec![Report::default(); membership.node_count()],
            reported_stake: membership.total_stake(),
            challenges: VecDeque::new(),
        }
    }

    /// Whether a quorum has held a lock of at least the node's own at one instant.
    pub fn is_witnessed(&self) -> bool {
        self.is_witnessed
    }

    /// Starts over for a higher, fsynced lock of this node.
    pub fn raise_lock(&mut self, membership: &Membership, lock_round: Round) {
        if lock_round <= self.lock_round {
            return;
        }
        let own_stake = membership.get_node_stake(self.node);
        self.lock_round = lock_round;
        self.is_witnessed = membership.is_quorum(own_stake);
        self.reported_stake = membership.sum_node_stake(&self.collect_reporters()) + own_stake.0;
        self.challenges.clear();
    }

    fn collect_reporters(&self) -> Bitfield {
        (0..self.reports.len())
            .filter(|peer| self.reports[*peer].lock_round >= self.lock_round)
            .collect()
    }

    /// Records a status of `peer`.
    pub fn record_report(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        boot_id: u64,
        lock_round: Round,
    ) {
        let Some(report) = self.reports.get_mut(peer.to_usize()).filter(|_| peer != self.node)
        else {
            return;
        };
        let stake = membership.get_node_stake(peer).0;
        if report.lock_round >= self.lock_round {
            self.reported_stake = self.reported_stake - stake;
        }
        if report.boot_id == boot_id {
            report.lock_round = report.lock_round.max(lock_round);
        } else {
            *report = Report { boot_id, lock_round };
            for challenge in &mut self.challenges {
                challenge.awaited_peers.remove(peer.to_usize());
            }
        }
        if report.lock_round >= self.lock_round {
            self.reported_stake = self.reported_stake + stake;
        }
    }

    /// Whether a quorum has reported the lock, so that a challenge can succeed.
    pub fn needs_challenge(&self, membership: &Membership) -> bool {
        !self.is_witnessed && membership.is_quorum(self.reported_stake)
    }

    /// Opens a challenge and returns the peers to probe. `nonce` must be above every nonce that
    /// this process has sent.
    pub fn open_challenge(&mut self, membership: &Membership, nonce: u64) -> Bitfield {
        if self.challenges.len() == MAX_OPEN_CHALLENGES {
            self.challenges.pop_front();
        }
        let reporters = self.collect_reporters();
        self.challenges.push_back(Challenge {
            nonce,
            awaited_peers: reporters.clone(),
            confirmed_stake: membership.get_node_stake(self.node),
        });
        reporters
    }

    /// Records that process `boot_id` of `peer` answered this process's probe `nonce`. It answers
    /// every challenge up to that nonce.
    pub fn record_answer(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        boot_id: u64,
        nonce: u64,
    ) {
        if self.reports.get(peer.to_usize()).is_none_or(|report| report.boot_id != boot_id) {
            return;
        }
        for challenge in &mut self.challenges {
            if challenge.nonce <= nonce && challenge.awaited_peers.contains(peer.to_usize()) {
                challenge.awaited_peers.remove(peer.to_usize());
                challenge.confirmed_stake =
                    challenge.confirmed_stake + membership.get_node_stake(peer).0;
                self.is_witnessed |= membership.is_quorum(challenge.confirmed_stake);
            }
        }
        if self.is_witnessed {
            self.challenges.clear();
        }
    }
}
