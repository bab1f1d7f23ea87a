//! Verifies pulled certificates, the cheapest first, and none that is superseded (R13).
//!
//! A node whose verifiers are slow falls behind and pulls. If each answer added its own tasks, the
//! verifiers would get slower still, and the node would never catch up.

use std::collections::BTreeMap;

use slotfin_aggregation::{Task, TaskResult};
use slotfin_consensus::Tally;
use slotfin_types::{Certificate, NodeIndex, PartialCertificate, UnixMs, Verified};

use super::FaultyPeer;
use crate::{ReplicaOutput, context::Context, message::Progress};

/// Marks the task ids of pulls. The aggregator's ids are below it.
pub(crate) const PULL_TASK_FLAG: u64 = 1 << 63;
/// Bounds how long the current round's partials wait behind pulled ones, and the work that an
/// invalid certificate causes.
pub(crate) const MAX_RUNNING_TASKS: usize = 4;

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
pub(super) struct Verifier {
    /// At most two for each peer.
    entries: Vec<Verification>,
    /// Includes the tasks of discarded entries.
    running_task_count: usize,
    started_task_count: u64,
}

impl Verifier {
    pub fn discard_certificates(&mut self) {
        self.entries.clear();
    }

    pub fn has_sender(&self, peer: NodeIndex) -> bool {
        self.entries.iter().any(|entry| entry.sender == peer)
    }

    /// Whether a further request would probably fetch what is being verified.
    pub fn suspends_pulls(&self, context: &Context) -> bool {
        let suspension_ms = context.timing().max_pull_suspension_ms();
        self.entries.iter().any(|entry| context.now().abs_diff(entry.received_at) < suspension_ms)
    }

    pub fn add_certificate(
        &mut self,
        now: UnixMs,
        sender: NodeIndex,
        certificate: Certificate,
        offered: Progress,
    ) {
        self.entries.push(Verification {
            sender,
            received_at: now,
            unstarted_partials: certificate.pieces.clone(),
            certificate,
            offered,
            running_tasks: BTreeMap::new(),
        });
    }

    /// An invalid partial discards every certificate of its sender.
    pub fn record_task_result(&mut self, result: TaskResult) -> Result<(), FaultyPeer> {
        self.running_task_count = self.running_task_count.saturating_sub(1);
        if let Some((sender, signer_count)) = (self.entries.iter_mut())
            .find_map(|entry| Some((entry.sender, entry.running_tasks.remove(&result.task_id)?)))
            && result.partial.is_none_or(|partial| partial.signers.len() != signer_count)
        {
            self.entries.retain(|entry| entry.sender != sender);
            return Err(FaultyPeer(sender));
        }
        Ok(())
    }

    pub fn skip_counted_partials(&mut self, tally: &Tally) {
        for entry in &mut self.entries {
            entry.unstarted_partials.retain(|partial| !tally.contains(partial));
        }
    }

    /// Discards the certificates that `verified` supersedes, and removes one whose verification has
    /// ended. Returns it with its sender.
    pub fn pop_verified(
        &mut self,
        verified: Progress,
    ) -> Option<(Verified<Certificate>, NodeIndex)> {
        self.entries.retain(|entry| entry.offered.exceeds(verified));
        let has_ended = |entry: &mut Verification| {
            entry.unstarted_partials.is_empty() && entry.running_tasks.is_empty()
        };
        let entry = self.entries.extract_if(.., has_ended).next()?;
        Some((Verified::assume_verified(entry.certificate), entry.sender))
    }

    pub fn start_tasks(&mut self, context: &mut Context) {
        let profile = context.spec().genesis.prover_profile;
        let estimate_remaining_ms = |entry: &&mut Verification| {
            let pieces = entry.unstarted_partials.iter();
            pieces.map(|partial| partial.estimate_verification_ms(profile)).sum::<f64>() as u64
        };
        while self.running_task_count < MAX_RUNNING_TASKS
            && let Some(entry) = (self.entries.iter_mut())
                .filter(|entry| !entry.unstarted_partials.is_empty())
                .min_by_key(estimate_remaining_ms)
            && let Some(partial) = entry.unstarted_partials.pop()
        {
            self.running_task_count += 1;
            self.started_task_count += 1;
            let task_id = PULL_TASK_FLAG | self.started_task_count;
            entry.running_tasks.insert(task_id, partial.signers.len());
            context.push_output(ReplicaOutput::Run(Task::Verify { task_id, partial }));
        }
    }
}
