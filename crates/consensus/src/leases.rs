//! Leases (R9): of several processes with one node's keys, at most one can sign for a slot.
//!
//! A *lease* is the time in which one process of a peer answers no other process of this node. Its id
//! is in each answer. Only the reports of valid leases count for R6 and R9.
//!
//! Another process signs only after a quorum has answered it, which ends a lease in each quorum of
//! this process. So no peer has to remember, across a restart or a disk loss, whom it has refused.

use slotfin_types::{Bitfield, Epoch, Membership, NodeIndex, Stake};

use crate::RecoveryAnswer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    id: u64,
    /// The first nonce that was sent after `id` became known.
    first_nonce: u64,
    /// The highest nonce that the peer has answered in this process's epoch.
    last_nonce: Option<u64>,
    /// The peer's epoch at its first answer without the `data_loss` flag.
    first_epoch: Option<Epoch>,
    is_confirmed: bool,
}

impl Lease {
    /// A peer whose lease precedes `epoch` has answered no other process in that epoch.
    fn is_valid(&self, epoch: Epoch) -> bool {
        self.last_nonce.is_some()
            && (self.is_confirmed || self.first_epoch.is_some_and(|first| first < epoch))
    }
}

/// The last known lease of each peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leases {
    node: NodeIndex,
    epoch: Epoch,
    /// By node index, which the transport's allow-list bounds.
    leases: Vec<Option<Lease>>,
}

impl Leases {
    /// A process of `node` that starts in `epoch`.
    pub fn new(node: NodeIndex, epoch: Epoch) -> Self {
        Self { node, epoch, leases: Vec::new() }
    }

    /// Discards the confirmations, because quorums of different epochs need not intersect.
    pub fn enter_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        for lease in self.leases.iter_mut().flatten() {
            (lease.last_nonce, lease.is_confirmed) = (None, false);
        }
    }

    /// Records `answer`, which `peer` gave in `peer_epoch`. `next_nonce` is above every nonce that this
    /// process has sent.
    pub fn record_answer(
        &mut self,
        peer: NodeIndex,
        peer_epoch: Epoch,
        answer: RecoveryAnswer,
        next_nonce: u64,
    ) {
        self.leases.resize(self.leases.len().max(peer.to_usize() + 1), None);
        let entry = &mut self.leases[peer.to_usize()];
        entry.take_if(|lease| lease.id != answer.boot_id);
        let lease = entry.get_or_insert(Lease {
            id: answer.boot_id,
            first_nonce: next_nonce,
            last_nonce: None,
            first_epoch: None,
            is_confirmed: false,
        });
        if answer.report.data_loss.is_none() {
            lease.first_epoch.get_or_insert(peer_epoch);
        }
        if peer_epoch == self.epoch {
            lease.last_nonce = lease.last_nonce.max(Some(answer.nonce));
        }
    }

    /// Whether the reports of `peer` count.
    pub fn is_valid(&self, peer: NodeIndex) -> bool {
        self.leases
            .get(peer.to_usize())
            .copied()
            .flatten()
            .is_some_and(|lease| lease.is_valid(self.epoch))
    }

    /// The peers whose reports count.
    pub fn collect_valid_peers(&self) -> Bitfield {
        (0..self.leases.len()).filter(|index| self.is_valid(NodeIndex(*index as u32))).collect()
    }

    /// Whether [`Leases::confirm_through`] with `nonce` would make a further lease valid.
    pub fn has_invalid_lease_through(&self, nonce: u64) -> bool {
        (self.leases.iter().flatten()).any(|lease| {
            lease.first_nonce <= nonce && lease.last_nonce.is_some() && !lease.is_valid(self.epoch)
        })
    }

    /// Confirms the leases that were known when `nonce` was sent. No other process may have held a
    /// quorum at that instant, and this one must skip the slots of every earlier one (R7).
    pub fn confirm_through(&mut self, nonce: u64) {
        for lease in self.leases.iter_mut().flatten() {
            lease.is_confirmed |= lease.first_nonce <= nonce;
        }
    }

    /// Confirms the leases that began while a quorum of valid ones still lasted.
    pub fn confirm_overlapping(&mut self, membership: &Membership) {
        let mut answers: Vec<_> = ((0..).map(NodeIndex).zip(&self.leases))
            .filter_map(|(peer, lease)| {
                Some((lease.filter(|lease| lease.is_valid(self.epoch))?.last_nonce?, peer))
            })
            .chain([(u64::MAX, self.node)])
            .collect();
        answers.sort_unstable();
        let mut stake = Stake(0);
        let quorum_answer = answers.into_iter().rfind(|(_, node)| {
            stake = stake + membership.get_node_stake(*node).0;
            membership.is_quorum(stake)
        });
        if let Some((nonce, _)) = quorum_answer {
            self.confirm_through(nonce);
        }
    }
}
