//! Blocks and proposals.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

use crate::{
    BlsSignature, Change, Checkpoint, Epoch, Hash, Height, NodeIndex, Outcome, Payment, Roster,
    SignedChange, Slot, hash_parts, merkle,
};

/// What a block root commits to.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema,
)]
pub struct BlockHeader {
    /// Above the parent's slot.
    pub slot: Slot,
    /// The parent's height plus one.
    pub height: Height,
    /// The parent's root.
    pub parent_root: Hash,
    /// The node that built the block.
    pub proposer: NodeIndex,
    /// The number of leaves under `payments_root`: the payments, and the change of a terminal block.
    pub payment_count: u32,
    /// The Merkle root of this block's payments with their outcomes.
    pub payments_root: Hash,
    /// The state root after the *parent* block, which keeps state hashing off the vote path.
    pub parent_state_root: Hash,
}

impl BlockHeader {
    /// The block's root.
    pub fn compute_root(&self) -> Hash {
        hash_parts(&[b"slotfin/block/v1", &self.as_ssz_bytes()])
    }
}

/// A header with its body.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Block {
    /// The header.
    pub header: BlockHeader,
    /// The payments in execution order.
    pub payments: Vec<Payment>,
    /// One outcome for each payment.
    pub outcomes: Vec<Outcome>,
    /// Makes this the terminal block of its epoch. It is stored and sent apart from the encoding.
    #[ssz(skip_serializing, skip_deserializing)]
    pub change: Option<Arc<SignedChange>>,
}

impl Block {
    /// The leaves under `payments_root`.
    pub fn compute_leaves(&self) -> Vec<Hash> {
        self.payments
            .iter()
            .zip(&self.outcomes)
            .map(|(payment, outcome)| payment.compute_leaf(*outcome))
            .chain(self.compute_change_leaf())
            .collect()
    }

    /// The leaf that follows those of the payments in a terminal block.
    pub fn compute_change_leaf(&self) -> Option<Hash> {
        self.change.as_ref().map(|signed| Change::compute_leaf(&signed.change.compute_id()))
    }

    /// Whether the numbers of payments and outcomes follow from the header.
    pub fn has_committed_lengths(&self) -> bool {
        self.payments.len() + usize::from(self.change.is_some())
            == self.header.payment_count as usize
            && self.outcomes.len() == self.payments.len()
    }

    /// Whether the body is the one that the header commits to.
    pub fn has_committed_body(&self) -> bool {
        self.has_committed_lengths()
            && merkle::compute_root(self.compute_leaves()) == self.header.payments_root
    }
}

/// A block as it is announced in its slot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Proposal {
    /// The block's header.
    pub header: BlockHeader,
    /// The proposer's lock.
    pub lock: Checkpoint,
    /// The input of the slot's aggregation plan.
    pub roster: Roster,
    /// References to the payment batches that make up the body; the ledger defines the format.
    pub manifest: Vec<u8>,
}

impl Proposal {
    /// The epoch of the proposal, which is that of its proposer's lock.
    pub fn get_epoch(&self) -> Epoch {
        self.lock.round.to_epoch()
    }

    /// The digest that the proposer's first validator signs.
    pub fn compute_signing_root(&self, chain_id: &Hash) -> Hash {
        hash_parts(&[b"slotfin/proposal/v1", &chain_id.0, &self.as_ssz_bytes()])
    }
}

/// A proposal with its raw signature.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// The signature of the proposer's first validator.
    pub signature: BlsSignature,
}
