//! Ranked proposers: when this node proposes, and what it does with the proposals of others.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_aggregation::AggregatorInput;
use slotfin_consensus::rank_proposers;
use slotfin_types::{
    Bitfield, BlockHeader, ChainCommand, Hash, MAX_CLOCK_SKEW_MS, NodeIndex, Outgoing, Packet,
    Proposal, Roster, SignedProposal, Slot, Topic, UnixMs, Verified,
};

use crate::{Replica, ReplicaOutput, SignRequest, message::ControlMessage};

/// The first backup proposes this long after a round trip, if it holds no validated block.
const FIRST_BACKUP_DELAY_MS: u64 = 300;
/// Each further backup follows after this much time.
const BACKUP_SPACING_MS: u64 = 150;
/// Backups wait this much longer while a better-ranked block is being validated.
const VALIDATION_ALLOWANCE_MS: u64 = 400;
/// A later proposal would reach only some validators before they vote for their head.
const LATEST_PROPOSAL_MS: u64 = 1_000;
/// The number of upcoming proposers that get fast probes.
const WATCHED_PROPOSER_COUNT: usize = 6;
/// The quota of each peer, whether its proposals arrive directly or through relays.
const MAX_VERIFICATIONS_PER_PEER: u32 = 16;
/// A proposal goes over relay trees once sending it directly would upload more than this.
const DIRECT_UPLOAD_BYTES: usize = 512 * 1024;
const MIN_FANOUT: usize = 4;
/// A lock of this age means that two slots in a row had no certificate.
const STALLED_LOCK_AGE_SLOTS: u64 = 3;
/// A node echoes a proposal to the peers whose distance in the ranking is a power of this.
const ECHO_DISTANCE_BASE: usize = 3;
/// Rosters round the hop time up to a multiple of this, so that plans stay the same.
const HOP_QUANTUM_MS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Importing,
    Valid,
    Invalid,
}

/// The first proposal of one node for a slot.
pub(crate) struct Candidate {
    pub signed: Verified<SignedProposal>,
    pub root: Hash,
    pub validity: Validity,
    pub received_at: UnixMs,
}

/// The proposals of one slot, and what this node did in it.
#[derive(Default)]
pub(crate) struct SlotState {
    pub ranking: Vec<NodeIndex>,
    /// By the proposer's rank.
    pub candidates: BTreeMap<usize, Candidate>,
    pub voted_root: Option<Hash>,
    /// Blocks that were fetched because validators voted for them.
    pub fetched_roots: BTreeSet<Hash>,
    has_requested_block: bool,
    is_lane_reserved: bool,
    verification_counts: BTreeMap<NodeIndex, u32>,
}

impl Replica {
    pub(crate) fn open_slot(&mut self, slot: Slot) {
        self.slots.entry(slot).or_insert_with(|| SlotState {
            ranking: rank_proposers(&self.spec, slot),
            ..SlotState::default()
        });
    }

    /// Whether this node may vote for `candidate` (R1).
    pub(crate) fn is_votable(&self, candidate: &Candidate) -> bool {
        !self.evidence.is_banned(candidate.signed.proposal.header.proposer)
            && self
                .fork_choice
                .descends_from(candidate.root, self.certificates.lock.checkpoint.root)
    }

    /// The ranks, best first, from which a block to vote for has come or may still come.
    pub(crate) fn iter_expected_ranks<'a>(
        &'a self,
        state: &'a SlotState,
    ) -> impl Iterator<Item = usize> + 'a {
        let is_expected = |(rank, node): &(usize, &NodeIndex)| {
            !self.evidence.is_banned(**node)
                && state.candidates.get(rank).map_or(
                    self.live_nodes.contains(node.to_usize()),
                    |candidate| match candidate.validity {
                        Validity::Invalid => false,
                        // A proposer that is catching up builds on a block that this node has pruned.
                        Validity::Importing => {
                            candidate.signed.proposal.lock.round
                                >= self.certificates.finalized.checkpoint.round
                        }
                        Validity::Valid => {
                            self.is_votable(candidate)
                                || candidate.signed.proposal.lock.round
                                    > self.certificates.lock.checkpoint.round
                        }
                    },
                )
        };
        state.ranking.iter().enumerate().filter(is_expected).map(|(rank, _)| rank)
    }

    /// Reserves the prover lane if this node proposes next, and returns the proposers to watch.
    pub(crate) fn prepare_next_proposal(&mut self) -> Bitfield {
        let next_slot = self.slot + 1;
        let mut watched = Bitfield::default();
        let mut is_next_proposer = false;
        for (slot, state) in
            self.slots.range(self.slot..).filter(|(_, state)| state.voted_root.is_none())
        {
            for (position, rank) in
                self.iter_expected_ranks(state).take(WATCHED_PROPOSER_COUNT).enumerate()
            {
                watched.insert(state.ranking[rank].to_usize());
                is_next_proposer |=
                    *slot == next_slot && position == 0 && state.ranking[rank] == self.node;
            }
        }
        if let Some(state) = self
            .slots
            .get_mut(&next_slot)
            .filter(|state| is_next_proposer && !state.is_lane_reserved)
        {
            state.is_lane_reserved = true;
            self.aggregator.handle_input(self.now, AggregatorInput::ReserveProposal(next_slot));
        }
        watched
    }

    /// When this node proposes, in milliseconds after the slot's start; `None` if it does not.
    fn get_proposal_offset_ms(&self) -> Option<u64> {
        let state = self.slots.get(&self.slot).filter(|state| !state.has_requested_block)?;
        let is_justified = self.certificates.lock.checkpoint.round.to_slot() >= self.slot;
        if self.get_slot_offset_ms() > LATEST_PROPOSAL_MS || is_justified {
            return None;
        }
        let has_block = state.candidates.values().any(|candidate| self.is_votable(candidate));
        let mut expected_ranks =
            self.iter_expected_ranks(state).take((LATEST_PROPOSAL_MS / BACKUP_SPACING_MS) as usize);
        let Some(backup_index) =
            expected_ranks.position(|rank| state.ranking[rank] == self.node)?.checked_sub(1)
        else {
            // Until a backup is due on the peers' clocks, another block does not stop the first
            // proposer. Otherwise any node could take every slot by sending its block early.
            let backup_offset_ms =
                FIRST_BACKUP_DELAY_MS.saturating_add_signed(self.readiness.get_clock_offset_ms());
            return (!has_block || self.get_slot_offset_ms() < backup_offset_ms).then_some(0);
        };
        if has_block {
            return None;
        }
        let is_validating =
            state.candidates.values().any(|candidate| candidate.validity == Validity::Importing);
        let allowance_ms = if is_validating { VALIDATION_ALLOWANCE_MS } else { 0 };
        Some(
            FIRST_BACKUP_DELAY_MS
                + 2 * self.hop_ms
                + allowance_ms
                + backup_index as u64 * BACKUP_SPACING_MS,
        )
    }

    /// The head, unless finality has stalled. Then it is the lock's block, whose child every
    /// validator can validate without the forks that the stall produced.
    fn choose_parent(&self) -> Hash {
        let lock = self.certificates.lock.checkpoint;
        if lock.round.to_slot() + STALLED_LOCK_AGE_SLOTS <= self.slot {
            return lock.root;
        }
        self.fork_choice.find_head(&self.spec.membership, lock.root, self.slot - 1)
    }

    pub(crate) fn propose_if_due(&mut self) {
        if let Some(offset_ms) = self.get_proposal_offset_ms()
            && self.is_due(self.spec.clock.get_slot_start(self.slot) + offset_ms)
            && let Some(state) = self.slots.get_mut(&self.slot)
        {
            state.has_requested_block = true;
            let parent_root = self.choose_parent();
            self.command_chain(ChainCommand::BuildBlock { slot: self.slot, parent_root });
        }
    }

    fn build_roster(&self) -> Roster {
        let mut job_time_percents = vec![0; self.spec.membership.node_count()];
        let peer_speeds =
            self.peers.iter().map(|(index, peer)| (index, peer.status.job_time_percent));
        for (node, percent) in
            peer_speeds.chain([(self.node, self.aggregator.get_job_time_percent())])
        {
            if self.live_nodes.contains(node.to_usize()) {
                job_time_percents[node.to_usize()] = percent;
            }
        }
        Roster {
            hop_ms: self.hop_ms.max(1).next_multiple_of(HOP_QUANTUM_MS) as u16,
            job_time_percents,
        }
    }

    pub(crate) fn handle_block_built(&mut self, header: BlockHeader, manifest: Vec<u8>) {
        if header.slot != self.slot || !self.can_sign() {
            return;
        }
        if let Ok(watermarks) = self.guard.approve_proposal(header.slot) {
            let proposal = Proposal {
                header,
                lock: self.certificates.lock.checkpoint,
                roster: self.build_roster(),
                manifest,
            };
            self.outputs.push_back(ReplicaOutput::Sign(
                watermarks,
                SignRequest::Proposal(Box::new(proposal)),
            ));
        }
    }

    pub(crate) fn handle_own_proposal(&mut self, signed: Verified<SignedProposal>) {
        let slot = signed.proposal.header.slot;
        let packet = Packet::new(
            Topic::Control,
            slot,
            &ControlMessage::Proposal(SignedProposal::clone(&signed)),
        );
        let node_count = self.spec.membership.node_count();
        let fanout = (DIRECT_UPLOAD_BYTES / packet.get_wire_bytes()).max(MIN_FANOUT);
        let is_direct = node_count <= fanout;
        let members: Bitfield = (0..node_count)
            .filter(|node| is_direct || self.reachable_peers.contains(*node))
            .collect();
        // Two trees with disjoint relays, so that one failed relay delays nobody.
        for tree_index in 0..if is_direct { 1 } else { 2 } {
            let rotation = (slot.0 as u32).wrapping_add(tree_index * members.len() as u32 / 2);
            self.outputs.push_back(ReplicaOutput::Send(Outgoing::to_members(
                self.node,
                &members,
                fanout as u32,
                rotation,
                packet.clone(),
            )));
        }
        self.add_candidate(signed);
        self.aggregator.handle_input(self.now, AggregatorInput::Proposed(slot));
    }

    /// Checks the age and the quota of `origin` before any signature work.
    pub(crate) fn handle_peer_proposal(&mut self, origin: NodeIndex, signed: SignedProposal) {
        let slot = signed.proposal.header.slot;
        let is_plausible = self.spec.clock.get_slot_start(slot) <= self.now + 2 * MAX_CLOCK_SKEW_MS
            && signed.proposal.roster.job_time_percents.len() == self.spec.membership.node_count()
            && !self.spec.membership.get_validators(signed.proposal.header.proposer).is_empty()
            && !self.evidence.is_banned(signed.proposal.header.proposer);
        let Some(state) = self.slots.get_mut(&slot).filter(|_| is_plausible) else { return };
        let verification_count = state.verification_counts.entry(origin).or_default();
        if *verification_count < MAX_VERIFICATIONS_PER_PEER
            && !state.candidates.values().any(|candidate| *candidate.signed == signed)
        {
            *verification_count += 1;
            self.outputs.push_back(ReplicaOutput::VerifyProposal(Box::new(signed)));
        }
    }

    pub(crate) fn add_candidate(&mut self, signed: Verified<SignedProposal>) {
        let header = signed.proposal.header;
        let Some(state) = self.slots.get_mut(&header.slot) else { return };
        let Some(rank) = state.ranking.iter().position(|node| *node == header.proposer) else {
            return;
        };
        if let Some(first) = state.candidates.get(&rank) {
            if first.signed.proposal != signed.proposal {
                let proposals = [SignedProposal::clone(&first.signed), signed.into_inner()];
                self.record_proposal_equivocation(proposals);
            }
            return;
        }
        let (root, manifest) = (header.compute_root(), signed.proposal.manifest.clone());
        tracing::debug!(slot = %header.slot, proposer = %header.proposer, rank, ?root, "proposal");
        let candidate =
            Candidate { signed, root, validity: Validity::Importing, received_at: self.now };
        state.candidates.insert(rank, candidate);
        if let Some((_, best)) =
            state.candidates.first_key_value().filter(|(best_rank, _)| **best_rank == rank)
        {
            self.aggregator.handle_input(
                self.now,
                AggregatorInput::Roster(header.slot, best.signed.proposal.roster.clone()),
            );
        }
        self.echo_proposal(header.slot, rank);
        self.slot_log.record_time(header.slot, self.now, |record| &mut record.proposal_ms);
        if self.fork_choice.get_header(&root).is_some() {
            self.set_validity(root, Validity::Valid);
        } else {
            self.command_chain(ChainCommand::ImportProposal { header, manifest });
        }
    }

    /// Passes a new best proposal on to a few peers, so that it reaches all nodes within a few hops
    /// of reaching one, however bad the proposer's own links are.
    fn echo_proposal(&mut self, slot: Slot, rank: usize) {
        let Some(state) = self.slots.get(&slot) else { return };
        let (Some((best_rank, best)), Some(own_rank)) = (
            state.candidates.first_key_value(),
            state.ranking.iter().position(|node| *node == self.node),
        ) else {
            return;
        };
        if *best_rank != rank || own_rank == rank {
            return;
        }
        // The ranking is a ring whose order is new in each slot.
        let ring: Vec<_> = (state.ranking[own_rank..].iter().chain(&state.ranking[..own_rank]))
            .filter(|node| {
                **node != state.ranking[rank] && self.reachable_peers.contains(node.to_usize())
            })
            .collect();
        let recipients = (0..)
            .map_while(|exponent| ring.get(ECHO_DISTANCE_BASE.pow(exponent) - 1).map(|node| **node))
            .collect();
        self.send_control(
            recipients,
            ControlMessage::Proposal(SignedProposal::clone(&best.signed)),
        );
    }

    pub(crate) fn set_validity(&mut self, root: Hash, validity: Validity) {
        let mut candidates = self.slots.values_mut().flat_map(|state| &mut state.candidates);
        let Some((rank, candidate)) = candidates.find(|(_, candidate)| candidate.root == root)
        else {
            return;
        };
        candidate.validity = validity;
        let header = candidate.signed.proposal.header;
        let record = self.slot_log.get_record(header.slot);
        if validity == Validity::Valid
            && record.proposer_rank.is_none_or(|best_rank| *rank < best_rank)
        {
            (record.proposer, record.proposer_rank, record.payment_count) =
                (Some(header.proposer), Some(*rank), header.payment_count);
            self.slot_log.record_time(header.slot, self.now, |record| &mut record.validated_ms);
        }
    }
}
