//! Brings an earlier backup up to date. It copies and verifies what that backup lacks, and keeps
//! every block of it whose checksums are right, also those that the node has pruned since.

use std::{collections::BTreeSet, sync::Arc};

use slotfin_types::{BlockHeader, ChainSpec, Height, NodeIndex};

use super::{
    Capture, CopyProgress, ProofCheck, capture_source, check_replay_gap, complete_report,
    copy_block, copy_contents, create_marker,
    update_disk::{UpdateDisk, apply_update, discard_update},
};
use crate::{
    DataDirectory, Disk, DiskFile, OpenMode, Result, StorageError, VerificationReport,
    chain::{
        MissingRange, TIP_NAME,
        block_file::{self, BlockFile},
        history::{HeightRanges, History, check_commit_record, subtract_ranges},
        linkage::{GAP_PARENTS_NAME, GapParents},
    },
    data_directory::{check_owner, read_format_version},
    disk::open_if_present,
    double_buffer::read_newest_value,
    manifest::ensure_manifest,
    node_record::NodeRecord,
    snapshot::SNAPSHOT_DIRECTORY,
    verify::verify_new_files,
};

const COMPARED_BYTES: usize = 8 << 20;

/// What an update takes over from the earlier backup. It is empty for a first copy.
#[derive(Default)]
pub(super) struct EarlierBackup {
    pub disk: Option<Arc<dyn Disk>>,
    history: Option<History>,
    gap_parents: GapParents,
    /// The heights whose files stay as they are.
    pub kept_ranges: HeightRanges,
    pub kept_paths: BTreeSet<String>,
    /// The defect of each block that is not kept because it is damaged.
    block_defects: Vec<String>,
}

/// The header of the block at `height`, if all checksums of its file are right.
fn verify_block_checksums(backup: &dyn Disk, height: Height) -> Result<BlockHeader> {
    let file = BlockFile::open_finalized(backup, height, OpenMode::Read)?;
    file.verify_body()?;
    file.verify_trailing_records().map(|()| file.summary.header)
}

/// The runs of linked blocks of `backup` with right checksums, and the defects of its other blocks.
fn find_intact_ranges(
    backup: &dyn Disk,
    history: &History,
    report_progress: CopyProgress,
) -> Result<(HeightRanges, Vec<String>)> {
    let (mut ranges, mut defects, mut expected_root) = (HeightRanges::new(), Vec::new(), None);
    for height in history.list_stored_ranges().into_iter().flatten().rev().map(Height) {
        report_progress(height);
        match verify_block_checksums(backup, height) {
            Ok(header) => {
                let child_range = ranges.pop_if(|range| {
                    *range.start() == height.0 + 1 && expected_root == Some(header.compute_root())
                });
                ranges.push(height.0..=child_range.map_or(height.0, |range| *range.end()));
                expected_root = Some(header.parent_root);
            }
            Err(error) if error.is_data_loss() => defects.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    ranges.reverse();
    Ok((ranges, defects))
}

impl EarlierBackup {
    fn read(
        disk: Arc<dyn Disk>,
        history: History,
        capture: &Capture,
        report_progress: CopyProgress,
    ) -> Result<Self> {
        let backup = &*disk;
        let (mut kept_ranges, block_defects) =
            find_intact_ranges(backup, &history, report_progress)?;
        // The file of the earlier tip lacks its proof, which the node's file has by now.
        let tip_height = history.tip.height;
        if capture.history.as_ref().is_some_and(|source| source.check_stored(tip_height).is_ok()) {
            kept_ranges = subtract_ranges(kept_ranges, &[tip_height.0..=tip_height.0]);
        }
        let mut kept_paths = BTreeSet::new();
        for (path, file) in
            capture.files.iter().filter(|(path, _)| path.starts_with(SNAPSHOT_DIRECTORY))
        {
            if let Some(copy) = open_if_present(backup, path)?
                && have_equal_content(&**file, &*copy)?
            {
                kept_paths.insert(path.clone());
            }
        }
        let mut gap_parents: GapParents =
            read_newest_value(backup, GAP_PARENTS_NAME)?.unwrap_or_default();
        gap_parents.push((tip_height, history.tip.compute_root()));
        let (disk, history) = (Some(disk), Some(history));
        Ok(Self { disk, history, gap_parents, kept_ranges, kept_paths, block_defects })
    }

    /// Adds the kept blocks to `history`, whose other blocks `destination` has by now, and the roots
    /// below the resulting gaps to `gap_parents`.
    pub(super) fn merge_history(
        &self,
        destination: &dyn Disk,
        history: &mut History,
        gap_parents: &mut Option<GapParents>,
    ) -> Result<()> {
        let Some(earlier) = &self.history else { return Ok(()) };
        let (tip_height, mut kept_ranges) = (earlier.tip.height, self.kept_ranges.clone());
        // The node may also have pruned that block during the copy.
        if history.check_stored(tip_height).is_err()
            && earlier.check_stored(tip_height).is_ok()
            && let Some(file) =
                open_if_present(destination, &block_file::format_finalized_path(tip_height))?
        {
            let path = block_file::format_finalized_path(tip_height);
            destination.create_directory(&block_file::format_segment_path(tip_height))?;
            copy_block(&BlockFile::from_file(file)?, earlier.finality.clone(), destination, &path)?;
            kept_ranges.push(tip_height.0..=tip_height.0);
        }
        let stored_ranges = [&history.list_stored_ranges()[..], &kept_ranges].concat();
        if !kept_ranges.is_empty() {
            history.first_retained_height =
                history.first_retained_height.min(earlier.first_retained_height);
        }
        let heights = history.first_retained_height.0.max(1)..=history.tip.height.0;
        history.missing_ranges.clear();
        for gap in subtract_ranges(vec![heights], &stored_ranges) {
            let [first, last] = [*gap.start(), *gap.end()].map(Height);
            let last_root = match last == history.tip.height {
                true => history.tip.compute_root(),
                false => {
                    BlockFile::open_finalized(destination, last + 1, OpenMode::Read)?
                        .summary
                        .header
                        .parent_root
                }
            };
            history.add_missing_range(MissingRange { first, last, last_root });
        }
        let gap_parents = gap_parents.get_or_insert_default();
        gap_parents.extend(&self.gap_parents);
        gap_parents.retain(|(height, _)| history.find_missing_range(*height + 1).is_some());
        gap_parents.sort_unstable();
        gap_parents.dedup();
        Ok(())
    }
}

fn have_equal_content(left: &dyn DiskFile, right: &dyn DiskFile) -> Result<bool> {
    let length = left.get_length()?;
    let mut is_equal = length == right.get_length()?;
    for offset in (0..length).step_by(COMPARED_BYTES) {
        let count = COMPARED_BYTES.min((length - offset) as usize);
        is_equal =
            is_equal && right.read_at(offset, count).ok() == Some(left.read_at(offset, count)?);
    }
    Ok(is_equal)
}

/// Why the chain of `source`, whose commit record is `history`, may not replace that of `earlier`.
fn find_divergence(
    source: &dyn Disk,
    history: &History,
    earlier: &History,
) -> Result<Option<String>> {
    let (height, node_height) = (earlier.tip.height, history.tip.height);
    if height > node_height {
        return Ok(Some(format!(
            "its tip at height {height} is above the node's, which is at {node_height}"
        )));
    }
    Ok((height > Height(0) && !history.has_ancestor(source, &earlier.tip)?).then(|| {
        format!(
            "the node's headers do not link its tip at height {height} to the node's chain: the node \
             has yet to fetch them, or follows another history"
        )
    }))
}

/// Like [`create_backup`](super::create_backup), but `backup` holds an earlier backup of the same
/// chain and node. It stays restorable at every point, and unchanged if it is refused.
pub fn update_backup(
    source: &dyn Disk,
    backup: Arc<dyn Disk>,
    spec: &ChainSpec,
    node: Option<NodeIndex>,
    is_proof_valid: ProofCheck,
    report_progress: CopyProgress,
) -> Result<VerificationReport> {
    let (owner, capture) = capture_source(source, spec, node)?;
    let refuse = |reason| Err(StorageError::Refused { path: backup.resolve_path(""), reason });
    let locked = DataDirectory::acquire_lock(backup.clone(), spec)?;
    let format_version = read_format_version(&*backup, spec.chain_id)?;
    let Some(record) = NodeRecord::read_file(&*backup)?.filter(NodeRecord::is_unused_copy) else {
        return refuse(
            "it is no intact backup, or a node has run on it, so it is never overwritten".into(),
        );
    };
    // Only the node's own directory shows the changes by which an observer has become a member.
    match check_owner(source, spec.genesis.nodes.len(), record.owner, node) {
        Err(StorageError::Refused { reason, .. }) => return refuse(reason),
        result => result?,
    };
    apply_update(&*backup)?;
    let earlier = read_newest_value::<History>(&*backup, TIP_NAME)?;
    check_commit_record(&*backup, earlier.as_ref())?;
    let [earlier, history] = [earlier, capture.history.clone()]
        .map(|history| history.unwrap_or(History::new(spec.genesis_header)));
    if let Some(reason) = find_divergence(source, &history, &earlier)? {
        return refuse(format!("{reason}; keep this backup, and use another directory"));
    }
    discard_update(&*backup)?;
    ensure_manifest(&*backup, format_version)?;
    let earlier = EarlierBackup::read(backup.clone(), earlier, &capture, report_progress)?;
    let update =
        Arc::new(UpdateDisk { backup: backup.clone(), kept_paths: earlier.kept_paths.clone() });
    let write_update = || {
        update.create_directory("")?;
        let (omissions, keys) =
            copy_contents(source, &*update, owner, capture, &earlier, report_progress)?;
        let directory = locked.with_disk(update.clone());
        let verified_ranges =
            if keys.replaces_earlier_keys { &[][..] } else { &earlier.kept_ranges };
        let report =
            verify_new_files(&directory, verified_ranges, is_proof_valid, report_progress)?;
        let report = complete_report(&*backup, report, omissions)?;
        check_replay_gap(source, report.replay_gap_height).map(|()| report)
    };
    let report = write_update().inspect_err(|_| _ = discard_update(&*backup))?;
    create_marker(source, &*update, spec)?;
    update.commit()?;
    Ok(VerificationReport { earlier_block_defects: earlier.block_defects, ..report })
}
