//! Reconciles the staged blocks with the commit record at start-up. The work depends on the number
//! of staged blocks, and on the length of the chain only if the commit record is lost.

use std::{collections::BTreeSet, sync::Arc};

use slotfin_types::{Block, BlockHeader, DataLoss, Hash, Height};

use super::block_file::{
    BLOCK_SUFFIX, BlockFile, STAGED_DIRECTORY, find_highest_file, format_finalized_path,
    format_staged_path, move_to_segment,
};
use super::{
    MissingRange, TIP_NAME,
    history::{History, read_file_header},
};
use crate::{
    DataDirectory, Disk, OpenMode, Result, StorageError,
    double_buffer::{DoubleBuffer, read_newest_value},
    error::tolerate_data_loss,
};

/// The header of an intact staged file, and its block if that was decoded.
pub(super) type StagedBlock = (BlockHeader, Option<Arc<Block>>);

/// How far the bodies of unfinalized blocks are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StagedBodies {
    /// Only their checksums, which need no account key.
    Verified,
    Decoded,
}

/// Completes interrupted finalizations, removes torn files and dead forks, and returns the staged
/// descendants of `tip`, parents first. Those that name unknown accounts are kept only as long as the
/// directory has no account source.
pub(super) fn recover_staged_blocks(
    directory: &DataDirectory,
    tip: &BlockHeader,
    bodies: StagedBodies,
) -> Result<Vec<StagedBlock>> {
    let disk = &*directory.disk;
    let mut headers = read_staged_headers(disk)?;
    headers.sort_by_key(|header| header.height);
    let (lower, upper) =
        headers.split_at(headers.partition_point(|header| header.height <= tip.height));
    for header in lower.iter().rev() {
        let root = header.compute_root();
        if find_finalized_root(disk, tip, header)? == Some(root)
            && load_block(directory, &root, StagedBodies::Decoded)?.is_some()
        {
            move_to_segment(disk, &root, header.height)?;
        } else {
            disk.remove_file(&format_staged_path(&root))?;
        }
    }
    let (mut blocks, mut linked_roots) = (Vec::new(), BTreeSet::from([tip.compute_root()]));
    for header in upper {
        let root = header.compute_root();
        if linked_roots.contains(&header.parent_root)
            && let Some(block) = load_block(directory, &root, bodies)?
            && (block.is_some()
                || bodies == StagedBodies::Verified
                || directory.account_keys.get_state_height().is_none())
        {
            linked_roots.insert(root);
            blocks.push((*header, block.map(Arc::new)));
        } else {
            disk.remove_file(&format_staged_path(&root))?;
        }
    }
    disk.sync_directory(STAGED_DIRECTORY)?;
    Ok(blocks)
}

/// Returns the finalized blocks between `tip` and the block `lock_root` to the staged ones, and sets
/// the `data_loss` flag if there is one. They exist only if the newest commit record is lost, and
/// without them the lock would be lost too.
pub(super) fn restage_lock_ancestors(
    directory: &DataDirectory,
    tip: &BlockHeader,
    lock_root: Hash,
) -> Result<()> {
    let (disk, tip_root) = (&*directory.disk, tip.compute_root());
    let mut unstaged_root = lock_root;
    while unstaged_root != tip_root
        && let Some(header) = read_file_header(disk, &format_staged_path(&unstaged_root))?
        && header.compute_root() == unstaged_root
    {
        unstaged_root = header.parent_root;
    }
    let (mut root, mut blocks) = (tip_root, Vec::new());
    while root != unstaged_root {
        let path = format_finalized_path(tip.height + blocks.len() as u64 + 1);
        match read_file_header(disk, &path)? {
            Some(header) if header.parent_root == root => root = header.compute_root(),
            _ => return Ok(()),
        }
        blocks.push((path, root));
    }
    // The highest first, so that the next start continues after an interruption.
    for (path, root) in blocks.iter().rev() {
        tracing::warn!(cause = ?DataLoss::Corrupt, %root, "the commit record of a block is lost");
        directory.set_data_loss(Some(DataLoss::Corrupt))?;
        disk.rename_file(path, &format_staged_path(root))?;
        disk.sync_directory(STAGED_DIRECTORY)?;
    }
    Ok(())
}

/// The headers of the staged files. Files without a valid one are removed.
fn read_staged_headers(disk: &dyn Disk) -> Result<Vec<BlockHeader>> {
    let mut headers = Vec::new();
    let names = disk.list_directory(STAGED_DIRECTORY)?;
    for name in names.iter().filter(|name| name.ends_with(BLOCK_SUFFIX)) {
        let path = format!("{STAGED_DIRECTORY}/{name}");
        let file = tolerate_data_loss(BlockFile::open(disk, &path, OpenMode::Read))?;
        match file.map(|file| file.summary.header) {
            Some(header) if format_staged_path(&header.compute_root()) == path => {
                headers.push(header)
            }
            _ => disk.remove_file(&path)?,
        }
    }
    Ok(headers)
}

/// The root of the finalized block at the height of `staged`, if the tip or its child names it.
fn find_finalized_root(
    disk: &dyn Disk,
    tip: &BlockHeader,
    staged: &BlockHeader,
) -> Result<Option<Hash>> {
    if staged.height == tip.height {
        return Ok(Some(tip.compute_root()));
    }
    let child = BlockFile::open_finalized(disk, staged.height + 1, OpenMode::Read);
    Ok(tolerate_data_loss(child)?.map(|child| child.summary.header.parent_root))
}

/// Reads a staged block and makes its file complete and durable, because the process may have
/// ended before the file's fsync. Returns `None` if it is torn, and `Some(None)` if it is not decoded or
/// names unknown accounts.
fn load_block(
    directory: &DataDirectory,
    root: &Hash,
    bodies: StagedBodies,
) -> Result<Option<Option<Block>>> {
    let file = BlockFile::open(&*directory.disk, &format_staged_path(root), OpenMode::Update);
    tolerate_data_loss(file.and_then(|file| {
        file.file.rewrite_and_sync()?;
        if bodies == StagedBodies::Verified {
            return file.verify_body().map(|()| None);
        }
        let is_incomplete = file.file.get_length()? < file.summary.get_proof_offset();
        match file.rebuild_index(directory) {
            Err(StorageError::UnknownAccounts(_)) => file.verify_body().map(|()| None),
            // A start must reach the pruning without free space.
            Err(error) if is_incomplete && error.is_storage_full() => {
                Err(StorageError::from_corruption(file.file.get_path(), error.to_string()))
            }
            result => result.map(Some),
        }
    }))
}

/// Replaces a lost commit record by one whose tip is the highest finalized block with its own proof.
/// Pruned heights count as missing until the node prunes again.
pub(crate) fn rebuild_commit_record(disk: &dyn Disk) -> Result<()> {
    if read_newest_value::<History>(disk, TIP_NAME)?.is_some() {
        return Ok(());
    }
    let heights = (1..=find_highest_file(disk)?.unwrap_or_default().0).rev().map(Height);
    let mut files = heights
        .map(|height| BlockFile::open_finalized(disk, height, OpenMode::Read))
        .filter(|file| !file.as_ref().is_err_and(StorageError::is_data_loss));
    let mut history = loop {
        let Some(file) = files.next().transpose()? else { return Ok(()) };
        let (tip, proof) = (file.summary.header, tolerate_data_loss(file.read_proof())?.flatten());
        if proof.as_ref().is_some_and(|proof| proof.checkpoint.root == tip.compute_root()) {
            break History { finality: proof, ..History::new(tip) };
        }
    };
    let mut child = history.tip;
    for header in files.map(|file| Ok(file?.summary.header)).chain([Ok(BlockHeader::default())]) {
        let header = header?;
        let (first, last) = (header.height + 1, child.height - 1);
        if first <= last {
            history.add_missing_range(MissingRange { first, last, last_root: child.parent_root });
        }
        child = header;
    }
    tracing::warn!(height = %history.tip.height, "rebuilt the lost commit record from the blocks");
    DoubleBuffer::open(disk, TIP_NAME)?.0.save_value(&history)
}
