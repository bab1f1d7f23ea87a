//! Consistent copies of a data directory, without a lock or any help from its running node.
//!
//! The files that change are read or opened between two equal reads of the lock and the commit
//! record. An open file stays readable when the node renames or removes it, and the finalized
//! blocks below that commit record are immutable except for their proofs.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_types::{ChainSpec, Hash, Height, NodeIndex};
use ssz::Encode;

use crate::{
    CertifiedCheckpoint, DataDirectory, Disk, DiskFile, OpenMode, Result, StorageError,
    VerificationReport,
    chain::{
        LOCK_NAME, TIP_NAME,
        block_file::{self, BlockFile, STAGED_DIRECTORY},
        history::History,
    },
    data_directory::{check_owner, format_marker_name, require_marker},
    disk::open_if_present,
    double_buffer::{DoubleBuffer, read_newest_value},
    epochs::EPOCHS_DIRECTORY,
    error::tolerate_data_loss,
    intake::{self, INTAKE_DIRECTORY},
    node_record::NodeRecord,
    record,
    snapshot::SNAPSHOT_DIRECTORY,
    verify_directory,
    watermarks::WATERMARKS_NAME,
};

/// A node saves a lock and a commit record in each slot, and an attempt takes milliseconds.
const MAX_CAPTURE_ATTEMPTS: usize = 1_000;
const COPY_CHUNK_BYTES: usize = 8 << 20;

/// The changing parts of a data directory at one instant.
struct Capture {
    /// The encoded value of each double buffer, by name.
    values: BTreeMap<String, Vec<u8>>,
    history: Option<History>,
    /// The staged blocks, snapshots and intake segments, by path.
    files: BTreeMap<String, Box<dyn DiskFile>>,
}

/// `None` if the node saved a lock or a commit record meanwhile.
fn try_capture(source: &dyn Disk) -> Result<Option<Capture>> {
    let read_chain_values =
        || [LOCK_NAME, TIP_NAME].iter().map(|name| read_newest_value(source, name)).collect();
    let chain_values: Result<Vec<Option<Vec<u8>>>> = read_chain_values();
    let history = read_newest_value(source, TIP_NAME)?;
    let mut capture = Capture { values: BTreeMap::new(), history, files: BTreeMap::new() };
    for name in source.list_directory("")?.iter().filter_map(|name| name.strip_suffix(".0")) {
        capture.values.extend(read_newest_value(source, name)?.map(|value| (name.into(), value)));
    }
    for directory in [STAGED_DIRECTORY, SNAPSHOT_DIRECTORY, INTAKE_DIRECTORY, EPOCHS_DIRECTORY] {
        for name in source.list_directory(directory)? {
            let path = format!("{directory}/{name}");
            let file = open_if_present(source, &path)?.filter(|_| !name.ends_with(".partial"));
            capture.files.extend(file.map(|file| (path, file)));
        }
    }
    Ok((chain_values? == read_chain_values()?).then_some(capture))
}

fn capture_directory(source: &dyn Disk) -> Result<Capture> {
    let capture = (0..MAX_CAPTURE_ATTEMPTS).find_map(|_| try_capture(source).transpose());
    capture.unwrap_or_else(|| {
        let reason = "it changes too quickly to be copied; wait until the node has synced".into();
        Err(StorageError::Refused { path: source.resolve_path(""), reason })
    })
}

/// Writes the first `length` bytes of `file`, and then `suffix`, to `path`.
fn copy_file(
    file: &dyn DiskFile,
    length: u64,
    suffix: &[u8],
    destination: &dyn Disk,
    path: &str,
) -> Result<()> {
    let copy = destination.open_file(path, OpenMode::Create)?;
    for offset in (0..length).step_by(COPY_CHUNK_BYTES) {
        if offset > 0 {
            // Bounds the dirty pages, for which an fsync of the node might have to wait.
            copy.sync_data()?;
        }
        let chunk_bytes = COPY_CHUNK_BYTES.min((length - offset) as usize);
        copy.write_at(offset, &file.read_at(offset, chunk_bytes)?)?;
    }
    copy.write_at(length, suffix)?;
    copy.sync_data()
}

/// Leaves out a proof that is being replaced, because a descendant's proof also proves the block.
fn copy_block(block: &BlockFile, destination: &dyn Disk, path: &str) -> Result<()> {
    let proof = tolerate_data_loss(block.read_proof())?.flatten();
    let proof_record = proof.as_ref().map(record::encode_value).unwrap_or_default();
    let length = block.summary.get_proof_offset();
    copy_file(&*block.file, length, &proof_record, destination, path)
}

/// Copies the snapshots and the intake log, and returns the completely written staged blocks.
fn copy_open_files(
    files: BTreeMap<String, Box<dyn DiskFile>>,
    destination: &dyn Disk,
) -> Result<BTreeMap<Hash, BlockFile>> {
    let mut staged_blocks = BTreeMap::new();
    for (path, file) in files {
        if path.starts_with(SNAPSHOT_DIRECTORY) {
            copy_file(&*file, file.get_length()?, &[], destination, &path)?;
        } else if path.starts_with(EPOCHS_DIRECTORY) {
            destination.create_directory(EPOCHS_DIRECTORY)?;
            copy_file(&*file, file.get_length()?, &[], destination, &path)?;
            destination.sync_directory(EPOCHS_DIRECTORY)?;
        } else if path.starts_with(INTAKE_DIRECTORY) {
            copy_file(&*file, intake::measure_valid_bytes(&*file)?, &[], destination, &path)?;
        } else if let Some(block) = tolerate_data_loss(BlockFile::from_file(file))?
            && block.file.get_length()? >= block.summary.get_proof_offset()
        {
            staged_blocks.insert(block.summary.header.compute_root(), block);
        }
    }
    Ok(staged_blocks)
}

/// Copies from the tip down, and stops where the node has pruned meanwhile.
fn copy_finalized_blocks(
    source: &dyn Disk,
    destination: &dyn Disk,
    history: &mut History,
    staged_blocks: &BTreeMap<Hash, BlockFile>,
    report_progress: &mut dyn FnMut(Height),
) -> Result<()> {
    let mut root = history.tip.compute_root();
    let snapshot_height = crate::snapshot::list_heights(destination)?.first().copied();
    for height in history.list_stored_ranges().into_iter().flatten().rev().map(Height) {
        report_progress(height);
        let opened = BlockFile::open_finalized(source, height, OpenMode::Read);
        // The node renames a block only after it has saved the commit record.
        let block = match staged_blocks.get(&root) {
            Some(block) => block,
            None if opened.is_err()
                && Some(height) < snapshot_height
                && is_pruned(source, height)? =>
            {
                history.mark_pruned_below(height + 1);
                break;
            }
            None => &opened?,
        };
        destination.create_directory(&block_file::format_segment_path(height))?;
        copy_block(block, destination, &block_file::format_finalized_path(height))?;
        root = block.summary.header.parent_root;
    }
    let segments = destination.list_directory("blocks")?;
    segments.iter().try_for_each(|name| destination.sync_directory(&format!("blocks/{name}")))
}

fn is_pruned(source: &dyn Disk, height: Height) -> Result<bool> {
    let history = read_newest_value::<History>(source, TIP_NAME)?;
    Ok(history.is_some_and(|history| height < history.first_retained_height))
}

fn copy_contents(
    source: &dyn Disk,
    destination: &dyn Disk,
    report_progress: &mut dyn FnMut(Height),
) -> Result<()> {
    let subdirectories = [STAGED_DIRECTORY, SNAPSHOT_DIRECTORY, INTAKE_DIRECTORY];
    subdirectories.iter().try_for_each(|path| destination.create_directory(path))?;
    let Capture { mut values, history, files } = capture_directory(source)?;
    let mut staged_blocks = copy_open_files(files, destination)?;
    if let Some(mut history) = history {
        copy_finalized_blocks(source, destination, &mut history, &staged_blocks, report_progress)?;
        staged_blocks.retain(|_, block| block.summary.header.height > history.tip.height);
        values.insert(TIP_NAME.into(), history.as_ssz_bytes());
    }
    for (root, block) in &staged_blocks {
        copy_block(block, destination, &block_file::format_staged_path(root))?;
    }
    for (name, value) in &values {
        DoubleBuffer::open(destination, name)?.0.save_value(value)?;
    }
    subdirectories.iter().try_for_each(|path| destination.sync_directory(path))
}

/// Copies the data directory `source` of `node` (`None` for an observer) to the empty or absent
/// `destination`, and verifies the copy as [`verify_directory`] does. `source` may be in use.
///
/// The copy has the `data_loss` flag. It gets its marker file last, so no node starts on an
/// interrupted or defective one. `report_progress` gets each height twice, from the tip down.
pub fn copy_directory(
    source: &dyn Disk,
    destination: Arc<dyn Disk>,
    spec: &ChainSpec,
    node: Option<NodeIndex>,
    is_proof_valid: &dyn Fn(&CertifiedCheckpoint) -> bool,
    report_progress: &mut dyn FnMut(Height),
) -> Result<VerificationReport> {
    require_marker(source, spec.chain_id)?;
    let recorded_owner = NodeRecord::read_file(source)?.and_then(|record| record.owner);
    let owner = check_owner(source, spec.genesis.nodes.len(), recorded_owner, node)?;
    destination.create_directory("")?;
    let copy = DataDirectory::acquire_lock(destination.clone(), spec)?;
    let refuse = |reason| Err(StorageError::Refused { path: destination.resolve_path(""), reason });
    if let Some(name) = destination.list_directory("")?.iter().find(|name| *name != "lost+found") {
        return refuse(format!("it contains {name:?}, and a copy never overwrites anything"));
    }
    NodeRecord::for_copy(Some(owner)).write_file(&*destination)?;
    // With this file and no marker, the directory is refused instead of initialized.
    DoubleBuffer::<Vec<u8>>::open(&*destination, WATERMARKS_NAME)?;
    copy_contents(source, &*destination, report_progress)?;
    let report = verify_directory(&copy, is_proof_valid, report_progress)?;
    if let Some(defect) = report.defects.first() {
        let count = report.defect_count;
        return refuse(format!(
            "the copy has {count} defects and is unusable; the first is {defect}"
        ));
    }
    destination.open_file(&format_marker_name(spec.chain_id), OpenMode::Create)?;
    destination.sync_directory("")?;
    Ok(report)
}
