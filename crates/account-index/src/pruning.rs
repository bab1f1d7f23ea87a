//! Drops the entries of pruned blocks. Keys are uniformly distributed, so compaction rewrites all of
//! them in time, and no pass of deletions is needed.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use slotfin_types::Height;

use crate::entry::{decode_marker_key, decode_position};

/// Clones share their limit.
#[derive(Clone, Default)]
pub(crate) struct PruningFilter {
    first_retained_height: Arc<AtomicU64>,
}

impl PruningFilter {
    pub(crate) fn set_limit(&self, first_retained_height: Height) {
        self.first_retained_height.store(first_retained_height.0, SeqCst);
    }
}

impl Factory for PruningFilter {
    fn name(&self) -> &str {
        "pruning"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for PruningFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        let limit = Height(self.first_retained_height.load(SeqCst));
        let entry_height = decode_position(item.key()).map(|position| position.height);
        let is_pruned =
            entry_height.or(decode_marker_key(item.key())).is_some_and(|height| height < limit);
        // `Destroy` requires keys that are written once, and refilling a lost batch rewrites keys.
        Ok(if is_pruned { Verdict::Remove } else { Verdict::Keep })
    }
}
