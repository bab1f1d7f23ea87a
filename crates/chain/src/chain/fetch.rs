//! Fetches an unfinalized block by root: headers down to a held ancestor, then bodies in parallel,
//! then imports from the bottom up. Fetches pause during a sync, whose blocks they would repeat.

use std::cmp::Reverse;

use slotfin_types::{BlockHeader, Hash, NodeIndex, Topic, UnixMs};

use super::{ABANDON_MS, Chain, DeferredStep, import::MAX_JUSTIFIED_ROOTS};
use crate::{
    block_tree::BlockTree,
    download::{BodyStatus, BodyWindow, HeaderChain},
    message::{HeaderRun, MAX_HEADER_COUNT},
};

/// The cap on fetches of blocks without a quorum. A further one replaces the oldest.
const MAX_UNJUSTIFIED_FETCHES: usize = 16;
/// The longest chain without a quorum that is fetched: three days of slots.
const MAX_UNJUSTIFIED_HEADERS: usize = 1 << 16;
/// Most fetches lack only a block or two, so the first run of headers is short.
const FIRST_HEADER_COUNT: u32 = 16;
/// The bodies of all fetches, or of the sync, that are downloaded at once (82 MB).
pub(super) const WINDOW_BLOCK_COUNT: usize = 32;
pub(super) const WINDOW_PAYMENT_COUNT: u32 = 1 << 19;

pub(super) struct Fetch {
    pub chain: HeaderChain,
    pub is_justified: bool,
    holders: Vec<NodeIndex>,
    request_time: UnixMs,
}

impl Fetch {
    /// Whether the lowest header is that of `root`.
    pub fn starts_with(&self, root: &Hash) -> bool {
        self.chain.headers.front().is_some_and(|(first, _)| first == root)
    }
}

/// How a chain of headers relates to the block tree.
pub(super) enum Linkage {
    /// The tree holds the last block.
    Complete,
    /// The tree holds the parent of this, the lowest header.
    Linked(Hash, BlockHeader),
    /// Further headers are needed.
    Unlinked,
    /// The chain reaches the height of the tree's base without passing through the base.
    BelowBase,
}

/// Removes the headers that `tree` makes unnecessary, and classifies the rest.
pub(super) fn link_chain(chain: &mut HeaderChain, tree: &BlockTree) -> Linkage {
    let base_height = tree.base_header.height;
    chain.trim_headers(|root, header| header.height <= base_height || tree.contains(root));
    match (tree.contains(&chain.next_root), chain.headers.front()) {
        (true, None) => Linkage::Complete,
        (true, Some((root, header))) => Linkage::Linked(*root, *header),
        _ if chain.next_height.is_some_and(|height| height <= base_height) => Linkage::BelowBase,
        _ => Linkage::Unlinked,
    }
}

impl Chain {
    pub(super) fn request_block(
        &mut self,
        root: Hash,
        holders: Vec<NodeIndex>,
        is_justified: bool,
    ) {
        if is_justified {
            self.pinned_roots.add_justified(root);
        }
        if self.tree.find_header(&root).is_some() {
            return;
        }
        let old = self.fetches.remove(&root);
        let is_justified = is_justified || old.as_ref().is_some_and(|old| old.is_justified);
        let chain =
            old.map_or_else(|| HeaderChain::new(root, None, holders.clone()), |old| old.chain);
        let max_count = if is_justified { MAX_JUSTIFIED_ROOTS } else { MAX_UNJUSTIFIED_FETCHES };
        let same_class =
            self.fetches.iter().filter(|(_, fetch)| fetch.is_justified == is_justified);
        if same_class.clone().count() >= max_count
            && let Some((&oldest, _)) = same_class.min_by_key(|(_, fetch)| fetch.request_time)
        {
            self.fetches.remove(&oldest);
        }
        let request_time = self.context.now;
        self.fetches.insert(root, Fetch { chain, is_justified, holders, request_time });
    }

    /// Fetches a block whose header is known, which saves a round trip.
    pub(super) fn request_proposed_block(&mut self, root: Hash, header: BlockHeader) {
        if !self.fetches.contains_key(&root) {
            self.request_block(root, vec![header.proposer], false);
        }
        if let Some(fetch) = self.fetches.get_mut(&root)
            && fetch.chain.next_root == root
            && let Err(reason) = fetch.chain.push_header(&self.context.spec, header)
        {
            self.reject_block(root, &reason);
        }
    }

    pub(super) fn extend_fetches(&mut self, sender: NodeIndex, run: &HeaderRun) {
        let mut rejections = Vec::new();
        for (root, Fetch { chain, is_justified, .. }) in &mut self.fetches {
            match chain.handle_run(&mut self.context, sender, run, |root| self.tree.contains(root))
            {
                Err(reason) => rejections.push((*root, reason)),
                Ok(_) if !*is_justified && chain.headers.len() > MAX_UNJUSTIFIED_HEADERS => {
                    let reason =
                        format!("more than {MAX_UNJUSTIFIED_HEADERS} ancestors are missing");
                    rejections.push((*root, reason));
                }
                Ok(_) => {}
            }
        }
        rejections.into_iter().for_each(|(root, reason)| self.reject_block(root, &reason));
    }

    fn are_fetches_paused(&self) -> bool {
        self.sync.is_some() || !self.is_state_at_tip()
    }

    /// Imports one block or ends one fetch. Returns whether it did.
    pub(super) fn advance_fetches(&mut self) -> bool {
        self.fetches.retain(|_, fetch| !self.context.has_elapsed(fetch.request_time, ABANDON_MS));
        let roots: Vec<_> = self.fetches.keys().copied().collect();
        // Every chain is trimmed before any import, which relies on their lowest headers.
        for fetch in self.fetches.values_mut() {
            link_chain(&mut fetch.chain, &self.tree);
        }
        !self.are_fetches_paused() && roots.into_iter().any(|root| self.advance_fetch(root))
    }

    fn advance_fetch(&mut self, fetch_root: Hash) -> bool {
        let Some(fetch) = self.fetches.get_mut(&fetch_root) else { return false };
        let is_justified = fetch.is_justified;
        match link_chain(&mut fetch.chain, &self.tree) {
            Linkage::Unlinked => return false,
            Linkage::BelowBase if !fetch.chain.headers.is_empty() => {
                self.reject_block(fetch_root, "it does not descend from the finalized tip");
            }
            Linkage::BelowBase | Linkage::Complete => _ = self.fetches.remove(&fetch_root),
            // A quorum's clocks outweigh this node's, so the slot rule ends only this fetch.
            Linkage::Linked(root, header) => match self.check_slot(&header) {
                Err(_) if !is_justified => _ = self.fetches.remove(&fetch_root),
                _ => return self.import_fetched_block(root, &header),
            },
        }
        true
    }

    /// Returns false if the body is still pending.
    fn import_fetched_block(&mut self, root: Hash, header: &BlockHeader) -> bool {
        match self.bodies.get_status(&root, header, false) {
            BodyStatus::Pending => return false,
            BodyStatus::InvalidSignature => {
                self.reject_block(root, "a payment signature is invalid")
            }
            // The job that checked the body has verified its signatures.
            BodyStatus::Valid(body) => match self.ledger.import_block(body.block) {
                Ok(executed) => {
                    self.deferred_steps.push_back(DeferredStep::AddToPool(executed.clone()));
                    self.insert_block(executed);
                }
                Err(error) => self.reject_block(root, &error.to_string()),
            },
        }
        true
    }

    /// Justified fetches fill the window first, then those with the smallest next body, so that
    /// large bodies which nobody serves displace nothing.
    pub(super) fn request_fetch_data(&mut self) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        if self.are_fetches_paused() {
            return window;
        }
        let mut fetches: Vec<_> = self.fetches.values_mut().collect();
        fetches.sort_by_key(|fetch| {
            let payment_count = fetch.chain.headers.front().map(|(_, header)| header.payment_count);
            (Reverse(fetch.is_justified), payment_count)
        });
        for Fetch { chain, holders, .. } in fetches {
            if self.tree.contains(&chain.next_root) {
                self.bodies.start_downloads(&mut window, chain.headers.iter(), holders, false);
            } else {
                let is_first_run = chain.headers.len() <= 1;
                let max_count = if is_first_run { FIRST_HEADER_COUNT } else { MAX_HEADER_COUNT };
                let min_height = self.tree.base_header.height + 1;
                chain.send_request(&mut self.context, Topic::Blocks, min_height, max_count);
            }
        }
        window
    }
}
