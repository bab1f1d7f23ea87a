//! The signature operations that a driver supplies: BLS in a node, checksums in the simulator.

use std::{fmt, sync::Arc};

use slotfin_mempool::BatchKeys;
use slotfin_replica::ReportKeys;
use slotfin_types::{
    Hash, NodeIdentity, NodeIndex, PartialCertificate, Proposal, SignedProposal, ValidatorSets,
    Verified, Vote,
};

/// Waits for the raw votes that [`SigningKeys::start_signing_votes`] computes.
pub type PendingVotes<'a> = Box<dyn FnOnce() -> Verified<PartialCertificate> + 'a>;

/// The secret keys of one node's validators. They sign anything, so only a `Signer` holds them.
pub trait SigningKeys: Send + Sync {
    /// Signs `vote` with each validator's key separately (R10).
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate>;

    /// Signs `proposal` with the first validator's key. `None` if the node has no validators.
    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>>;

    /// [`SigningKeys::sign_votes`], on other threads if there are any, so that it overlaps an fsync.
    fn start_signing_votes(&self, vote: Vote) -> PendingVotes<'_> {
        Box::new(move || self.sign_votes(vote))
    }
}

/// Checks the signature of a proposer's first validator.
pub type ProposalVerifier =
    Box<dyn Fn(SignedProposal) -> Option<Verified<SignedProposal>> + Send + Sync>;

/// Signs the reports of `node` with the identity key that signs its batches.
pub(crate) struct IdentityReportKeys {
    pub keys: Arc<dyn BatchKeys>,
    pub sets: ValidatorSets,
    pub node: NodeIndex,
}

impl ReportKeys for IdentityReportKeys {
    fn sign_root(&self, identity: &NodeIdentity, signing_root: &Hash) -> Option<[u8; 64]> {
        let signature = self.keys.sign_batch(signing_root);
        // The chain's thread adds the next set, which may rotate the key, before the replica enters it.
        (self.sets.find_identity(self.node) == Some(*identity)).then_some(signature)
    }

    fn verify_roots(&self, entries: &[(NodeIdentity, Hash, [u8; 64])]) -> bool {
        !self.keys.verify_batches(entries).contains(&false)
    }
}

impl fmt::Debug for IdentityReportKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("IdentityReportKeys")
    }
}
