//! Takes a follower's finality proofs, which no replica passes on.

use slotfin_types::{BlockHeader, CertifiedCheckpoint, ChainCommand, NodeIndex};

use super::Chain;
use crate::{
    ChainError, VerifiedFinality,
    message::{HeaderRun, HeadersRequest},
};

impl Chain {
    /// Downloads, executes and stages a child of a held block like a proposal. It stays invisible
    /// unless its proof follows.
    pub(super) fn prefetch_block(&mut self, upstream: NodeIndex, header: BlockHeader) {
        self.context.is_follower = true;
        let (context, tree, root) = (&self.context, self.importer.tree(), header.compute_root());
        if !tree.contains(&header.parent_root) {
            return;
        }
        // With one holder, no other upstream would be asked before a timeout.
        let others = context.peers.iter_reachable().filter(|other| *other != upstream);
        let holders = [upstream].into_iter().chain(others).collect();
        self.fetches.request_block(context.now, tree, root, holders, false);
        if let Err(reason) = self.fetches.request_proposed_block(context, tree, root, header) {
            self.reject_block(root, &reason);
        }
    }

    pub(super) fn add_upstream_finality(
        &mut self,
        upstream: NodeIndex,
        VerifiedFinality { header, finality, is_conflicting }: VerifiedFinality,
    ) -> Result<(), ChainError> {
        self.context.is_follower = true;
        let CertifiedCheckpoint { checkpoint, certificate: proof } = finality.clone();
        // A handover may have retired the signers during the verification.
        if checkpoint.round.to_epoch() != self.context.spec.epoch {
            return Ok(());
        }
        if is_conflicting {
            let (reader, local) = (self.view.get_reader(), self.finality.get_checkpoint());
            return Err(ChainError::ConflictingFinality {
                root: checkpoint.root,
                local_root: local.root,
                local_height: self.finality.get_tip_height(),
                proofs: Box::new([reader.get_finality(), Some(finality)]),
            });
        }
        self.handle_command(ChainCommand::Finalize { checkpoint, proof, holders: vec![upstream] })?;
        // The sync starts now, so that it has the header before it would request it.
        if self.sync.get_target_root().is_none() {
            self.advance_sync()?;
        }
        let (root, height) = (checkpoint.root, header.height);
        let request = HeadersRequest { root, height: None, min_height: height, max_count: 1 };
        let run = HeaderRun { request, headers: vec![header] };
        self.sync.handle_headers(&mut self.context, &self.importer, upstream, &run)
    }
}
