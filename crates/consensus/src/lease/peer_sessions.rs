//! The table of peers: for each node, the lease that this process grants it, and what its process
//! has answered and reported.

use slotfin_types::{Bitfield, Membership, NodeIndex, Stake};

use super::{
    BootId, ChallengeAnswer, Lease, Nonce, Position, Report, SigningIntent,
    nonce_tally::{NonceRange, NonceTally, QuorumProgress},
    report_history::ReportHistory,
};

/// A confirm vote, a vote and a proposal can wait at the same time.
const MAX_WATCHED_INTENTS: usize = 3;

/// What a peer's answers are counted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Requirement {
    /// L4, for a process with this position.
    Recovery(Position),
    /// L2 and L3.
    Signature(SigningIntent),
}

/// An intact answer of the epoch of the current recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RecoveryAnswer {
    nonce: Nonce,
    position: Position,
}

/// The process of a peer that has answered the highest nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PeerProcess {
    boot_id: BootId,
    /// The first nonce that was sent after `boot_id` became known.
    first_nonce: Nonce,
    /// The highest nonce that it has answered.
    last_nonce: Nonce,
    /// Whether that answer was intact.
    is_intact: bool,
    reports: ReportHistory,
    /// Its last lease for this process, and the highest nonce that it answered under that lease.
    lease: Option<(Lease, Nonce)>,
    /// The last answer whose position this process is known to cover.
    covered_answer: Option<RecoveryAnswer>,
    /// The next answer. A higher position does not replace it until it is covered, so that a
    /// recovery does not chase an advancing chain.
    pending_answer: Option<RecoveryAnswer>,
}

impl PeerProcess {
    fn new(answer: &ChallengeAnswer, next_nonce: Nonce) -> Self {
        Self {
            boot_id: answer.report.boot_id,
            first_nonce: next_nonce,
            last_nonce: answer.challenge.nonce,
            is_intact: answer.is_intact,
            reports: ReportHistory::new(answer.report, next_nonce),
            lease: None,
            covered_answer: None,
            pending_answer: None,
        }
    }

    pub fn is_intact(&self) -> bool {
        self.is_intact
    }

    pub fn first_nonce(&self) -> Nonce {
        self.first_nonce
    }

    fn record_answer(&mut self, answer: &ChallengeAnswer, next_nonce: Nonce) {
        let nonce = answer.challenge.nonce;
        if nonce >= self.last_nonce {
            (self.last_nonce, self.is_intact) = (nonce, answer.is_intact);
        }
        self.reports.record_report(answer.report, next_nonce);
        // Leases compare by their generations first.
        self.lease = self.lease.max(answer.lease.map(|lease| (lease, nonce)));
    }

    fn record_recovery_answer(&mut self, answer: RecoveryAnswer, own_position: Position) {
        // An answer that contradicts the pending one replaces it too, which only a liar can cause.
        let is_replaceable = |pending: RecoveryAnswer| {
            let has_advanced =
                answer.position != pending.position && answer.position.covers(pending.position);
            pending.nonce < answer.nonce && (own_position.covers(pending.position) || !has_advanced)
        };
        if answer.nonce >= self.first_nonce && self.pending_answer.is_none_or(is_replaceable) {
            self.covered_answer = self.find_covered_answer(own_position);
            self.pending_answer = Some(answer);
        }
    }

    fn find_covered_answer(&self, own_position: Position) -> Option<RecoveryAnswer> {
        let pending_answer = self.pending_answer;
        pending_answer.filter(|answer| own_position.covers(answer.position)).or(self.covered_answer)
    }

    /// Whether a new answer could count for `nonce` in a recovery at `own_position`.
    pub fn lacks_recovery_answer(&self, nonce: Nonce, own_position: Position) -> bool {
        match self.pending_answer {
            Some(answer) => answer.nonce < nonce && own_position.covers(answer.position),
            None => self.is_intact,
        }
    }

    /// Whether it has reported the slot of `intent` under a lease that allows `intent`.
    pub fn has_opened_slot(&self, intent: SigningIntent) -> bool {
        self.lease.is_some_and(|(lease, _)| intent.is_above_floor(lease.floor))
            && intent.is_slot_open(self.reports.get_last_position())
    }

    pub fn has_granted_lease(&self, boot_id: BootId) -> bool {
        self.boot_id == boot_id && self.lease.is_some()
    }

    /// The nonces for which this process meets `requirement`.
    pub fn find_nonce_range(&self, requirement: Requirement) -> Option<NonceRange> {
        match requirement {
            Requirement::Recovery(own_position) => (self.find_covered_answer(own_position))
                .map(|answer| NonceRange { first: self.first_nonce, last: answer.nonce }),
            Requirement::Signature(intent) => {
                let (_, last) =
                    self.lease.filter(|(lease, _)| intent.is_above_floor(lease.floor))?;
                Some(NonceRange { first: self.reports.find_first_nonce(intent)?, last })
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PeerSession {
    /// The process of the peer that this one answered last, and its lease.
    grant: Option<(BootId, Lease)>,
    process: Option<PeerProcess>,
}

/// Each update takes constant time, and so does the quorum query for a watched intent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PeerSessions {
    /// By node index, which the transport's allow-list bounds.
    sessions: Vec<PeerSession>,
    /// Tallies that follow each update, from the least recently watched intent on.
    watched_tallies: Vec<(SigningIntent, NonceTally)>,
}

impl PeerSessions {
    fn get_session_mut(&mut self, peer: NodeIndex) -> &mut PeerSession {
        if self.sessions.len() <= peer.to_usize() {
            self.sessions.resize_with(peer.to_usize() + 1, PeerSession::default);
        }
        &mut self.sessions[peer.to_usize()]
    }

    pub fn get_process(&self, peer: NodeIndex) -> Option<&PeerProcess> {
        self.sessions.get(peer.to_usize())?.process.as_ref()
    }

    pub fn iter_processes(&self) -> impl Iterator<Item = (NodeIndex, &PeerProcess)> {
        let sessions = (0..).map(NodeIndex).zip(&self.sessions);
        sessions.filter_map(|(peer, session)| Some((peer, session.process.as_ref()?)))
    }

    pub fn select_peers(&self, predicate: impl Fn(&PeerProcess) -> bool) -> Bitfield {
        let selected = self.iter_processes().filter(|(_, process)| predicate(process));
        selected.map(|(peer, _)| peer.to_usize()).collect()
    }

    /// The lease of process `boot_id` of `peer`, if that is the last one that was answered.
    pub fn find_grant(&self, peer: NodeIndex, boot_id: BootId) -> Option<Lease> {
        let (holder, lease) = self.sessions.get(peer.to_usize())?.grant?;
        (holder == boot_id).then_some(lease)
    }

    pub fn set_grant(&mut self, peer: NodeIndex, boot_id: BootId, lease: Lease) {
        self.get_session_mut(peer).grant = Some((boot_id, lease));
    }

    /// Replaces every granted lease by `lease`, and discards what the last recovery has counted.
    pub fn restart_sessions(&mut self, lease: Lease) {
        for PeerSession { grant, process } in &mut self.sessions {
            *grant = grant.map(|(holder, _)| (holder, lease));
            if let Some(process) = process {
                (process.covered_answer, process.pending_answer) = (None, None);
            }
        }
    }

    /// Applies `update` to the process of `peer`, and its result to the watched tallies.
    fn update_process(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        update: impl FnOnce(&mut Option<PeerProcess>),
    ) {
        let process = &mut self.get_session_mut(peer).process;
        let old_process = *process;
        update(process);
        let (new_process, stake) = (*process, membership.get_node_stake(peer));
        for (intent, tally) in &mut self.watched_tallies {
            let [old_range, new_range] = [&old_process, &new_process]
                .map(|process| process.as_ref()?.find_nonce_range(Requirement::Signature(*intent)));
            if old_range != new_range {
                old_range.inspect(|range| tally.remove_range(*range, stake));
                new_range.inspect(|range| tally.insert_range(*range, stake));
            }
        }
    }

    /// `next_nonce` is above every nonce that was sent. `recovering_position` is this process's
    /// position if `answer` counts for its recovery.
    pub fn record_answer(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        answer: &ChallengeAnswer,
        next_nonce: Nonce,
        recovering_position: Option<Position>,
    ) {
        let (nonce, Report { boot_id, position, .. }) = (answer.challenge.nonce, answer.report);
        self.update_process(membership, peer, |entry| {
            entry.take_if(|process| process.boot_id != boot_id && process.last_nonce < nonce);
            let process = entry.get_or_insert_with(|| PeerProcess::new(answer, next_nonce));
            if process.boot_id == boot_id {
                process.record_answer(answer, next_nonce);
                if let Some(own_position) = recovering_position {
                    process
                        .record_recovery_answer(RecoveryAnswer { nonce, position }, own_position);
                }
            }
        });
    }

    /// `next_nonce` is above every nonce that was sent.
    pub fn record_report(
        &mut self,
        membership: &Membership,
        peer: NodeIndex,
        report: Report,
        next_nonce: Nonce,
    ) {
        self.update_process(membership, peer, |entry| {
            if let Some(process) = entry.as_mut().filter(|known| known.boot_id == report.boot_id) {
                process.reports.record_report(report, next_nonce);
            }
        });
    }

    pub fn remove_peer(&mut self, membership: &Membership, peer: NodeIndex) {
        self.update_process(membership, peer, |process| *process = None);
        self.get_session_mut(peer).grant = None;
    }

    fn build_tally(&self, membership: &Membership, requirement: Requirement) -> NonceTally {
        let mut tally = NonceTally::default();
        for (peer, process) in self.iter_processes() {
            if let Some(range) = process.find_nonce_range(requirement) {
                tally.insert_range(range, membership.get_node_stake(peer));
            }
        }
        tally
    }

    pub fn watch_intent(&mut self, membership: &Membership, intent: SigningIntent) {
        let index = self.watched_tallies.iter().position(|(watched, _)| *watched == intent);
        let entry = match index {
            Some(index) => self.watched_tallies.remove(index),
            None => (intent, self.build_tally(membership, Requirement::Signature(intent))),
        };
        if self.watched_tallies.len() == MAX_WATCHED_INTENTS {
            self.watched_tallies.remove(0);
        }
        self.watched_tallies.push(entry);
    }

    /// Discards the tallies, whose stakes belong to one epoch.
    pub fn clear_watched_intents(&mut self) {
        self.watched_tallies.clear();
    }

    /// Whether the peers that meet `requirement` and `own_stake` are a quorum for one nonce of at
    /// least `min_nonce`.
    pub fn compute_progress(
        &self,
        membership: &Membership,
        requirement: Requirement,
        own_stake: Stake,
        min_nonce: Nonce,
    ) -> QuorumProgress {
        let compute = |tally: &NonceTally| tally.compute_progress(membership, own_stake, min_nonce);
        let mut watched_tallies = self.watched_tallies.iter();
        match watched_tallies.find(|(intent, _)| Requirement::Signature(*intent) == requirement) {
            Some((_, tally)) => compute(tally),
            None => compute(&self.build_tally(membership, requirement)),
        }
    }
}
