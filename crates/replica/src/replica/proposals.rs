//! Builds this node's proposals, and routes those of others to the proposal store and the chain.

use slotfin_aggregation::AggregatorInput;
use slotfin_types::{
    Bitfield, BlockHeader, ChainCommand, Hash, NodeIndex, Proposal, Roster, SignedProposal, Slot,
    Verified,
};

use super::Replica;
use crate::{
    ReplicaOutput, SignRequest,
    dissemination::{broadcast_proposal, list_echo_recipients},
    message::ControlMessage,
    proposal_rule::decide_proposal,
    proposal_store::{Insertion, Validity},
};

/// The number of upcoming proposers that get fast probes.
const WATCHED_PROPOSER_COUNT: usize = 6;
/// A lock of this age means that two slots in a row had no certificate.
const STALLED_LOCK_AGE_SLOTS: u64 = 3;
/// Rosters round the hop time up to a multiple of this, so that plans stay the same.
const HOP_QUANTUM_MS: u64 = 10;
/// The number of voters of another block that are shown this node's proposal.
const COMPARISON_PEER_COUNT: usize = 2;

impl Replica {
    /// The first proposers of the current and the next slot, unless this node has voted in it.
    pub(super) fn list_awaited_proposers(&self) -> Bitfield {
        let mut proposers = Bitfield::default();
        for slot in [self.context.slot(), self.context.slot() + 1] {
            if let Some(view) =
                self.get_slot_view(slot).filter(|_| !self.get_duties(slot).has_voted)
            {
                for rank in view.iter_expected_ranks().take(WATCHED_PROPOSER_COUNT) {
                    proposers.insert(view.proposals.ranking()[rank].to_usize());
                }
            }
        }
        proposers
    }

    /// Reserves the prover if this node is the first proposer of the next slot.
    pub(super) fn reserve_prover(&mut self) {
        let slot = self.context.slot() + 1;
        let first_proposer = (self.get_slot_view(slot))
            .and_then(|view| Some(view.proposals.ranking()[view.iter_expected_ranks().next()?]));
        if first_proposer == Some(self.context.node()) && !self.get_duties(slot).is_prover_reserved
        {
            self.duties.entry(slot).or_default().is_prover_reserved = true;
            self.notify_aggregator(AggregatorInput::ReserveProposal(slot));
        }
    }

    /// The head, unless finality has stalled. Then it is the lock's block, whose child every
    /// validator can validate without the forks that the stall produced.
    fn choose_parent(&self) -> Hash {
        let (lock, slot) = (self.locks.lock().checkpoint, self.context.slot());
        if lock.round.to_slot() + STALLED_LOCK_AGE_SLOTS <= slot {
            return lock.root;
        }
        self.find_head(slot - 1)
    }

    pub(super) fn propose_if_due(&mut self) {
        let (context, slot) = (&self.context, self.context.slot());
        if !self.get_duties(slot).has_requested_block
            && let Some(view) = self.get_slot_view(slot)
            && let Some(offset_ms) = decide_proposal(
                &view,
                &context.timing(),
                context.node(),
                context.get_slot_offset_ms(),
                self.readiness.get_clock_offset_ms(),
            )
            && self.context.poll_timer(self.context.get_slot_start() + offset_ms)
        {
            self.duties.entry(slot).or_default().has_requested_block = true;
            let parent_root = self.choose_parent();
            self.context.command_chain(ChainCommand::BuildBlock { slot, parent_root });
        }
    }

    fn build_roster(&self) -> Roster {
        let get_job_time_percent = |node: NodeIndex| match node {
            _ if !self.detector.live_nodes().contains(node.to_usize()) => 0,
            _ if node == self.context.node() => self.aggregator.get_job_time_percent(),
            _ => self.detector.get_status(node).job_time_percent,
        };
        Roster {
            hop_ms: self.detector.hop_ms().max(1).next_multiple_of(HOP_QUANTUM_MS) as u16,
            job_time_percents: self
                .context
                .membership()
                .iter_nodes()
                .map(get_job_time_percent)
                .collect(),
        }
    }

    pub(super) fn handle_block_built(&mut self, header: BlockHeader, manifest: Vec<u8>) {
        if header.slot == self.context.slot()
            && self.can_sign()
            && let Ok(watermarks) = self.guard.approve_proposal(header.slot)
        {
            let (lock, roster) = (self.locks.lock().checkpoint, self.build_roster());
            let request =
                SignRequest::Proposal(Box::new(Proposal { header, lock, roster, manifest }));
            self.context.push_output(ReplicaOutput::Sign(watermarks, request));
        }
    }

    pub(super) fn handle_own_proposal(&mut self, signed: Verified<SignedProposal>) {
        let (slot, reachable_peers) =
            (signed.proposal.header.slot, self.detector.reachable_peers());
        broadcast_proposal(&mut self.context, reachable_peers, SignedProposal::clone(&signed));
        self.add_proposal(signed);
        self.notify_aggregator(AggregatorInput::Proposed(slot));
    }

    pub(super) fn handle_peer_proposal(&mut self, origin: NodeIndex, signed: SignedProposal) {
        if !self.evidence.is_banned(signed.proposal.header.proposer)
            && self.proposals.admit_verification(&self.context, origin, &signed)
        {
            self.context.push_output(ReplicaOutput::VerifyProposal(Box::new(signed)));
        }
    }

    pub(super) fn add_proposal(&mut self, signed: Verified<SignedProposal>) {
        let header = signed.proposal.header;
        match self.proposals.insert_proposal(self.context.now(), signed) {
            Insertion::Added(rank) => self.import_candidate(header.slot, rank),
            Insertion::Conflict(proposals) => {
                if header.proposer != self.context.node()
                    && self.evidence.record_double_proposal(&proposals)
                {
                    for proposal in *proposals {
                        let message = ControlMessage::Proposal(proposal);
                        self.context.send_control(self.detector.list_peers(), &message);
                    }
                }
            }
            Insertion::Ignored => {}
        }
    }

    /// Has the chain validate a new candidate. The best one also sets the roster and is echoed.
    fn import_candidate(&mut self, slot: Slot, rank: usize) {
        let Some(proposals) = self.proposals.get_slot(slot) else { return };
        let (candidate, now) = (&proposals.candidates()[&rank], self.context.now());
        let (Proposal { header, roster, manifest, .. }, root) =
            (&candidate.signed.proposal, candidate.root);
        tracing::debug!(%slot, proposer = %header.proposer, rank, ?root, "proposal");
        if proposals.candidates().keys().next() == Some(&rank) {
            self.aggregator.handle_input(now, AggregatorInput::Roster(slot, roster.clone()));
            let recipients = list_echo_recipients(
                proposals.ranking(),
                self.detector.reachable_peers(),
                self.context.node(),
                header.proposer,
            );
            let message = ControlMessage::Proposal(SignedProposal::clone(&candidate.signed));
            self.context.send_control(recipients, &message);
        }
        self.slot_log.record_time(slot, now, |record| &mut record.proposal_ms);
        if self.fork_choice.get_header(&root).is_some() {
            self.set_validity(root, Validity::Valid);
        } else {
            let command =
                ChainCommand::ImportProposal { header: *header, manifest: manifest.clone() };
            self.context.command_chain(command);
        }
    }

    pub(super) fn set_validity(&mut self, root: Hash, validity: Validity) {
        if let Some((rank, header)) = self.proposals.set_validity(root, validity)
            && validity == Validity::Valid
        {
            self.slot_log.record_valid_block(self.context.now(), rank, &header);
        }
    }

    /// Shows this node's best proposal of `slot` to `voters` of the block `other_root`, so that
    /// two proposals of one node meet.
    pub(super) fn compare_proposals(&mut self, slot: Slot, other_root: Hash, voters: &[NodeIndex]) {
        let best = self.proposals.get_slot(slot).and_then(|slot| slot.candidates().values().next());
        if let Some(candidate) = best.filter(|candidate| candidate.root != other_root) {
            let message = ControlMessage::Proposal(SignedProposal::clone(&candidate.signed));
            let recipients = voters.iter().copied().take(COMPARISON_PEER_COUNT).collect();
            self.context.send_control(recipients, &message);
        }
    }
}
