//! The witnessed source (R6): evidence that a quorum held a lock *at the same time*.
//!
//! A node that reported the lock before a challenge was issued, and answers that challenge under
//! the same boot id, held the lock at the instant of the challenge. Reports alone do not show
//! this, because each reporter could lose its disk before the next one reports.
//!
//! The exchange may start before the node holds the lock itself. Its own stake then does not count.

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
    /// The round of the node's own lock.
    lock_round: Round,
    /// The round that reports and challenges must reach; at least `lock_round`.
    expected_round: Round,
    /// The highest round that a quorum has held at one instant.
    witnessed_round: Round,
    reports: Vec<Report>,
    /// The stake of the peers whose report is at least `expected_round`.
    reported_stake: Stake,
    challenges: VecDeque<Challenge>,
}

impl Witness {
    /// Starts at the genesis lock, which every node always holds.
    pub fn new(membership: &Membership, node: NodeIndex) -> Self {
        Self {
            node,
            lock_round: Round(0),
            expected_round: Round(0),
            witnessed_round: Round(0),
            reports: vec![Report::default(); membership.node_count()],
            reported_stake: membership.total_stake(),
            challenges: VecDeque::new(),
        }
    }

    /// Whether a quorum has held a lock of at least the node's own at one instant.
    pub fn is_witnessed(&self) -> bool {
        self.witnessed_round >= self.lock_round
    }

    /// The highest round that a quorum has held at one instant.
    pub fn witnessed_round(&self) -> Round {
        self.witnessed_round
    }

    /// The lock round that the current exchange is for.
    pub fn expected_round(&self) -> Round {
        self.expected_round
    }

    /// Records a higher, fsynced lock of this node.
    pub fn raise_lock(&mut self, membership: &Membership, lock_round: Round) {
        if lock_round <= self.lock_round {
            return;
        }
        self.lock_round = lock_round;
        if lock_round != self.expected_round {
            self.restart_exchange(membership, lock_round);
        }
        if membership.is_quorum(self.get_own_stake(membership)) {
            self.witnessed_round = self.witnessed_round.max(lock_round);
        }
    }

    /// Starts the exchange for a lock of `round` that this node does not hold yet, unless the
    /// exchange for its current lock is still open.
    pub fn expect_lock(&mut self, membership: &Membership, round: Round) {
        if self.is_witnessed() && round > self.expected_round {
            self.restart_exchange(membership, round);
        }
    }

    fn restart_exchange(&mut self, membership: &Membership, round: Round) {
        self.expected_round = round;
        self.reported_stake = membership.sum_node_stake(&self.collect_reporters());
        self.challenges.clear();
    }

    /// This node's stake if it holds the expected lock, and otherwise 0.
    fn get_own_stake(&self, membership: &Membership) -> Stake {
        if self.lock_round == self.expected_round {
            membership.get_node_stake(self.node)
        } else {
            Stake(0)
        }
    }

    fn collect_reporters(&self) -> Bitfield {
        (0..self.reports.len())
            .filter(|peer| self.reports[*peer].lock_round >= self.expected_round)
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
        if report.lock_round >= self.expected_round {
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
        if report.lock_round >= self.expected_round {
            self.reported_stake = self.reported_stake + stake;
        }
    }

    /// Whether a quorum has reported the lock, so that a challenge can succeed.
    pub fn needs_challenge(&self, membership: &Membership) -> bool {
        self.witnessed_round < self.expected_round
            && membership.is_quorum(self.reported_stake + self.get_own_stake(membership).0)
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
            confirmed_stake: self.get_own_stake(membership),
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
                if membership.is_quorum(challenge.confirmed_stake) {
                    self.witnessed_round = self.witnessed_round.max(self.expected_round);
                }
            }
        }
        if self.witnessed_round >= self.expected_round {
            self.challenges.clear();
        }
    }
}
