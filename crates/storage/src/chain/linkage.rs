//! Derives the root of each finalized block from the commit record, by following parent links down.
//!
//! Header records and block files only supply the preimages of those roots, so no file that was
//! copied from another chain can vouch for itself or for another one.

use std::{collections::BTreeMap, ops::RangeInclusive};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use slotfin_types::{BlockHeader, CertifiedCheckpoint, Hash, Height};

use super::{
    ChainReader, MissingRange,
    block_file::{self, BlockFile},
    history::History,
    pruned_headers,
    reader::View,
};
use crate::{
    Disk, OpenMode, Result, StorageError,
    double_buffer::{DoubleBuffer, read_newest_value},
};

/// The name of the double buffer that holds the [`GapParents`].
pub(crate) const GAP_PARENTS_NAME: &str = "gap-parents";
/// The name of the double buffer with those of the [`GapParents`] whose blocks this node has served
/// since their gap arose. It exists only if there has been one.
const SERVED_PARENTS_NAME: &str = "served-parents";
/// The derived root of each multiple of this height stays in memory: 2 MB for a year of blocks.
const ANCHOR_INTERVAL: u64 = 250;
const MAX_CACHED_ROOTS: usize = 1_024;

/// The height and root of each former tip that a state sync left below a gap.
pub(crate) type GapParents = Vec<(Height, Hash)>;

/// An earlier release saved none, so the first start takes them from the highest readable file below
/// each gap. Each start adds the files above a parent to the gap in `history`.
pub(super) fn load_gap_parents(disk: &dyn Disk, history: &mut History) -> Result<GapParents> {
    let saved_parents: Option<GapParents> = DoubleBuffer::open(disk, GAP_PARENTS_NAME)?.1;
    let mut parents = saved_parents.clone().unwrap_or_default();
    for range in history.list_stored_ranges() {
        let Some(&gap) = history.find_missing_range(Height(range.end() + 1)) else { continue };
        for height in range.rev().map(Height) {
            // A lower root follows from a parent's header, also if that parent's file is lost.
            let is_linked = |(parent, _): &(Height, Hash)| (height..=gap.last).contains(parent);
            match BlockFile::open_finalized(disk, height, OpenMode::Read) {
                Err(error) if !error.is_data_loss() && saved_parents.is_none() => {
                    return Err(error);
                }
                Err(error) if !error.is_data_loss() => break,
                Err(_) if parents.iter().any(is_linked) => break,
                Err(_) => history.add_missing_range(MissingRange { first: height, ..gap }),
                Ok(file) => {
                    let header = file.summary.header;
                    let parent = (height, header.compute_root());
                    if saved_parents.is_none() {
                        parents.push(parent);
                    }
                    if parents.contains(&parent)
                        && pruned_headers::read_header(disk, height) != Some(header)
                    {
                        // A full disk must not prevent the start, and the next one repeats this.
                        _ = pruned_headers::save_headers(disk, &[header]);
                    }
                    break;
                }
            }
        }
    }
    if saved_parents.is_none() {
        save_parents(disk, GAP_PARENTS_NAME, &parents)?;
    }
    Ok(parents)
}

/// The gap parents that belong to the chain although no header links them to the tip. The others may
/// precede a sync without headers, so their blocks may have been reversed.
pub(super) fn read_served_parents(disk: &dyn Disk) -> Result<GapParents> {
    Ok(read_newest_value(disk, SERVED_PARENTS_NAME)?.unwrap_or_default())
}

/// Writes both copies, because the older value would not replace a corrupt newer one.
fn save_parents(disk: &dyn Disk, name: &str, parents: &GapParents) -> Result<()> {
    let mut buffer = DoubleBuffer::open(disk, name)?.0;
    (0..2).try_for_each(|_| buffer.save_value(parents))
}

/// Roots that have been derived.
pub(super) struct RootCache {
    anchors: Mutex<BTreeMap<Height, Hash>>,
    recent_roots: Cache<Height, Hash>,
}

impl Default for RootCache {
    fn default() -> Self {
        Self { anchors: Mutex::default(), recent_roots: Cache::new(MAX_CACHED_ROOTS) }
    }
}

impl ChainReader {
    /// Makes the tip's root durable before a gap separates it from the commit record.
    pub(super) fn save_gap_parent(&self) -> Result<()> {
        let history = &self.get_view().history;
        let mut parents = self.gap_parents.lock().clone();
        parents.retain(|(height, _)| history.find_missing_range(*height + 1).is_some());
        parents.push((history.tip.height, history.tip.compute_root()));
        save_parents(&*self.directory.disk, GAP_PARENTS_NAME, &parents)?;
        *self.gap_parents.lock() = parents;
        Ok(())
    }

    /// Durably adds the gap parents that are stored to the served ones, so that their files are adopted
    /// again if a read misses them.
    pub(super) fn record_served_parents(&self) -> Result<()> {
        let served_parents = self.served_parents.lock().clone();
        let mut parents = self.gap_parents.lock().clone();
        parents.retain(|parent @ (height, root)| {
            *height > Height(0)
                && self.find_gap_parent(*height) == Some(*root)
                && (served_parents.contains(parent) || self.is_stored(*height))
        });
        self.replace_served_parents(parents)
    }

    pub(super) fn replace_served_parents(&self, parents: GapParents) -> Result<()> {
        if *self.served_parents.lock() != parents {
            save_parents(&*self.directory.disk, SERVED_PARENTS_NAME, &parents)?;
            *self.served_parents.lock() = parents;
        }
        Ok(())
    }

    /// The missing ranges, and the part of each that ends at a served gap parent.
    pub(super) fn list_adoptable_ranges(&self) -> Vec<MissingRange> {
        let (history, parents) = (&self.get_view().history, self.served_parents.lock().clone());
        let lower_parts = parents.into_iter().filter_map(|(last, last_root)| {
            let range = history.find_missing_range(last).filter(|range| last < range.last)?;
            Some(MissingRange { last, last_root, ..*range })
        });
        history.missing_ranges.iter().copied().chain(lower_parts).collect()
    }

    /// Whether the missing block at `height` precedes a sync without headers, and no header links it yet.
    /// Its child's header record is then from before that sync, and does not name a finalized block.
    pub fn is_below_unlinked_gap(&self, height: Height) -> bool {
        let Some(range) = self.get_view().history.find_missing_range(height).copied() else {
            return false;
        };
        let served_parents = self.served_parents.lock().clone();
        let parents = self.gap_parents.lock().clone();
        parents.iter().any(|parent @ (parent_height, _)| {
            (height..range.last).contains(parent_height)
                && !served_parents.contains(parent)
                && pruned_headers::read_header(&*self.directory.disk, *parent_height + 1).is_none()
        })
    }

    /// The root of the former tip at `height`, while the gap above it is open.
    pub fn find_gap_parent(&self, height: Height) -> Option<Hash> {
        self.get_view().history.find_missing_range(height + 1)?;
        self.gap_parents.lock().iter().rfind(|(parent, _)| *parent == height).map(|(_, root)| *root)
    }

    /// The missing heights that have a file, which may be the only copy. It omits a corrupt file at the
    /// end of a missing range, since adoption has rejected it.
    pub fn list_unlinked_ranges(&self) -> Result<Vec<RangeInclusive<u64>>> {
        let disk = &*self.directory.disk;
        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        for MissingRange { first, last, .. } in self.get_missing_ranges() {
            for height in block_file::list_file_heights(disk, first..=last)? {
                if height == last {
                    let file = BlockFile::open_finalized(disk, height, OpenMode::Read);
                    if file.and_then(|file| file.verify_body()).is_err_and(|it| it.is_data_loss()) {
                        continue;
                    }
                }
                let previous_range = ranges.pop_if(|range| range.end() + 1 == height.0);
                ranges.push(previous_range.map_or(height.0, |range| *range.start())..=height.0);
            }
        }
        Ok(ranges)
    }

    /// The proof in the file at `height` if it finalizes `root`, even if that block is not served.
    pub fn read_file_proof(&self, height: Height, root: Hash) -> Option<CertifiedCheckpoint> {
        let file = BlockFile::open_finalized(&*self.directory.disk, height, OpenMode::Read).ok()?;
        file.read_proof().ok()?.filter(|proof| proof.checkpoint.root == root)
    }

    /// The root of the finalized block at `height`. Fails with [`StorageError::Unlinked`] if neither
    /// the file nor the record supplies a header on the way.
    pub(crate) fn derive_root(&self, height: Height) -> Result<Hash> {
        let view = self.get_view();
        if let Some(root) = view.roots.recent_roots.get(&height) {
            return Ok(root);
        }
        let (mut upper, mut root) =
            self.find_nearest_root(&view, height).ok_or(StorageError::Unlinked(height))?;
        while upper > height {
            let anchor_height = Height((upper.0 - 1) / ANCHOR_INTERVAL * ANCHOR_INTERVAL);
            let heights = anchor_height.max(height).0 + 1..=upper.0;
            for record in
                pruned_headers::read_headers(&*self.directory.disk, heights).into_iter().rev()
            {
                let header = match record.filter(|header| header.compute_root() == root) {
                    Some(header) => header,
                    None => self.read_linked_file(upper, root)?,
                };
                (upper, root) = (upper - 1, header.parent_root);
            }
            if upper == anchor_height {
                view.roots.anchors.lock().insert(upper, root);
            }
        }
        view.roots.recent_roots.insert(height, root);
        Ok(root)
    }

    /// The lowest height from `height` on whose root is known without I/O, with that root.
    fn find_nearest_root(&self, view: &View, height: Height) -> Option<(Height, Hash)> {
        let history = &view.history;
        let mut known = self.gap_parents.lock().clone();
        known.retain(|(parent, _)| history.find_missing_range(*parent + 1).is_some());
        known.extend(history.missing_ranges.iter().map(|range| (range.last, range.last_root)));
        known.push((history.tip.height, history.tip.compute_root()));
        known.extend(
            view.roots.anchors.lock().range(height..).next().map(|(upper, root)| (*upper, *root)),
        );
        known.into_iter().filter(|(upper, _)| *upper >= height).min_by_key(|(upper, _)| *upper)
    }

    /// The header with `root` from the file at `height`. Records the block as missing otherwise.
    fn read_linked_file(&self, height: Height, root: Hash) -> Result<BlockHeader> {
        let file = self.open_named_file(height, OpenMode::Read, || Ok(root));
        let is_foreign = match file.map(|file| file.summary.header) {
            Ok(header) if header.compute_root() == root => return Ok(header),
            Ok(_) => true,
            Err(error) if error.is_data_loss() => false,
            // Only a writer repairs the block.
            Err(error) if error.is_unreadable() && !self.is_read_only => {
                self.read_failure.record_error(&error);
                false
            }
            Err(error) => return Err(error),
        };
        if self.is_stored(height) {
            tracing::warn!(%height, is_foreign, "a block file is unreadable or belongs to another chain");
            let range = MissingRange { first: height, last: height, last_root: root };
            self.update_history(|history| history.add_missing_range(range));
        }
        Err(StorageError::Unlinked(height))
    }
}
