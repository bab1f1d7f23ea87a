//! Leases with floors (L1 to L5): no two processes of a node sign conflicting messages, whatever
//! their disks have lost and whatever any clock shows.
//!
//! A process signs only what a quorum has reported to hold, and only above the floors of that
//! quorum's leases. Two quorums share an honest peer, and the floor of its later lease covers what
//! it reported under the earlier one. `docs/protocol.md` states the rules.

mod messages;
mod nonce_tally;
mod peer_sessions;
mod permit;
mod report_history;

use slotfin_types::{Bitfield, Epoch, Membership, NodeIndex, Round, Slot, Stake};

pub use self::{
    messages::{BootId, Challenge, ChallengeAnswer, Generation, Lease, Nonce, Position, Report},
    permit::{PermitRefusal, SigningIntent, SigningPermit},
};
use self::{
    nonce_tally::QuorumProgress,
    peer_sessions::{PeerProcess, PeerSessions, Requirement},
    report_history::ReportHistory,
};

/// Whether a disk holds every position that an earlier process has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskCondition {
    /// It does, as far as the node knows.
    Intact,
    /// It was written before data format 4, and has its lock but no open slot.
    UnknownOpenSlot,
    /// It has the `data_loss` flag.
    Flagged,
}

/// What a process reads from its disk at its start. All of it must be fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StoredState {
    /// The epoch of the last handover proof.
    pub epoch: Epoch,
    /// The round of the lock.
    pub lock_round: Round,
    /// The open slot of the watermarks.
    pub open_slot: Slot,
    /// Whether anything may be missing.
    pub condition: DiskCondition,
}

/// How far a process is since its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// It answers challenges, but grants no lease and signs nothing (L4).
    Recovering,
    /// It grants leases, and signs above `floor`. A new epoch begins another recovery.
    Recovered {
        /// Its position when the recovery completed.
        floor: Position,
    },
    /// It has also finalized a slot after `floor`, so it started before every later epoch (L5).
    Ready {
        /// Its position when its last recovery completed.
        floor: Position,
    },
}

impl Phase {
    /// `None` during a recovery.
    pub fn get_floor(self) -> Option<Position> {
        match self {
            Self::Recovering => None,
            Self::Recovered { floor } | Self::Ready { floor } => Some(floor),
        }
    }
}

/// One process's part in L1 to L5. It has no clock and does no I/O.
///
/// Every `membership` parameter is the set of the epoch that the process has entered last.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LeaseProtocol {
    node: NodeIndex,
    boot_id: BootId,
    stored: StoredState,
    phase: Phase,
    generation: Generation,
    next_nonce: Nonce,
    /// This process's own reports, which count as those of a peer do (L3).
    own_reports: ReportHistory,
    peers: PeerSessions,
}

impl LeaseProtocol {
    /// Starts process `boot_id` of `node`, in [`Phase::Recovering`].
    pub fn new(node: NodeIndex, boot_id: BootId, stored: StoredState) -> Self {
        let mut protocol = Self {
            node,
            boot_id,
            stored,
            phase: Phase::Recovering,
            generation: Generation(0),
            next_nonce: Nonce(0),
            own_reports: ReportHistory::new(Report::default(), Nonce(0)),
            peers: PeerSessions::default(),
        };
        protocol.record_own_report();
        protocol
    }

    /// The phase of this process.
    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// What a restart would read, once a flag that [`Self::become_ready`] has cleared is saved.
    pub fn stored_state(&self) -> StoredState {
        self.stored
    }

    /// The nonce of the next challenge.
    pub fn next_nonce(&self) -> Nonce {
        self.next_nonce
    }

    /// A lock opens its own slot. The position follows from the disk alone, so a restart regains it.
    pub fn get_position(&self) -> Position {
        let StoredState { lock_round, open_slot, .. } = self.stored;
        Position { lock_round, open_slot: open_slot.max(lock_round.to_slot()) }
    }

    /// The report for a status or a pre-vote.
    pub fn get_report(&self) -> Report {
        Report { position: self.get_position(), boot_id: self.boot_id, generation: self.generation }
    }

    /// Whether this process counts for a recovery, its own included (L4).
    pub fn is_intact(&self) -> bool {
        self.stored.condition == DiskCondition::Intact || self.phase != Phase::Recovering
    }

    fn record_own_report(&mut self) {
        self.own_reports.record_report(self.get_report(), self.next_nonce);
    }

    /// Records that a lock of `lock_round` is fsynced. One of an epoch that this process has not
    /// entered is ignored.
    pub fn record_lock(&mut self, lock_round: Round) {
        if lock_round.to_epoch() <= self.stored.epoch {
            self.stored.lock_round = self.stored.lock_round.max(lock_round);
            self.record_own_report();
        }
    }

    /// Opens `slot`, which must be fsynced. With [`DiskCondition::UnknownOpenSlot`], `slot` must be
    /// at least the last one for which any node may have signed, and the disk is intact from then on.
    pub fn open_slot(&mut self, slot: Slot) {
        if self.stored.condition == DiskCondition::UnknownOpenSlot {
            self.stored.condition = DiskCondition::Intact;
        }
        self.stored.open_slot = self.stored.open_slot.max(slot);
        self.record_own_report();
    }

    /// Records that the handover proof of `epoch` is fsynced. A process that is not ready recovers
    /// again, because an earlier one may have signed in `epoch` (L5). That needs a lock of `epoch`.
    pub fn enter_epoch(&mut self, epoch: Epoch) {
        if epoch <= self.stored.epoch {
            return;
        }
        self.stored.epoch = epoch;
        self.peers.clear_watched_intents();
        if !matches!(self.phase, Phase::Ready { .. }) {
            self.end_leases(Phase::Recovering);
        }
    }

    /// Enters `phase`. The floors of the leases that follow cover what a recovery has regained (L1).
    fn end_leases(&mut self, phase: Phase) {
        self.phase = phase;
        let lease = self.create_lease();
        self.peers.restart_sessions(lease);
    }

    fn create_lease(&mut self) -> Lease {
        self.generation.0 += 1;
        self.record_own_report();
        Lease { generation: self.generation, floor: self.get_position() }
    }

    /// The next challenge. It may be sent to any peers, at any later time.
    pub fn create_challenge(&mut self) -> Challenge {
        let nonce = self.next_nonce;
        self.next_nonce.0 += 1;
        Challenge { boot_id: self.boot_id, nonce }
    }

    /// Whether this process created `challenge`.
    pub fn has_created(&self, challenge: Challenge) -> bool {
        challenge.boot_id == self.boot_id && challenge.nonce < self.next_nonce
    }

    /// Answers `challenge` of `peer`, which ends the lease of any other process of `peer` (L1).
    pub fn answer_challenge(&mut self, peer: NodeIndex, challenge: Challenge) -> ChallengeAnswer {
        let lease = self.peers.find_grant(peer, challenge.boot_id).unwrap_or_else(|| {
            let lease = self.create_lease();
            self.peers.set_grant(peer, challenge.boot_id, lease);
            lease
        });
        ChallengeAnswer {
            challenge,
            report: self.get_report(),
            is_intact: self.is_intact(),
            lease: (self.phase != Phase::Recovering).then_some(lease),
        }
    }

    /// Records `answer` of `peer`, unless it answers another process.
    pub fn record_answer(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        answer: &ChallengeAnswer,
    ) {
        if peer == self.node || !self.has_created(answer.challenge) {
            return;
        }
        let counts_for_recovery = self.phase == Phase::Recovering
            && answer.is_intact
            && answer.report.position.get_epoch() == self.stored.epoch;
        let recovering_position = counts_for_recovery.then(|| self.get_position());
        self.peers.record_answer(membership, peer, answer, self.next_nonce, recovering_position);
    }

    /// Records `report` of `peer`, unless its process is not the one that has answered last.
    pub fn record_report(&mut self, membership: &Membership, peer: NodeIndex, report: Report) {
        self.peers.record_report(membership, peer, report, self.next_nonce);
    }

    /// Discards all that is known about `peer`, whose index may pass to another node.
    pub fn remove_peer(&mut self, membership: &Membership, peer: NodeIndex) {
        self.peers.remove_peer(membership, peer);
    }

    /// Whether process `boot_id` of `peer` is known to have granted a lease to this one.
    pub fn holds_lease(&self, peer: NodeIndex, boot_id: BootId) -> bool {
        self.peers.get_process(peer).is_some_and(|process| process.has_granted_lease(boot_id))
    }

    /// Completes the recovery if L4 holds, and returns whether this call did. It scans all peers.
    pub fn complete_recovery(&mut self, membership: &Membership) -> bool {
        let floor = self.get_position();
        // Otherwise nodes that all lack the terminal block could recover from each other.
        if self.phase != Phase::Recovering || floor.get_epoch() != self.stored.epoch {
            return false;
        }
        let (requirement, own_stake) =
            (Requirement::Recovery(floor), self.get_own_stake(membership));
        let progress = self.peers.compute_progress(membership, requirement, own_stake, Nonce(0));
        if progress == QuorumProgress::Complete {
            self.end_leases(Phase::Recovered { floor });
        }
        progress == QuorumProgress::Complete
    }

    /// The stake with which this process counts itself.
    fn get_own_stake(&self, membership: &Membership) -> Stake {
        if self.is_intact() { membership.get_node_stake(self.node) } else { Stake(0) }
    }

    /// The peers whose last answers were intact.
    pub fn list_intact_peers(&self) -> Bitfield {
        self.peers.select_peers(PeerProcess::is_intact)
    }

    /// The peers to challenge for the recovery: once the boot ids of an intact quorum are known,
    /// those that have answered no nonce from after the newest. It scans all peers.
    pub fn list_recovery_peers(&self, membership: &Membership) -> Bitfield {
        let intact_stake = membership.sum_node_stake(&self.list_intact_peers());
        if self.phase != Phase::Recovering
            || !membership.is_quorum(intact_stake + self.get_own_stake(membership).0)
        {
            return Bitfield::default();
        }
        let first_nonces = self.peers.iter_processes().map(|(_, process)| process.first_nonce());
        let (nonce, position) = (first_nonces.max().unwrap_or_default(), self.get_position());
        self.peers.select_peers(|process| process.lacks_recovery_answer(nonce, position))
    }

    /// L5. The process has finalized a checkpoint of `finalized_round`, whose block `is_terminal` or
    /// not. Returns whether this call made it ready, in which case the `data_loss` flag is cleared.
    pub fn become_ready(&mut self, finalized_round: Round, is_terminal: bool) -> bool {
        let Phase::Recovered { floor } = self.phase else { return false };
        // An old set can finalize its terminal block again at any later time.
        let is_ready = !is_terminal
            && finalized_round.to_epoch() == self.stored.epoch
            && finalized_round.to_slot() > floor.open_slot
            && finalized_round <= self.stored.lock_round;
        if is_ready {
            (self.phase, self.stored.condition) = (Phase::Ready { floor }, DiskCondition::Intact);
        }
        is_ready
    }

    /// Makes [`Self::request_permit`] for `intent` independent of the number of peers, until three
    /// other intents have been watched. It changes no result.
    pub fn watch_intent(&mut self, membership: &Membership, intent: SigningIntent) {
        self.peers.watch_intent(membership, intent);
    }

    /// L2 and L3. It scans all peers unless `intent` is [watched](Self::watch_intent).
    pub fn request_permit(
        &self,
        membership: &Membership,
        intent: SigningIntent,
    ) -> Result<SigningPermit, PermitRefusal> {
        let floor = self.phase.get_floor().ok_or(PermitRefusal::Recovering)?;
        if !intent.is_above_floor(floor) || intent.get_epoch() < self.stored.epoch {
            return Err(PermitRefusal::BelowFloor);
        }
        let own_nonce =
            self.own_reports.find_first_nonce(intent).ok_or(PermitRefusal::AwaitingOwnPosition)?;
        let (requirement, own_stake) =
            (Requirement::Signature(intent), self.get_own_stake(membership));
        match self.peers.compute_progress(membership, requirement, own_stake, own_nonce) {
            QuorumProgress::AwaitingStake => Err(PermitRefusal::AwaitingReports),
            QuorumProgress::AwaitingNonce => Err(PermitRefusal::AwaitingNonce),
            QuorumProgress::Complete => Ok(SigningPermit(intent)),
        }
    }

    /// The peers that have granted a lease for `intent` and have reported its slot, whatever their
    /// locks are. It scans all peers.
    pub fn list_peers_in_slot(&self, intent: SigningIntent) -> Bitfield {
        self.peers.select_peers(|process| process.has_opened_slot(intent))
    }

    /// The peers that pass L2 for `intent`, and so must answer the challenge of L3. It scans all peers.
    pub fn list_reporters(&self, intent: SigningIntent) -> Bitfield {
        let requirement = Requirement::Signature(intent);
        self.peers.select_peers(|process| process.find_nonce_range(requirement).is_some())
    }
}
