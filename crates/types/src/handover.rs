//! Handover proofs, and the validator sets of all epochs that follow from them.

use std::{
    collections::HashMap,
    sync::{Arc, PoisonError, RwLock, RwLockReadGuard},
};

use serde::{Deserialize, Serialize};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

use crate::{
    BlockHeader, Certificate, CertificateError, CertifiedCheckpoint, ChainSpec, Change,
    ChangeError, Checkpoint, Epoch, Hash, Height, Membership, NetworkScale, NodeIdentity,
    NodeIndex, Round, SignedChange, Slot, ValidatorSet, merkle,
};

crate::define_list_limit!(branch_list, u32::BITS as usize);

/// The evidence that an epoch has ended: its validators finalized a block that holds a change.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
pub struct Handover {
    /// The change.
    pub change: SignedChange,
    /// The siblings from the change's leaf to `header.payments_root`, lowest first.
    #[ssz(with = "branch_list")]
    pub merkle_branch: Vec<Hash>,
    /// The header of the epoch's terminal block.
    pub header: BlockHeader,
    /// Finalizes exactly that block, in the epoch that the change ends.
    pub finality_proof: Certificate,
}

impl Handover {
    /// Whether this handover, once verified, replaces `held`: it proves the same header in fewer bytes.
    pub fn supersedes(&self, held: &Self) -> bool {
        self.header == held.header && self.ssz_bytes_len() < held.ssz_bytes_len()
    }
}

/// Why a handover proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    /// The change is invalid.
    #[error(transparent)]
    Change(#[from] ChangeError),
    /// The inclusion proof fails.
    #[error("merkle_branch does not make the change the last leaf under header.payments_root")]
    NotIncluded,
    /// The proof exceeds a size limit.
    #[error("finality_proof is invalid: {0}")]
    Proof(#[from] CertificateError),
    /// The validators of this epoch did not finalize the header.
    #[error("finality_proof does not finalize header with two thirds of the stake of epoch {0}")]
    NotFinalized(Epoch),
}

impl ChainSpec {
    /// The spec of the epoch that `handover` starts, which holds it with a minimized proof. Checks
    /// everything except the proof's size, signatures and proofs of possession.
    pub fn apply_handover(&self, mut handover: Arc<Handover>) -> Result<Self, HandoverError> {
        let Handover { change: signed, merkle_branch, header, finality_proof } = &*handover;
        let set = signed.change.compute_next_set(self)?;
        signed.check_approving_stake(&self.set)?;
        signed.check_accepting_stake(&set)?;
        let leaf = Change::compute_leaf(&signed.change.compute_id());
        let leaf_count = header.payment_count as usize;
        let last_index = leaf_count.saturating_sub(1);
        if !merkle::verify_branch(leaf, last_index, leaf_count, merkle_branch, header.payments_root)
        {
            return Err(HandoverError::NotIncluded);
        }
        let not_finalized = HandoverError::NotFinalized(self.epoch);
        let proof = finality_proof.minimize(&self.membership).or(Err(not_finalized.clone()))?;
        let vote = (proof.get_finalizing_vote())
            .filter(|vote| vote.source.round.to_epoch() == self.epoch)
            .filter(|vote| vote.source.root == header.compute_root())
            .ok_or(not_finalized)?;
        if **proof.get_certificate() != *finality_proof {
            Arc::make_mut(&mut handover).finality_proof.clone_from(proof.get_certificate());
        }
        let (epoch, membership) = (self.epoch + 1, Membership::new(&set));
        Ok(Self {
            genesis: self.genesis.clone(),
            epoch,
            scale: NetworkScale::new(&membership, self.clock.timing, self.scale.get_forced_size()),
            membership,
            set,
            anchor: Checkpoint { round: epoch.to_anchor_round(), root: vote.source.root },
            handover: Some(handover),
            terminal_vote: Some(vote),
            ..*self
        })
    }

    /// This epoch with the nodes that `next_set` adds, as members without stake.
    pub fn add_joining_nodes(&self, next_set: &ValidatorSet) -> Self {
        let mut spec = self.clone();
        spec.set.nodes.extend(next_set.nodes.iter().skip(self.set.nodes.len()).cloned());
        spec.set_membership(Membership::new(&spec.set));
        spec
    }

    /// The slot of a lock's `round`. The anchor has the slot of the previous epoch's last vote.
    pub fn get_lock_slot(&self, round: Round) -> Slot {
        let vote = self.terminal_vote.filter(|_| round == self.anchor.round);
        vote.map_or(round.to_slot(), |vote| vote.get_slot())
    }

    /// The proof that finalized the previous epoch's terminal block.
    pub fn get_terminal_finality(&self) -> Option<CertifiedCheckpoint> {
        let certificate = Arc::new(self.handover.as_ref()?.finality_proof.clone());
        Some(CertifiedCheckpoint { checkpoint: self.terminal_vote?.source, certificate })
    }

    /// The header of the anchor's block: genesis, or the previous epoch's terminal block.
    pub fn get_anchor_header(&self) -> &BlockHeader {
        self.handover.as_ref().map_or(&self.genesis_header, |handover| &handover.header)
    }
}

/// The specs of epoch 0 through the latest known one. Clones share one list, which only grows.
#[derive(Clone, Debug)]
pub struct ValidatorSets(Arc<RwLock<Vec<Arc<ChainSpec>>>>);

impl From<Arc<ChainSpec>> for ValidatorSets {
    /// Starts with `genesis_spec`, the spec of epoch 0.
    fn from(genesis_spec: Arc<ChainSpec>) -> Self {
        assert_eq!(genesis_spec.epoch, Epoch(0), "genesis_spec is not the spec of epoch 0");
        Self(Arc::new(RwLock::new(vec![genesis_spec])))
    }
}

impl ValidatorSets {
    fn lock_specs(&self) -> RwLockReadGuard<'_, Vec<Arc<ChainSpec>>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// The spec of `epoch`; `None` if its handover is not known.
    pub fn get_for_epoch(&self, epoch: Epoch) -> Option<Arc<ChainSpec>> {
        self.lock_specs().get(epoch.0 as usize).cloned()
    }

    /// The spec whose validators vote in `round`.
    pub fn get_for_round(&self, round: Round) -> Option<Arc<ChainSpec>> {
        self.get_for_epoch(round.to_epoch())
    }

    /// The spec of the finalized block at `height`; the latest one above all known handovers.
    pub fn get_for_height(&self, height: Height) -> Arc<ChainSpec> {
        let specs = self.lock_specs();
        let count = specs.partition_point(|spec| spec.get_anchor_header().height < height);
        specs[count.saturating_sub(1)].clone()
    }

    /// Whether the finalized block at `height` holds a change.
    pub fn is_terminal_height(&self, height: Height) -> bool {
        self.lock_specs().iter().skip(1).any(|spec| spec.get_anchor_header().height == height)
    }

    /// The spec of the latest known epoch.
    pub fn get_latest(&self) -> Arc<ChainSpec> {
        self.get_for_height(Height(u64::MAX))
    }

    /// The known handovers that lead from epoch `first` to epoch `last`.
    pub fn list_handovers(&self, first: Epoch, last: Epoch) -> Vec<Arc<Handover>> {
        let specs = self.lock_specs();
        let later = specs.iter().filter(|spec| first < spec.epoch && spec.epoch <= last);
        later.filter_map(|spec| spec.handover.clone()).collect()
    }

    /// The identity of `node` in the latest epoch in which it was a member.
    pub fn find_identity(&self, node: NodeIndex) -> Option<NodeIdentity> {
        self.lock_specs().iter().rev().find_map(|spec| Some(spec.set.get_member(node)?.identity))
    }

    /// The latest index of each identity that any epoch has had.
    pub fn map_identities(&self) -> HashMap<NodeIdentity, NodeIndex> {
        let specs = self.lock_specs();
        specs
            .iter()
            .flat_map(|spec| spec.set.iter_members())
            .map(|(node, member)| (member.identity, node))
            .collect()
    }

    /// Replaces the known spec of the epoch of `spec`, if the verified handover of `spec`
    /// [supersedes](Handover::supersedes) its handover.
    pub fn replace_handover(&self, spec: Arc<ChainSpec>) {
        let mut specs = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = specs.get_mut(spec.epoch.0 as usize)
            && let Some((offered, held)) = spec.handover.as_ref().zip(known.handover.as_ref())
            && offered.supersedes(held)
        {
            *known = spec;
        }
    }

    /// Appends `spec`, whose handover is verified, if its epoch follows the latest one. Returns
    /// whether it did.
    pub fn append_spec(&self, spec: Arc<ChainSpec>) -> bool {
        let mut specs = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let is_next = spec.epoch.0 as usize == specs.len();
        specs.extend(is_next.then_some(spec));
        is_next
    }
}
