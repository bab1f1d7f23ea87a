//! The validators' BLS keys, with the threads that sign.

use std::sync::Arc;

use anyhow::Context as _;
use slotfin_core::{PendingVotes, SigningKeys};
use slotfin_crypto::NodeSecrets;
use slotfin_types::{
    ChainSpec, NodeIndex, PartialCertificate, Proposal, SignedProposal, Verified, Vote,
};

use crate::threads::ThreadCounts;

pub(crate) struct BlsSigningKeys {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    secrets: Arc<NodeSecrets>,
    /// Not the global pool, where votes would wait behind payment signatures.
    thread_pool: rayon::ThreadPool,
}

impl BlsSigningKeys {
    /// `secrets` must have passed `check_validators` for `node`.
    pub fn new(
        spec: Arc<ChainSpec>,
        node: NodeIndex,
        secrets: NodeSecrets,
    ) -> anyhow::Result<Self> {
        let thread_pool = rayon::ThreadPoolBuilder::new()
            .num_threads(ThreadCounts::from_available_cores().signing)
            .thread_name(|_| "signing".into())
            .build()
            .context("cannot start the signing threads")?;
        Ok(Self { spec, node, secrets: Arc::new(secrets), thread_pool })
    }
}

impl SigningKeys for BlsSigningKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        self.start_signing_votes(vote)()
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        self.secrets.sign_proposal(&self.spec.chain_id, proposal)
    }

    fn start_signing_votes(&self, vote: Vote) -> PendingVotes<'_> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let (spec, node, secrets) = (self.spec.clone(), self.node, self.secrets.clone());
        // The receiver is gone if the signer could not save its watermarks.
        self.thread_pool.spawn(move || drop(sender.send(secrets.sign_votes(&spec, node, vote))));
        Box::new(move || receiver.recv().expect("a panic in a signing thread aborts the process"))
    }
}
