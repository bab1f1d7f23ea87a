//! Fetches an unfinalized block by root: headers down to a held ancestor, then bodies in parallel,
//! then imports from the bottom up.

use std::{cmp::Reverse, collections::BTreeMap};

use slotfin_ledger::StateRootCheck;
use slotfin_types::{BlockHeader, Hash, NodeIndex, Topic, UnixMs};

use crate::{
    block_tree::BlockTree,
    context::Context,
    download::{BodyDownloads, BodyPurpose, BodyStatus, BodyWindow, HeaderChain},
    importer::{BlockImporter, MAX_JUSTIFIED_ROOTS},
    message::{HeaderRun, MAX_HEADER_COUNT, Request},
    step::ImportStep,
};

/// The cap on fetches of blocks without a quorum. A further one replaces the oldest.
const MAX_UNJUSTIFIED_FETCHES: usize = 16;
/// The longest chain without a quorum that is fetched: three days of slots.
const MAX_UNJUSTIFIED_HEADERS: usize = 1 << 16;
/// Most fetches lack only a block or two, so the first run of headers is short.
const FIRST_HEADER_COUNT: u32 = 16;
/// The bodies of all fetches, or of the sync, that are downloaded at once (82 MB).
pub(crate) const WINDOW_BLOCK_COUNT: usize = 32;
pub(crate) const WINDOW_PAYMENT_COUNT: u32 = 1 << 19;

struct Fetch {
    chain: HeaderChain,
    is_justified: bool,
    holders: Vec<NodeIndex>,
    request_time: UnixMs,
}

impl Fetch {
    /// Whether the lowest header is that of `root`.
    fn starts_with(&self, root: &Hash) -> bool {
        self.chain.headers.front().is_some_and(|(first, _)| first == root)
    }

    /// `Advanced` means that the fetch of `fetch_root` has ended.
    fn run_step(
        &mut self,
        fetch_root: Hash,
        context: &Context,
        importer: &mut BlockImporter,
        bodies: &BodyDownloads,
    ) -> Option<ImportStep> {
        Some(match link_chain(&mut self.chain, importer.tree()) {
            Linkage::Unlinked => return None,
            Linkage::BelowBase if !self.chain.headers.is_empty() => ImportStep::Rejected(
                fetch_root,
                "it does not descend from the finalized tip".into(),
            ),
            Linkage::BelowBase | Linkage::Complete => ImportStep::Advanced,
            // A quorum's clocks outweigh this node's, so the slot rule ends only this fetch.
            Linkage::Linked(_, header)
                if !self.is_justified && context.check_slot(&header).is_err() =>
            {
                ImportStep::Advanced
            }
            Linkage::Linked(root, header) => {
                match bodies.get_status(&root, &header, BodyPurpose::Import) {
                    BodyStatus::Pending => return None,
                    BodyStatus::InvalidSignature => {
                        ImportStep::Rejected(root, "a payment signature is invalid".into())
                    }
                    // The job that checked the body has verified its signatures, or a quorum has.
                    BodyStatus::Valid(fetched) => {
                        match importer.execute_body(&fetched, StateRootCheck::Immediate) {
                            Ok(executed) => ImportStep::Executed(executed),
                            Err(error) => ImportStep::Rejected(root, error.to_string()),
                        }
                    }
                }
            }
        })
    }
}

/// How a chain of headers relates to the block tree.
pub(crate) enum Linkage {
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
pub(crate) fn link_chain(chain: &mut HeaderChain, tree: &BlockTree) -> Linkage {
    let base_height = tree.get_base_header().height;
    chain.trim_headers(|root, header| header.height <= base_height || tree.contains(root));
    match (tree.contains(&chain.next_root), chain.headers.front()) {
        (true, None) => Linkage::Complete,
        (true, Some((root, header))) => Linkage::Linked(*root, *header),
        _ if chain.next_height.is_some_and(|height| height <= base_height) => Linkage::BelowBase,
        _ => Linkage::Unlinked,
    }
}

#[derive(Default)]
pub(crate) struct Fetches(BTreeMap<Hash, Fetch>);

impl Fetches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_pinned_roots(&self) -> impl Iterator<Item = Hash> {
        let justified = self.0.values().filter(|fetch| fetch.is_justified);
        justified.flat_map(|fetch| fetch.chain.iter_lowest_roots())
    }

    pub fn request_block(
        &mut self,
        now: UnixMs,
        tree: &BlockTree,
        root: Hash,
        holders: Vec<NodeIndex>,
        is_justified: bool,
    ) {
        if tree.find_header(&root).is_some() {
            return;
        }
        let old = self.0.remove(&root);
        let is_justified = is_justified || old.as_ref().is_some_and(|old| old.is_justified);
        let mut chain =
            old.map_or_else(|| HeaderChain::new(root, None, holders.clone()), |old| old.chain);
        chain.add_holders(&holders);
        let max_count = if is_justified { MAX_JUSTIFIED_ROOTS } else { MAX_UNJUSTIFIED_FETCHES };
        let same_class = self.0.iter().filter(|(_, fetch)| fetch.is_justified == is_justified);
        if same_class.clone().count() >= max_count
            && let Some((&oldest, _)) = same_class.min_by_key(|(_, fetch)| fetch.request_time)
        {
            self.0.remove(&oldest);
        }
        self.0.insert(root, Fetch { chain, is_justified, holders, request_time: now });
    }

    /// Fetches a block whose header is known, which saves a round trip. An error means that the
    /// header is invalid.
    pub fn request_proposed_block(
        &mut self,
        context: &Context,
        tree: &BlockTree,
        root: Hash,
        header: BlockHeader,
    ) -> Result<(), String> {
        if !self.0.contains_key(&root) {
            self.request_block(context.now, tree, root, vec![header.proposer], false);
        }
        let fetch = self.0.get_mut(&root).filter(|fetch| fetch.chain.next_root == root);
        fetch.map_or(Ok(()), |fetch| fetch.chain.push_header(&context.sets, header))
    }

    /// Ends the fetch of `root`, and returns its headers.
    pub fn take_headers(&mut self, root: &Hash) -> Option<HeaderChain> {
        self.0.remove(root).map(|fetch| fetch.chain)
    }

    /// Returns the roots that `run` shows to be invalid, with the reasons.
    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        sender: NodeIndex,
        run: &HeaderRun,
    ) -> Vec<(Hash, String)> {
        let mut rejections = Vec::new();
        for (root, Fetch { chain, is_justified, .. }) in &mut self.0 {
            match chain.handle_run(context, sender, run, |root| tree.contains(root)) {
                Err(reason) => rejections.push((*root, reason)),
                Ok(_) if !*is_justified && chain.headers.len() > MAX_UNJUSTIFIED_HEADERS => {
                    let reason =
                        format!("more than {MAX_UNJUSTIFIED_HEADERS} ancestors are missing");
                    rejections.push((*root, reason));
                }
                Ok(_) => {}
            }
        }
        rejections
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        self.0.values_mut().for_each(|fetch| fetch.chain.handle_unavailable(sender, request));
    }

    /// Ends the fetch of `root`, and returns the roots of those that descend from it.
    pub fn handle_rejection(&mut self, root: Hash) -> impl Iterator<Item = Hash> {
        self.0.remove(&root);
        self.0.extract_if(.., move |_, fetch| fetch.starts_with(&root)).map(|(root, _)| root)
    }

    pub fn handle_eviction(&mut self, root: Hash) {
        self.0.retain(|_, fetch| fetch.chain.next_root != root && !fetch.starts_with(&root));
    }

    /// Removes the fetches that have timed out and the headers that `tree` holds. It precedes
    /// every import, which relies on each fetch's lowest header.
    pub fn trim_fetches(&mut self, context: &Context, tree: &BlockTree) {
        self.0.retain(|_, fetch| {
            link_chain(&mut fetch.chain, tree);
            !context.has_elapsed(fetch.request_time, context.get_timing().import_timeout_ms())
        });
    }

    /// Executes one block or ends one fetch. Returns `None` if none can advance.
    pub fn run_step(
        &mut self,
        context: &Context,
        importer: &mut BlockImporter,
        bodies: &BodyDownloads,
    ) -> Option<ImportStep> {
        let mut fetches = self.0.iter_mut();
        let (root, step) = fetches.find_map(|(root, fetch)| {
            Some((*root, fetch.run_step(*root, context, importer, bodies)?))
        })?;
        if matches!(step, ImportStep::Advanced) {
            self.0.remove(&root);
        }
        Some(step)
    }

    /// Justified fetches fill the window first, then those with the smallest next body, so that
    /// large bodies which nobody serves displace nothing. A node that is short of CPU verifies no
    /// other body meanwhile.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        bodies: &mut BodyDownloads,
    ) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        let mut fetches: Vec<_> = self.0.values_mut().collect();
        fetches.sort_by_key(|fetch| {
            let payment_count = fetch.chain.headers.front().map(|(_, header)| header.payment_count);
            (Reverse(fetch.is_justified), payment_count)
        });
        let is_justified_only =
            context.has_verification_backlog && fetches.first().is_some_and(|it| it.is_justified);
        for Fetch { chain, holders, is_justified, .. } in fetches {
            if is_justified_only && !*is_justified {
                break;
            }
            if tree.contains(&chain.next_root) {
                let purpose =
                    if *is_justified { BodyPurpose::Justified } else { BodyPurpose::Import };
                bodies.start_downloads(&mut window, chain.headers.iter(), holders, purpose);
            } else {
                let is_first_run = chain.headers.len() <= 1;
                let max_count = if is_first_run { FIRST_HEADER_COUNT } else { MAX_HEADER_COUNT };
                let min_height = tree.get_base_header().height + 1;
                chain.send_request(context, Topic::Blocks, min_height, max_count);
            }
        }
        window
    }
}
