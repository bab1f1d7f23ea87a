//! The validators' BLS keys, with the threads that sign.

use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::Mutex;
use slotfin_core::{PendingVotes, SigningKeys};
use slotfin_crypto::NodeSecrets;
use slotfin_types::{
    ChainSpec, Epoch, PartialCertificate, Proposal, SignedProposal, Verified, Vote,
};

use crate::{DriverContext, exit_with_error, threads::ThreadCounts};

pub(crate) struct BlsSigningKeys {
    context: DriverContext,
    /// The epoch of the last signature, with its secrets.
    selection: Mutex<Option<(Arc<ChainSpec>, Arc<NodeSecrets>)>>,
    /// Not the global pool, where votes would wait behind payment signatures.
    thread_pool: rayon::ThreadPool,
}

impl BlsSigningKeys {
    pub fn new(context: DriverContext) -> anyhow::Result<Self> {
        let thread_pool = rayon::ThreadPoolBuilder::new()
            .num_threads(ThreadCounts::from_available_cores().signing)
            .thread_name(|_| "signing".into())
            .build()
            .context("cannot start the signing threads")?;
        Ok(Self { context, selection: Mutex::default(), thread_pool })
    }

    /// Ends the process if the node lacks the keys of `epoch`.
    fn select_secrets(&self, epoch: Epoch) -> (Arc<ChainSpec>, Arc<NodeSecrets>) {
        let DriverContext { sets, keys, node, .. } = &self.context;
        let mut selection = self.selection.lock();
        if selection.as_ref().is_none_or(|(spec, _)| spec.epoch != epoch) {
            *selection = sets.get_for_epoch(epoch).and_then(|spec| {
                keys.find_validator_secrets(&spec.set, *node).map(|secrets| (spec, secrets))
            });
        }
        selection.clone().unwrap_or_else(|| exit_with_error(anyhow::anyhow!("neither key_file nor next_key_file has the validator keys of node {node} in epoch {epoch}")))
    }
}

impl SigningKeys for BlsSigningKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        self.start_signing_votes(vote)()
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        let (spec, secrets) = self.select_secrets(proposal.get_epoch());
        secrets.sign_proposal(&spec.chain_id, proposal)
    }

    fn start_signing_votes(&self, vote: Vote) -> PendingVotes<'_> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let ((spec, secrets), node) =
            (self.select_secrets(vote.target.round.to_epoch()), self.context.node);
        // The receiver is gone if the signer could not save its watermarks.
        self.thread_pool.spawn(move || drop(sender.send(secrets.sign_votes(&spec, node, vote))));
        Box::new(move || receiver.recv().expect("a panic in a signing thread aborts the process"))
    }
}
