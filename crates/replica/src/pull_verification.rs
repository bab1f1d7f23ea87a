//! Verifies pulled certificates, the cheapest first, and none that is superseded (R13).
//!
//! A node whose verifiers are slow falls behind and pulls. If each answer added its own tasks, the
//! verifiers would get slower still, and the node would never catch up.

use std::collections::BTreeMap;

use slotfin_aggregation::{Task, TaskResult};
use slotfin_types::{
    Certificate, NodeIndex, Packet, PartialCertificate, SLOT_MS, UnixMs, Verified,
};
use ssz::Decode;

use crate::{Replica, ReplicaOutput, message::Progress};

/// Marks the task ids of pulls. The aggregator's ids are below it.
pub(crate) const PULL_TASK_FLAG: u64 = 1 << 63;
/// Bounds how long the current round's partials wait behind pulled ones, and the work that an
/// invalid certificate causes.
pub(crate) const MAX_RUNNING_TASKS: usize = 4;
/// One certificate's verification delays further requests by at most this.
const MAX_REQUEST_DELAY_MS: u64 = SLOT_MS / 2;

/// A certificate whose partials are being verified.
struct Verification {
    sender: NodeIndex,
    received_at: UnixMs,
    certificate: Certificate,
    offered: Progress,
    unstarted_partials: Vec<PartialCertificate>,
    /// The signer count that each running task must confirm.
    running_tasks: BTreeMap<u64, usize>,
}

#[derive(Default)]
pub(crate) struct PullVerifications {
    /// At most two for each peer.
    entries: Vec<Verification>,
    /// Includes the tasks of discarded entries.
    running_task_count: usize,
    started_task_count: u64,
}

impl PullVerifications {
    pub fn has_sender(&self, peer: NodeIndex) -> bool {
        self.entries.iter().any(|entry| entry.sender == peer)
    }

    /// Whether a further request would probably fetch what is being verified.
    pub fn delays_requests(&self, now: UnixMs) -> bool {
        self.entries.iter().any(|entry| now.abs_diff(entry.received_at) < MAX_REQUEST_DELAY_MS)
    }
}

impl Replica {
    pub(crate) fn handle_certificate_packet(&mut self, peer: NodeIndex, packet: &Packet) {
        if !self.pulls.accept_certificate(peer) {
            return;
        }
        let membership = &self.spec.membership;
        let Some((offered, certificate)) = (Certificate::from_ssz_bytes(&packet.body).ok())
            .filter(|certificate| certificate.get_wire_bytes() <= packet.get_wire_bytes())
            .and_then(|certificate| {
                Some((Progress::from_certificate(membership, &certificate)?, certificate))
            })
        else {
            return self.exclude_peer(peer);
        };
        if offered.exceeds(self.certificates.get_verified_progress()) {
            self.pull_verifications.entries.push(Verification {
                sender: peer,
                received_at: self.now,
                unstarted_partials: certificate.pieces.clone(),
                certificate,
                offered,
                running_tasks: BTreeMap::new(),
            });
            self.continue_verifications();
        } else if offered.lock_round.to_slot() + 1 >= self.slot {
            self.pulls.complete_request(peer);
        }
    }

    pub(crate) fn handle_pull_task_result(&mut self, result: TaskResult) {
        let PullVerifications { entries, running_task_count, .. } = &mut self.pull_verifications;
        *running_task_count = running_task_count.saturating_sub(1);
        if let Some((sender, signer_count)) = (entries.iter_mut())
            .find_map(|entry| Some((entry.sender, entry.running_tasks.remove(&result.task_id)?)))
            && result.partial.is_none_or(|partial| partial.signers.len() != signer_count)
        {
            entries.retain(|entry| entry.sender != sender);
            self.exclude_peer(sender);
        }
        self.continue_verifications();
    }

    /// Adopts the verified certificates, discards the superseded ones, and starts further tasks.
    fn continue_verifications(&mut self) {
        for entry in &mut self.pull_verifications.entries {
            entry.unstarted_partials.retain(|partial| !self.tally.contains(partial));
        }
        loop {
            let held = self.certificates.get_verified_progress();
            let has_ended = |entry: &mut Verification| {
                !entry.offered.exceeds(held)
                    || (entry.unstarted_partials.is_empty() && entry.running_tasks.is_empty())
            };
            let Some(entry) = self.pull_verifications.entries.extract_if(.., has_ended).next()
            else {
                break;
            };
            self.pulls.complete_request(entry.sender);
            if entry.offered.exceeds(held) {
                let certificate = Verified::assume_verified(entry.certificate);
                self.adopt_certificate(certificate, Some(entry.sender));
            }
        }
        self.start_verification_tasks();
    }

    fn start_verification_tasks(&mut self) {
        let (state, profile) = (&mut self.pull_verifications, self.spec.genesis.prover_profile);
        let estimate_remaining_ms = |entry: &&mut Verification| {
            let pieces = entry.unstarted_partials.iter();
            pieces.map(|partial| partial.estimate_verification_ms(profile)).sum::<f64>() as u64
        };
        while state.running_task_count < MAX_RUNNING_TASKS
            && let Some(entry) = (state.entries.iter_mut())
                .filter(|entry| !entry.unstarted_partials.is_empty())
                .min_by_key(estimate_remaining_ms)
            && let Some(partial) = entry.unstarted_partials.pop()
        {
            state.running_task_count += 1;
            state.started_task_count += 1;
            let task_id = PULL_TASK_FLAG | state.started_task_count;
            entry.running_tasks.insert(task_id, partial.signers.len());
            self.outputs.push_back(ReplicaOutput::Run(Task::Verify { task_id, partial }));
        }
    }
}
