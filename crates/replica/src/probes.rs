//! Statuses, probes and their answers, which feed the failure detector, R6 and R7.

use slotfin_aggregation::AggregatorInput;
use slotfin_types::{Bitfield, ChainCommand, NodeIndex, Slot, UnixMs};

use crate::{
    Replica, ReplicaOutput,
    message::{Answer, ControlMessage, Probe, Status},
};

/// The first challenge of R6 is repeated after a round trip and a half, plus this.
const CHALLENGE_RETRY_MS: u64 = 60;
const MAX_CHALLENGE_RETRY_MS: u64 = 1_000;
/// For how many slots a peer that misbehaved gets no duties.
const EXCLUSION_SLOTS: u64 = 8;

/// The state of the status exchange.
#[derive(Default)]
pub(crate) struct Probes {
    next_nonce: u64,
    /// Probes below this nonce were sent before the last pause or clock step.
    first_fresh_nonce: u64,
    announced_status: Status,
    /// When the last challenge for the current lock was sent, and its timeout.
    pub last_challenge: Option<(UnixMs, u64)>,
}

impl Replica {
    fn build_status(&self) -> Status {
        Status {
            boot_id: self.boot_id,
            progress: self.certificates.get_durable_progress(),
            first_duty_slot: self.readiness.get_first_duty_slot().unwrap_or(Slot(u64::MAX)),
            job_time_percent: self.aggregator.get_job_time_percent(),
        }
    }

    /// Sends the status to every peer if it changed.
    pub(crate) fn announce_status(&mut self) {
        let status = self.build_status();
        if status != self.probes.announced_status {
            self.probes.announced_status = status;
            self.send_control(self.list_peers(), ControlMessage::Status(status));
        }
    }

    pub(crate) fn handle_status(&mut self, peer: NodeIndex, status: Status) {
        self.witness.record_report(
            &self.spec.membership,
            peer,
            status.boot_id,
            status.progress.lock_round,
        );
        let previous = std::mem::replace(&mut self.peers.get_mut(peer).status, status);
        if previous.first_duty_slot != status.first_duty_slot {
            self.request_scan();
        }
        self.record_claim(peer, status.progress);
    }

    pub(crate) fn answer_probe(&mut self, peer: NodeIndex, probe: Probe) {
        let answer = Answer { probe, clock: self.now, status: self.build_status() };
        self.send_control(vec![peer], ControlMessage::Answer(answer));
    }

    pub(crate) fn handle_answer(&mut self, peer: NodeIndex, answer: Answer) {
        let Answer { probe, status, .. } = answer;
        if probe.boot_id != self.boot_id || probe.nonce >= self.probes.next_nonce {
            return;
        }
        self.handle_status(peer, status);
        self.witness.record_answer(&self.spec.membership, peer, status.boot_id, probe.nonce);
        self.readiness.record_answer(peer, status.progress.lock_round);
        if probe.nonce >= self.probes.first_fresh_nonce {
            if !self.peers.get_mut(peer).is_reachable || self.readiness.get_blocker().is_some() {
                self.request_scan();
            }
            self.peers.get_mut(peer).record_answer(self.now, &answer);
        }
    }

    fn send_probe(&mut self, recipients: Vec<NodeIndex>) {
        let probe =
            Probe { boot_id: self.boot_id, nonce: self.probes.next_nonce, sent_at: self.now };
        self.probes.next_nonce += 1;
        for peer in &recipients {
            self.peers.get_mut(*peer).record_probe(self.now);
        }
        self.send_control(recipients, ControlMessage::Probe(probe));
    }

    /// Asks the peers that reported the lock a second time (R6).
    pub(crate) fn challenge_reporters(&mut self) {
        if !self.witness.needs_challenge(&self.spec.membership) {
            return;
        }
        let last_challenge = self.probes.last_challenge;
        let timeout_ms = match last_challenge {
            Some((sent_at, timeout_ms)) if !self.is_due(sent_at + timeout_ms) => return,
            Some((_, timeout_ms)) => (2 * timeout_ms).min(MAX_CHALLENGE_RETRY_MS),
            None => CHALLENGE_RETRY_MS + 3 * self.hop_ms,
        };
        self.probes.last_challenge = Some((self.now, timeout_ms));
        self.wake_at(self.now + timeout_ms);
        let reporters = self.witness.open_challenge(&self.spec.membership, self.probes.next_nonce);
        self.send_probe(reporters.iter().map(|index| NodeIndex(index as u32)).collect());
    }

    /// Stops signing until a quorum has answered a fresh probe (R9).
    pub(crate) fn handle_clock_discontinuity(&mut self) {
        self.probes.first_fresh_nonce = self.probes.next_nonce;
        self.probes.last_challenge = None;
        self.peers.discard_samples();
        self.pulls.discard_timers();
        self.pull_server.busy_until = 0;
        self.readiness.restart_at(self.spec.clock.get_slot(self.now));
        self.next_scan = self.now;
    }

    pub(crate) fn exclude_peer(&mut self, peer: NodeIndex) {
        let excluded_until = self.slot + EXCLUSION_SLOTS;
        if std::mem::replace(&mut self.peers.get_mut(peer).excluded_until, excluded_until)
            <= self.slot
        {
            tracing::warn!(%peer, %excluded_until, "peer misbehaved and is excluded from duties");
        }
        self.request_scan();
    }

    fn find_live_nodes(&self) -> Bitfield {
        let membership = &self.spec.membership;
        let settled_lock_round = self.certificates.get_settled_lock_round(self.now);
        let live_peers = self.peers.select(|peer| peer.is_live(self.slot, settled_lock_round));
        let live: Bitfield = (live_peers.iter().filter(|index| *index < membership.node_count()))
            .chain(self.can_sign().then_some(self.node.to_usize()))
            .collect();
        let trusted = live.difference(&self.peers.select(|peer| peer.excluded_until > self.slot));
        // An exclusion can be mistaken, so it never takes away the quorum.
        if membership.is_quorum(membership.sum_node_stake(&trusted)) { trusted } else { live }
    }

    /// The work that is linear in the number of peers. It runs on a timer, not for each input.
    pub(crate) fn scan_peers(&mut self) {
        let membership = &self.spec.membership;
        self.peers.expire_probes(self.now);
        self.hop_ms = self.peers.estimate_hop_ms();
        let median_offset_ms = self.peers.find_median_clock_offset(membership, self.now);
        let lock_round = self.certificates.lock.checkpoint.round;
        self.readiness.update(&self.spec, self.now, median_offset_ms, lock_round, &mut self.guard);

        let reachable = self.peers.select(|peer| peer.is_reachable);
        if !reachable.is_subset(&self.reachable_peers) {
            self.rejoin_slot = self.slot;
        }
        if reachable != self.reachable_peers {
            self.reachable_peers = reachable.clone();
            self.outputs
                .push_back(ReplicaOutput::Chain(ChainCommand::SetReachablePeers(reachable)));
        }

        let live = self.find_live_nodes();
        if live != self.live_nodes {
            tracing::debug!(?live, "live nodes changed");
            self.live_stake = membership.sum_node_stake(&live);
            self.live_nodes = live.clone();
            self.aggregator.handle_input(self.now, AggregatorInput::LiveNodes(live));
        }

        let mut watched = self.aggregator.get_watched_peers();
        watched.insert_all(&self.prepare_next_proposal());
        self.send_probe(self.peers.list_due_probes(self.now, &watched));
    }
}
