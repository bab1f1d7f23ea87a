//! Consistent copies of a data directory, without a lock or any help from its running node.
//!
//! The files that change are read or opened between two equal reads of the lock and the commit
//! record. An open file stays readable when the node renames or removes it, and the finalized
//! blocks below that commit record are immutable except for their proofs.
//!
//! A copy omits only what an interrupted write can explain, and reports it. Other damage fails it.

mod key_tables;
mod update;
pub(crate) mod update_disk;

use std::{collections::BTreeMap, sync::Arc};

use slotfin_types::{ChainSpec, DataLoss, Hash, Height, NodeIndex};
use ssz::{Decode as _, Encode as _};

use crate::{
    CertifiedCheckpoint, DataDirectory, Disk, DiskFile, OpenMode, Result, StorageError,
    VerificationReport,
    chain::{
        LOCK_NAME, TIP_NAME,
        block_file::{self, BlockFile, STAGED_DIRECTORY},
        history::{History, check_commit_record, subtract_ranges},
        linkage::{GAP_PARENTS_NAME, GapParents},
        lock_file::LOCK_MIRROR_NAME,
        pruned_headers::{self, HEADERS_DIRECTORY},
    },
    conflict::CONFLICT_NAME,
    data_directory::{check_owner, format_marker_name, get_format_version, read_format_version},
    disk::{list_data_files, open_if_present},
    double_buffer::{
        DoubleBuffer, list_buffer_names, list_copy_paths, read_copy, read_newest_value,
    },
    epochs::EPOCHS_DIRECTORY,
    error::tolerate_data_loss,
    intake::{INTAKE_DIRECTORY, SegmentName},
    manifest::{check_manifest, read_key_count, write_manifest},
    node_record::{NODE_RECORD_NAME, NodeRecord, TRACKED_NAMES, is_buffer_corrupt},
    record,
    snapshot::{self, SNAPSHOT_DIRECTORY},
    verify_directory,
    watermarks::WATERMARKS_NAME,
};
pub use update::update_backup;
use {
    key_tables::{CopiedKeys, copy_key_tables},
    update::EarlierBackup,
};

/// Tells whether a finality proof has valid signatures.
type ProofCheck<'a> = &'a dyn Fn(&CertifiedCheckpoint) -> bool;
/// Gets each height twice, from the tip down.
type CopyProgress<'a> = &'a mut dyn FnMut(Height);

/// A node saves a lock and a commit record in each slot, and an attempt takes milliseconds.
const MAX_CAPTURE_ATTEMPTS: usize = 1_000;
pub(crate) const COPY_CHUNK_BYTES: usize = 8 << 20;
/// The directories whose files are opened at one instant, and copied afterwards.
pub(crate) const COPIED_DIRECTORIES: [&str; 4] =
    [STAGED_DIRECTORY, SNAPSHOT_DIRECTORY, INTAKE_DIRECTORY, EPOCHS_DIRECTORY];

/// The records of the source that the copy omits.
#[derive(Clone)]
struct Omissions {
    /// False for a source that no node has written to, such as a backup.
    may_have_torn_writes: bool,
    descriptions: Vec<String>,
}

impl Omissions {
    /// Maps a record that may be torn to `None`, and keeps every other error.
    fn omit_if_torn<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_data_loss() && self.may_have_torn_writes => {
                self.descriptions.push(error.to_string());
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// The changing parts of a data directory at one instant.
struct Capture {
    /// The encoded value of each double buffer, by name.
    values: BTreeMap<String, Vec<u8>>,
    history: Option<History>,
    /// The staged blocks, snapshots and intake segments, by path.
    files: BTreeMap<String, Box<dyn DiskFile>>,
    omissions: Omissions,
}

/// The newest intact value of the double buffer `name`.
fn read_buffer(
    source: &dyn Disk,
    name: &str,
    omissions: &mut Omissions,
) -> Result<Option<Vec<u8>>> {
    let mut copies: Vec<(u64, Vec<u8>)> = Vec::new();
    for path in list_copy_paths(name) {
        let copy = source.open_file(&path, OpenMode::Read).and_then(|file| read_copy(&*file));
        if copy.is_err() && TRACKED_NAMES.contains(&name) && is_buffer_corrupt(source, name)? {
            return copy.map(|_| None);
        }
        copies.extend(omissions.omit_if_torn(copy)?.flatten());
    }
    Ok(copies.into_iter().max().map(|(_, value)| value))
}

fn read_changing_parts(source: &dyn Disk, mut omissions: Omissions) -> Result<Capture> {
    let (mut values, mut files) = (BTreeMap::new(), BTreeMap::new());
    for name in list_buffer_names(source)? {
        values.extend(read_buffer(source, &name, &mut omissions)?.map(|value| (name, value)));
    }
    for directory in COPIED_DIRECTORIES {
        for name in list_data_files(source, directory)? {
            let path = format!("{directory}/{name}");
            files.extend(open_if_present(source, &path)?.map(|file| (path, file)));
        }
    }
    let history = read_newest_value(source, TIP_NAME)?;
    check_commit_record(source, history.as_ref())?;
    Ok(Capture { values, history, files, omissions })
}

/// Repeats the capture while the node saves a lock or a commit record during it.
fn capture_directory(source: &dyn Disk, omissions: &Omissions) -> Result<Capture> {
    let read_chain_values = || -> Result<Vec<Option<Vec<u8>>>> {
        [LOCK_NAME, LOCK_MIRROR_NAME, TIP_NAME]
            .iter()
            .map(|name| read_newest_value(source, name))
            .collect()
    };
    for _ in 0..MAX_CAPTURE_ATTEMPTS {
        let chain_values = read_chain_values()?;
        let capture = read_changing_parts(source, omissions.clone());
        if chain_values == read_chain_values()? {
            return capture;
        }
    }
    let reason = "it changes too quickly to be copied; wait until the node has synced".into();
    Err(StorageError::Refused { path: source.resolve_path(""), reason })
}

/// Writes the first `length` bytes of `file`, and then `suffix`, to `path`.
pub(crate) fn copy_file(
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
fn read_proof(block: &BlockFile, omissions: &mut Omissions) -> Result<Option<CertifiedCheckpoint>> {
    Ok(omissions.omit_if_torn(block.read_proof())?.flatten())
}

fn copy_block(
    block: &BlockFile,
    proof: Option<CertifiedCheckpoint>,
    destination: &dyn Disk,
    path: &str,
) -> Result<()> {
    let proof_record = proof.as_ref().map(record::encode_value).unwrap_or_default();
    copy_file(&*block.file, block.summary.get_proof_offset(), &proof_record, destination, path)
}

/// Fails unless `file` has its full length.
fn open_staged_block(file: Box<dyn DiskFile>) -> Result<BlockFile> {
    let block = BlockFile::from_file(file)?;
    block.file.read_at(block.summary.get_proof_offset() - 1, 1)?;
    Ok(block)
}

/// Copies the snapshots and the intake log, and returns the completely written staged blocks.
fn copy_open_files(
    files: BTreeMap<String, Box<dyn DiskFile>>,
    destination: &dyn Disk,
    omissions: &mut Omissions,
) -> Result<BTreeMap<Hash, BlockFile>> {
    let mut staged_blocks = BTreeMap::new();
    for (path, file) in files {
        if path.starts_with(SNAPSHOT_DIRECTORY) {
            copy_file(&*file, file.get_length()?, &[], destination, &path)?;
        } else if path.starts_with(EPOCHS_DIRECTORY) {
            destination.create_directory(EPOCHS_DIRECTORY)?;
            copy_file(&*file, file.get_length()?, &[], destination, &path)?;
            destination.sync_directory(EPOCHS_DIRECTORY)?;
        } else if let Some(name) = path.strip_prefix(&format!("{INTAKE_DIRECTORY}/")) {
            // Each record is read once, because the node may reuse the file for another segment.
            let mut bytes = Vec::new();
            if let Some(name) = SegmentName::parse(name) {
                let (_, result) = name.read_payloads(&*file, |_, payload| {
                    record::append_record(&mut bytes, |output| output.extend_from_slice(payload));
                    Ok(())
                });
                omissions.omit_if_torn(result)?;
                copy_file(&*file, 0, &bytes, destination, &path)?;
            }
        } else if let Some(block) = omissions.omit_if_torn(open_staged_block(file))? {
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
    earlier: &EarlierBackup,
    staged_blocks: &BTreeMap<Hash, BlockFile>,
    omissions: &mut Omissions,
    report_progress: CopyProgress,
) -> Result<()> {
    let mut root = history.tip.compute_root();
    let snapshot_height = snapshot::list_heights(destination)?.first().copied();
    let ranges = subtract_ranges(history.list_stored_ranges(), &earlier.kept_ranges);
    for height in ranges.into_iter().flatten().rev().map(Height) {
        report_progress(height);
        let opened = BlockFile::open_finalized(source, height, OpenMode::Read);
        // The node renames a block only after it has saved the commit record.
        let block =
            match staged_blocks.get(&root).filter(|block| block.summary.header.height == height) {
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
        let path = block_file::format_finalized_path(height);
        copy_block(block, read_proof(block, omissions)?, destination, &path)?;
        root = block.summary.header.parent_root;
    }
    Ok(())
}

/// Copies the files in the missing ranges as they are, and returns their paths. They may be the only
/// copies of blocks that no header links yet, and a node verifies each before it adopts it.
fn copy_unlinked_files(
    source: &dyn Disk,
    destination: &dyn Disk,
    history: &History,
) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for height in history.missing_ranges.iter().flat_map(|range| range.first.0..=range.last.0) {
        let path = block_file::format_finalized_path(Height(height));
        let read_bytes = |file: Box<dyn DiskFile>| file.read_at(0, file.get_length()? as usize);
        if open_if_present(destination, &path)?.is_some() {
            paths.push(path);
        } else if let Some(file) = open_if_present(source, &path).transpose()
            && let Some(bytes) = tolerate_data_loss(file.and_then(read_bytes))?
        {
            destination.create_directory(&block_file::format_segment_path(Height(height)))?;
            let copy = destination.open_file(&path, OpenMode::Create)?;
            copy.write_at(0, &bytes)?;
            copy.sync_data()?;
            paths.push(path);
        }
    }
    Ok(paths)
}

fn is_pruned(source: &dyn Disk, height: Height) -> Result<bool> {
    let history = read_newest_value::<History>(source, TIP_NAME)?;
    Ok(history.is_some_and(|history| height < history.first_retained_height))
}

/// Follows the copy of the blocks, so that it includes the headers of those pruned meanwhile.
fn copy_pruned_headers(
    source: &dyn Disk,
    destination: &dyn Disk,
    omissions: &mut Omissions,
) -> Result<()> {
    for path in pruned_headers::list_segment_paths(source)? {
        let read_bytes = |file: &dyn DiskFile| file.read_at(0, file.get_length()? as usize);
        let (file, earlier_file) =
            (source.open_file(&path, OpenMode::Read)?, open_if_present(destination, &path)?);
        if let Some(earlier_file) = &earlier_file
            && read_bytes(&**earlier_file)? == read_bytes(&*file)?
        {
            continue;
        }
        let (mut bytes, errors) = pruned_headers::read_segment(&*file)?;
        errors
            .into_iter()
            .try_for_each(|error| omissions.omit_if_torn::<()>(Err(error)).map(drop))?;
        if let Some(earlier_file) = earlier_file {
            pruned_headers::fill_absent_records(
                &mut bytes,
                &pruned_headers::read_segment(&*earlier_file)?.0,
            );
        }
        destination.create_directory(HEADERS_DIRECTORY)?;
        let copy = destination.open_file(&path, OpenMode::Create)?;
        copy.write_at(0, &bytes)?;
        copy.sync_data()?;
        destination.sync_directory(HEADERS_DIRECTORY)?;
    }
    Ok(())
}

/// Writes all but the marker to `destination`, which shows the kept files of `earlier` already.
fn copy_contents(
    source: &dyn Disk,
    destination: &dyn Disk,
    owner: NodeIndex,
    Capture { mut values, history, mut files, mut omissions }: Capture,
    earlier: &EarlierBackup,
    report_progress: CopyProgress,
) -> Result<(Omissions, CopiedKeys)> {
    NodeRecord::for_copy(Some(owner)).write_file(destination)?;
    // With this file and no marker, the directory is refused instead of initialized.
    DoubleBuffer::<Vec<u8>>::open(destination, WATERMARKS_NAME)?;
    let subdirectories = [STAGED_DIRECTORY, SNAPSHOT_DIRECTORY, INTAKE_DIRECTORY];
    subdirectories.iter().try_for_each(|path| destination.create_directory(path))?;
    files.retain(|path, _| !earlier.kept_paths.contains(path));
    let mut staged_blocks = copy_open_files(files, destination, &mut omissions)?;
    let mut unlinked_paths = Vec::new();
    if let Some(mut history) = history {
        copy_finalized_blocks(
            source,
            destination,
            &mut history,
            earlier,
            &staged_blocks,
            &mut omissions,
            report_progress,
        )?;
        let decode_parents = |bytes: &Vec<u8>| GapParents::from_ssz_bytes(bytes).ok();
        let mut gap_parents = values.get(GAP_PARENTS_NAME).and_then(decode_parents);
        earlier.merge_history(destination, &mut history, &mut gap_parents)?;
        values.extend(gap_parents.map(|parents| (GAP_PARENTS_NAME.into(), parents.as_ssz_bytes())));
        unlinked_paths = copy_unlinked_files(source, destination, &history)?;
        for name in destination.list_directory("blocks")? {
            destination.sync_directory(&format!("blocks/{name}"))?;
        }
        staged_blocks.retain(|_, block| block.summary.header.height > history.tip.height);
        values.insert(TIP_NAME.into(), history.as_ssz_bytes());
    }
    copy_pruned_headers(source, destination, &mut omissions)?;
    if let Some(file) = open_if_present(source, CONFLICT_NAME)? {
        copy_file(&*file, file.get_length()?, &[], destination, CONFLICT_NAME)?;
    }
    for (root, block) in &staged_blocks {
        let path = block_file::format_staged_path(root);
        copy_block(block, read_proof(block, &mut omissions)?, destination, &path)?;
    }
    let (source_count, backup) = (read_key_count(source)?, earlier.disk.as_deref());
    let keys = copy_key_tables(source, source_count, destination, backup, &mut omissions)?;
    for (name, value) in &values {
        let (mut buffer, _) = DoubleBuffer::open(destination, name)?;
        // The commit record has the only proof of the tip, so both files get it.
        let copy_count = if name == TIP_NAME { 2 } else { 1 };
        (0..copy_count).try_for_each(|_| buffer.save_value(value))?;
    }
    subdirectories.iter().try_for_each(|path| destination.sync_directory(path))?;
    write_manifest(destination, unlinked_paths, keys.key_count)?;
    Ok((omissions, keys))
}

/// Checks `source`, and returns the owner to record for `node` with the changing parts.
fn capture_source(
    source: &dyn Disk,
    spec: &ChainSpec,
    node: Option<NodeIndex>,
) -> Result<(NodeIndex, Capture)> {
    read_format_version(source, spec.chain_id)?;
    check_manifest(source, read_format_version(source, spec.chain_id)?)?;
    let record = open_if_present(source, NODE_RECORD_NAME)?;
    let record: NodeRecord =
        record.map_or(Ok(Default::default()), |file| NodeRecord::decode_file(&*file))?;
    let owner = check_owner(source, spec.genesis.nodes.len(), record.owner, node)?;
    let omissions =
        Omissions { may_have_torn_writes: !record.is_unused_copy(), descriptions: Vec::new() };
    Ok((owner, capture_directory(source, &omissions)?))
}

/// Fails if `report`, which is that of the copy in `destination`, has a defect.
fn complete_report(
    destination: &dyn Disk,
    report: VerificationReport,
    omissions: Omissions,
) -> Result<VerificationReport> {
    if let Some(defect) = report.defects.first() {
        let count = report.defect_count;
        let reason = format!("the copy has {count} defects and is unusable; the first is {defect}");
        return Err(StorageError::Refused { path: destination.resolve_path(""), reason });
    }
    let (data_loss, omitted_records) = (Some(DataLoss::Restored), omissions.descriptions);
    Ok(VerificationReport { data_loss, omitted_records, ..report })
}

fn create_marker(source: &dyn Disk, destination: &dyn Disk, spec: &ChainSpec) -> Result<()> {
    // The format is read again, because the node may have raised it during the copy.
    let format_version = read_format_version(source, spec.chain_id)?
        .max(get_format_version(spec.genesis.protocol_version));
    destination.open_file(&format_marker_name(format_version, spec.chain_id), OpenMode::Create)?;
    destination.sync_directory("")
}

/// Fails if a backup of `source` has `gap_height`, a block without which no chain can restart from it.
fn check_replay_gap(source: &dyn Disk, gap_height: Option<Height>) -> Result<()> {
    let Some(height) = gap_height else { return Ok(()) };
    let reason = format!(
        "it lacks block {height} and has no snapshot from that height on, so no state could be \
         rebuilt from a backup; repeat the command once the running node has fetched that block or \
         written a snapshot. An earlier backup is unchanged"
    );
    Err(StorageError::Refused { path: source.resolve_path(""), reason })
}

/// Like [`copy_directory`], but writes nothing unless the state can be rebuilt from the copy.
pub fn create_backup(
    source: &dyn Disk,
    destination: Arc<dyn Disk>,
    spec: &ChainSpec,
    node: Option<NodeIndex>,
    is_proof_valid: ProofCheck,
    report_progress: CopyProgress,
) -> Result<VerificationReport> {
    let (owner, capture) = capture_source(source, spec, node)?;
    let snapshot_heights =
        Vec::from_iter(capture.files.keys().filter_map(|path| snapshot::parse_height(path)));
    // Pruning during the copy stays below the newest of these snapshots.
    let gap_height = capture.history.as_ref().and_then(|it| it.find_replay_gap(&snapshot_heights));
    check_replay_gap(source, gap_height)?;
    write_copy(source, destination, spec, (owner, capture), is_proof_valid, report_progress)
}

/// Copies the data directory `source` of `node` (`None` for an observer) to the empty or absent
/// `destination`, and verifies the copy as [`verify_directory`] does. `source` may be in use.
/// A backup is passed as [`update_disk::view_committed_update`] shows it.
///
/// The copy has the `data_loss` flag. It gets its marker file last, so no node starts on an
/// interrupted or defective one.
pub fn copy_directory(
    source: &dyn Disk,
    destination: Arc<dyn Disk>,
    spec: &ChainSpec,
    node: Option<NodeIndex>,
    is_proof_valid: ProofCheck,
    report_progress: CopyProgress,
) -> Result<VerificationReport> {
    let captured = capture_source(source, spec, node)?;
    write_copy(source, destination, spec, captured, is_proof_valid, report_progress)
}

fn write_copy(
    source: &dyn Disk,
    destination: Arc<dyn Disk>,
    spec: &ChainSpec,
    (owner, capture): (NodeIndex, Capture),
    is_proof_valid: ProofCheck,
    report_progress: CopyProgress,
) -> Result<VerificationReport> {
    destination.create_directory("")?;
    let copy = DataDirectory::acquire_lock(destination.clone(), spec)?;
    if let Some(name) = destination.list_directory("")?.iter().find(|name| *name != "lost+found") {
        let reason = format!("it contains {name:?}, and a copy never overwrites anything");
        return Err(StorageError::Refused { path: destination.resolve_path(""), reason });
    }
    let earlier = EarlierBackup::default();
    let (omissions, _) =
        copy_contents(source, &*destination, owner, capture, &earlier, report_progress)?;
    let report = verify_directory(&copy, is_proof_valid, report_progress)?;
    let report = complete_report(&*destination, report, omissions)?;
    create_marker(source, &*destination, spec).map(|()| report)
}
