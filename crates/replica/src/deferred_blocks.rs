//! Terminal blocks whose change this node defers. They stay out of the fork choice, and so get no
//! pre-vote or vote, until an honest node has supported them.

use std::collections::BTreeMap;

use slotfin_types::{BlockHeader, Hash, Height};

/// The header is `None` until the block's import. The chain's cap on forks bounds their number.
#[derive(Default)]
pub(crate) struct DeferredBlocks(BTreeMap<Hash, Option<BlockHeader>>);

impl DeferredBlocks {
    pub fn insert_root(&mut self, root: Hash) {
        self.0.insert(root, None);
    }

    pub fn contains_root(&self, root: &Hash) -> bool {
        self.0.contains_key(root)
    }

    /// Keeps `header` and returns true, if its block is deferred.
    pub fn retain_header(&mut self, header: BlockHeader) -> bool {
        self.0.get_mut(&header.compute_root()).map(|entry| *entry = Some(header)).is_some()
    }

    /// Ends the deferral of the imported blocks whose root `is_selected`, and returns their headers.
    pub fn take_headers(&mut self, is_selected: impl Fn(Hash) -> bool) -> Vec<BlockHeader> {
        let entries = self.0.extract_if(.., |root, header| header.is_some() && is_selected(*root));
        entries.filter_map(|(_, header)| header).collect()
    }

    pub fn prune_through(&mut self, finalized_height: Height) {
        self.0.retain(|_, header| header.is_none_or(|header| header.height > finalized_height));
    }
}
