//! The signature operations that a driver supplies: BLS in a node, checksums in the simulator.

use slotfin_types::{PartialCertificate, Proposal, SignedProposal, Verified, Vote};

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
