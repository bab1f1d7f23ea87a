//! From counted partials to the lock and the finalized checkpoint. Each takes effect only once the
//! chain has made it durable.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_aggregation::AggregatorInput;
use slotfin_types::{
    BlockHeader, Certificate, ChainCommand, ChainSpec, Checkpoint, INTERVAL_MS, NodeIndex,
    PartialCertificate, RestoredChain, Round, UnixMs, Verified,
};

use crate::{CertificateLevel, Replica, message::Progress};

/// The number of justified checkpoints that may wait for their blocks.
const MAX_PENDING_LOCKS: usize = 4;
/// A peer that lacks the lock this long after this node saved it is catching up.
const LOCK_SETTLING_MS: u64 = 2_000;
/// Duties wait at most this long for a lock to be saved.
const LOCK_SAVE_TIMEOUT_MS: u64 = INTERVAL_MS;
/// The number of nodes named as holders of a block.
const MAX_HOLDERS: usize = 16;

/// A checkpoint with its evidence, which genesis does not need.
#[derive(Clone)]
pub(crate) struct Certified {
    pub checkpoint: Checkpoint,
    pub certificate: Option<Arc<Certificate>>,
}

struct PendingLock {
    certificate: Arc<Certificate>,
    is_saving: bool,
}

pub(crate) struct Certificates {
    pub lock: Certified,
    pub finalized: Certified,
    pub finalized_header: BlockHeader,
    previous_lock_round: Round,
    locked_at: UnixMs,
    save_requested_at: UnixMs,
    /// Justified checkpoints above the lock.
    pending_locks: BTreeMap<Checkpoint, PendingLock>,
    /// The highest checkpoint that the chain was told to finalize.
    finalizing: Checkpoint,
}

impl Certificates {
    pub fn restore(spec: &ChainSpec, restored: &RestoredChain) -> Self {
        let genesis = Checkpoint { round: Round(0), root: spec.genesis_header.compute_root() };
        let certify =
            |certificate: &Option<Arc<Certificate>>,
             get_checkpoint: &dyn Fn(&Certificate) -> Option<Checkpoint>| Certified {
                checkpoint: certificate.as_deref().and_then(get_checkpoint).unwrap_or(genesis),
                certificate: certificate.clone(),
            };
        let finalized =
            certify(&restored.finality_proof, &|proof| proof.get_finalized(&spec.membership));
        let saved_lock = certify(&restored.lock_certificate, &|certificate| {
            certificate.get_justified(&spec.membership).ok()
        });
        Self {
            lock: std::cmp::max_by_key(saved_lock, finalized.clone(), |certified| {
                certified.checkpoint.round
            }),
            finalizing: finalized.checkpoint,
            finalized,
            finalized_header: restored.finalized_header,
            previous_lock_round: Round(0),
            locked_at: 0,
            save_requested_at: 0,
            pending_locks: BTreeMap::new(),
        }
    }

    /// What the node has fsynced, and so can report and serve.
    pub fn get_durable_progress(&self) -> Progress {
        Progress {
            lock_round: self.lock.checkpoint.round,
            finalized_round: self.finalized.checkpoint.round,
        }
    }

    /// What the node holds verified certificates for.
    pub fn get_verified_progress(&self) -> Progress {
        let justified = self.pending_locks.keys().next_back().unwrap_or(&self.lock.checkpoint);
        Progress {
            lock_round: justified.round.max(self.finalizing.round),
            finalized_round: self.finalizing.round,
        }
    }

    /// The lock round that every peer in step with this node holds by `now`.
    pub fn get_settled_lock_round(&self, now: UnixMs) -> Round {
        if now.abs_diff(self.locked_at) >= LOCK_SETTLING_MS {
            self.lock.checkpoint.round
        } else {
            self.previous_lock_round
        }
    }

    /// Whether the chain was asked to save a lock less than `LOCK_SAVE_TIMEOUT_MS` before `now`.
    pub fn is_saving_lock(&self, now: UnixMs) -> bool {
        now.abs_diff(self.save_requested_at) < LOCK_SAVE_TIMEOUT_MS
            && self.pending_locks.values().any(|pending| pending.is_saving)
    }

    /// Forgets that the lock on an evicted block is being saved.
    pub fn cancel_saving(&mut self, root: slotfin_types::Hash) {
        for (checkpoint, pending) in &mut self.pending_locks {
            pending.is_saving &= checkpoint.root != root;
        }
    }
}

fn get_level(certificate: &Certificate) -> CertificateLevel {
    match certificate.pieces.iter().map(PartialCertificate::get_depth).min().flatten() {
        None => CertificateLevel::RawVotes,
        Some(0) => CertificateLevel::Leaves,
        Some(_) => CertificateLevel::MergedProofs,
    }
}

impl Replica {
    pub(crate) fn count_partial(&mut self, partial: Verified<PartialCertificate>) {
        self.check_vote_equivocation(&partial);
        self.fork_choice.add_votes(&partial);
        self.is_head_stale = true;
        self.fetch_voted_block(&partial);
        if let Some(certificate) = self.tally.add_partial(&self.spec.membership, partial) {
            self.adopt_certificate(Verified::assume_verified(certificate), None);
        }
    }

    pub(crate) fn handle_root_proof(&mut self, root: Verified<PartialCertificate>) {
        let proof = Arc::new(Certificate { pieces: vec![PartialCertificate::clone(&root)] });
        if proof.get_justified(&self.spec.membership).is_ok() {
            self.slot_log.record_time(root.vote.get_slot(), self.now, |record| &mut record.root_ms);
        }
        self.count_partial(root);
        if let Some(checkpoint) = proof.get_finalized(&self.spec.membership) {
            self.command_chain(ChainCommand::SaveRootProof { checkpoint, proof });
        }
    }

    /// Acts on what `certificate` justifies and finalizes. `sender` is the peer it was pulled from.
    pub(crate) fn adopt_certificate(
        &mut self,
        certificate: Verified<Certificate>,
        sender: Option<NodeIndex>,
    ) {
        let certificate = Arc::new(certificate.into_inner());
        let (Ok(justified), Some(first_partial)) =
            (certificate.get_justified(&self.spec.membership), certificate.pieces.first())
        else {
            return;
        };
        let (round, slot) = (first_partial.vote.target.round, justified.round.to_slot());
        tracing::debug!(%round, root = ?justified.root, ?sender, piece_count = certificate.pieces.len(), "certificate");
        self.aggregator.handle_input(self.now, AggregatorInput::RoundCertified(round));
        self.slot_log.record_time(slot, self.now, |record| &mut record.justified_ms);
        self.slot_log.get_record(slot).justified_on.get_or_insert(get_level(&certificate));

        if let Some(checkpoint) = certificate.get_finalized(&self.spec.membership)
            && checkpoint.round > self.certificates.finalizing.round
        {
            self.certificates.finalizing = checkpoint;
            let holders = self.list_holders(&certificate.pieces, sender);
            self.command_chain(ChainCommand::Finalize {
                checkpoint,
                proof: certificate.clone(),
                holders,
            });
        }
        if justified.round > self.certificates.lock.checkpoint.round {
            let pending_locks = &mut self.certificates.pending_locks;
            pending_locks.entry(justified).or_insert(PendingLock { certificate, is_saving: false });
            if pending_locks.len() > MAX_PENDING_LOCKS {
                pending_locks.pop_first();
            }
            self.save_best_lock();
            self.fetch_justified_blocks(sender);
        }
    }

    /// Whether the node holds the block of its highest verified finality proof. Until then it could
    /// sign only for blocks that no quorum can justify, at a cost to every peer.
    pub(crate) fn holds_finalized_block(&self) -> bool {
        let finalizing = self.certificates.finalizing;
        finalizing.round <= self.certificates.lock.checkpoint.round
            || self.fork_choice.get_header(&finalizing.root).is_some()
    }

    /// `sender`, then reachable hosts of the signers, which held the block when they voted.
    pub(crate) fn list_holders(
        &self,
        pieces: &[PartialCertificate],
        sender: Option<NodeIndex>,
    ) -> Vec<NodeIndex> {
        let membership = &self.spec.membership;
        let has_signed = |node: &NodeIndex| {
            let validators = membership.get_validators(*node);
            validators.iter().any(|validator| {
                pieces.iter().any(|partial| partial.signers.contains(validator.to_usize()))
            })
        };
        // Each node starts at another index, which spreads the requests.
        let node_count = membership.node_count() as u64;
        let signers = (1..=node_count)
            .map(|offset| {
                NodeIndex(((u64::from(self.node.0) + self.slot.0 + offset) % node_count) as u32)
            })
            .filter(|node| self.reachable_peers.contains(node.to_usize()) && Some(*node) != sender)
            .filter(has_signed);
        sender.into_iter().chain(signers).take(MAX_HOLDERS).collect()
    }

    /// Asks the chain to save the highest justified checkpoint whose block is held.
    pub(crate) fn save_best_lock(&mut self) {
        let mut pending_locks = self.certificates.pending_locks.iter_mut();
        if let Some((checkpoint, pending)) = pending_locks
            .rfind(|(checkpoint, _)| self.fork_choice.get_header(&checkpoint.root).is_some())
            && !std::mem::replace(&mut pending.is_saving, true)
        {
            let command = ChainCommand::SaveLock {
                checkpoint: *checkpoint,
                certificate: pending.certificate.clone(),
            };
            self.certificates.save_requested_at = self.now;
            self.command_chain(command);
        }
    }

    pub(crate) fn fetch_justified_blocks(&mut self, sender: Option<NodeIndex>) {
        let commands: Vec<_> = (self.certificates.pending_locks.iter())
            .filter(|(checkpoint, _)| {
                checkpoint.root != self.certificates.finalizing.root
                    && checkpoint.round > self.certificates.finalizing.round
            })
            .filter(|(checkpoint, _)| self.fork_choice.get_header(&checkpoint.root).is_none())
            .map(|(checkpoint, pending)| ChainCommand::FetchBlock {
                root: checkpoint.root,
                holders: self.list_holders(
                    &pending.certificate.pieces,
                    sender.or_else(|| self.find_peer_locked_at(checkpoint.round)),
                ),
                is_justified: true,
            })
            .collect();
        commands.into_iter().for_each(|command| self.command_chain(command));
    }

    fn find_peer_locked_at(&self, round: Round) -> Option<NodeIndex> {
        self.peers
            .iter()
            .find(|(_, peer)| peer.is_reachable && peer.status.progress.lock_round == round)
            .map(|(index, _)| index)
    }

    /// Drops old justified checkpoints whose blocks never arrived, so that they do not keep the
    /// node from pulling a lower lock whose blocks a peer can serve.
    pub(crate) fn expire_pending_locks(&mut self) {
        let oldest_slot = self.slot - 2;
        self.certificates.pending_locks.retain(|checkpoint, pending| {
            pending.is_saving || checkpoint.round.to_slot() >= oldest_slot
        });
    }

    pub(crate) fn handle_lock_saved(&mut self, checkpoint: Checkpoint) {
        if let Some(pending) = self.certificates.pending_locks.remove(&checkpoint) {
            self.raise_lock(Certified { checkpoint, certificate: Some(pending.certificate) });
        }
    }

    pub(crate) fn handle_finalized(
        &mut self,
        checkpoint: Checkpoint,
        header: BlockHeader,
        proof: Arc<Certificate>,
    ) {
        let finalized = Certified { checkpoint, certificate: Some(proof) };
        self.certificates.finalized = finalized.clone();
        self.certificates.finalized_header = header;
        self.fork_choice.prune_to(header);
        self.is_head_stale = true;
        // A finality proof also shows that its checkpoint was justified (R4).
        self.raise_lock(finalized);
        self.save_best_lock();
        self.fetch_justified_blocks(None);
        self.readiness.record_finalized(checkpoint.round.to_slot(), self.slot);
        self.slot_log
            .record_time(checkpoint.round.to_slot(), self.now, |record| &mut record.finalized_ms);
    }

    fn raise_lock(&mut self, lock: Certified) {
        let (certificates, round) = (&mut self.certificates, lock.checkpoint.round);
        if round <= certificates.lock.checkpoint.round {
            return;
        }
        certificates.previous_lock_round = certificates.get_settled_lock_round(self.now);
        certificates.locked_at = self.now;
        certificates.lock = lock;
        certificates.pending_locks.retain(|checkpoint, _| checkpoint.round > round);
        self.witness.raise_lock(&self.spec.membership, round);
        self.probes.last_challenge = None;
        self.is_head_stale = true;
        self.request_scan();
    }
}
