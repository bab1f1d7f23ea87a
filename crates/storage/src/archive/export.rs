//! Appends the new blocks of a data directory to an archive, without a lock or any help from the node.
//!
//! A file is complete and durable before it gets its name, and the index lists it after that. So an
//! interrupted export leaves at most unlisted files, which the next one overwrites.

use std::sync::Arc;

use serde::Serialize;
use slotfin_types::{Block, CertifiedCheckpoint, ChainSpec, Epoch, Hash, Height, ValidatorSets};

use super::{
    Archive, ArchiveIndex,
    format::{self, FileEntry, INDEX_PATH, TableRow},
};
use crate::{
    ChainReader, Disk, DiskFile, EpochStore, HistoryError, OpenMode, Result, StorageError,
    backup::{COPY_CHUNK_BYTES, copy_file},
    disk::{format_partial_path, open_if_present, rename_partial_file, replace_file},
    record,
};

/// A file ends with the first proof from this many blocks on.
const FILE_BLOCK_COUNT: usize = 1_000;

/// The inputs of [`export_archive`].
pub struct ExportSetup<'a> {
    /// A data directory, which may be in use, or a backup.
    pub source: Arc<dyn Disk>,
    /// The archive, or an empty or absent directory.
    pub destination: Arc<dyn Disk>,
    /// The trusted sets. The export extends them by the handovers of `source`.
    pub sets: ValidatorSets,
    /// The chain's `genesis.json` and its opening balances.
    pub genesis_files: [&'a dyn DiskFile; 2],
    /// The first height of a new archive; by default 1.
    pub first_height: Option<Height>,
    /// Turns a stored proof into one that verifiers accept, if there is one. Fails if it is invalid.
    pub select_proof:
        &'a dyn Fn(CertifiedCheckpoint) -> Result<Option<CertifiedCheckpoint>, String>,
}

/// The result of [`export_archive`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct ExportReport {
    /// The lowest block of the archive.
    pub first_height: Height,
    /// Its highest block.
    pub height: Height,
    /// The root of that block.
    pub root: Hash,
    /// The number of blocks that this export added.
    pub block_count: u64,
    /// The number of payments in them.
    pub payment_count: u64,
}

/// A file that the index does not list yet.
struct OpenFile {
    file: Box<dyn DiskFile>,
    rows: Vec<TableRow>,
    synced_length: u64,
    /// The number of payments in all of `rows`, and in those up to the last proof.
    payment_count: u64,
    proved_payment_count: u64,
}

struct Exporter<'a> {
    setup: ExportSetup<'a>,
    reader: ChainReader,
    index: ArchiveIndex,
    report: ExportReport,
}

/// Adds the finalized blocks above the archive's, up to the last one with a finality proof. At a
/// block that is missing or damaged it fails, and keeps those below. `report_progress` gets each height.
pub fn export_archive(
    setup: ExportSetup,
    report_progress: &mut dyn FnMut(Height),
) -> Result<ExportReport> {
    let spec = setup.sets.get_for_height(Height(0));
    let reader = ChainReader::open_unlocked(setup.source.clone(), &spec)?;
    // A node saves a handover before it commits the terminal block.
    EpochStore::from_disk(setup.source.clone()).load_handovers(&setup.sets)?;
    setup.destination.create_directory("")?;
    let _lock = setup.destination.acquire_lock().map_err(|error| match error {
        StorageError::InUse(_) => {
            refuse_directory(&setup, "another process is writing to it".into())
        }
        error => error,
    })?;
    let index = read_or_create_index(&setup, &spec)?;
    let mut exporter = Exporter { setup, reader, index, report: ExportReport::default() };
    exporter.check_start()?;
    exporter.write_initial_files()?;
    let earlier_archive = Archive::open(Box::new(exporter.setup.destination.clone()), None)?;
    while exporter.append_file(report_progress)? {}
    // Damage is reported last, because the node may prune the new blocks before it is repaired.
    if let Some(height) = earlier_archive.list_last_heights().next() {
        earlier_archive.open_file(height)?;
    }
    let ArchiveIndex { first_height, height, root, .. } = exporter.index;
    Ok(ExportReport { first_height, height, root, ..exporter.report })
}

fn refuse_directory(setup: &ExportSetup, reason: String) -> StorageError {
    StorageError::Refused { path: setup.destination.resolve_path(""), reason }
}

fn read_or_create_index(setup: &ExportSetup, spec: &ChainSpec) -> Result<ArchiveIndex> {
    let new_index =
        ArchiveIndex::new(spec.chain_id, setup.first_height.unwrap_or_default().max(Height(1)));
    if open_if_present(&*setup.destination, INDEX_PATH)?.is_none() {
        let names = setup.destination.list_directory("")?;
        let ignored_names = ["lost+found".into(), format_partial_path(INDEX_PATH)];
        return match names.iter().find(|name| !ignored_names.contains(name)) {
            Some(name) => {
                Err(refuse_directory(setup, format!("it contains {name:?} but no {INDEX_PATH}")))
            }
            None => Ok(new_index),
        };
    }
    let archive = Archive::open(Box::new(setup.destination.clone()), Some(spec.chain_id))?;
    let index = archive.get_index();
    if index.files.is_empty() && setup.first_height.is_some() {
        return Ok(new_index);
    }
    if setup.first_height.is_some() && new_index.first_height != index.first_height {
        let (found, expected) = (index.first_height, new_index.first_height);
        let reason = format!("its first height is {found}, but --from-height is {expected}");
        return Err(refuse_directory(setup, reason));
    }
    Ok(index.clone())
}

impl Exporter<'_> {
    /// Fails unless the node can continue the archive.
    fn check_start(&self) -> Result<()> {
        let (height, root, tip) = (self.index.height, self.index.root, self.reader.get_tip());
        let reason = if self.index.files.is_empty() {
            return self.check_stored(height + 1);
        } else if height > tip.height {
            format!(
                "it ends at height {height}, above the node's finalized height {}; the node is \
                 behind, or the chain was restarted from backups",
                tip.height
            )
        } else if self.check_stored(height + 1).and_then(|()| self.reader.derive_root(height))?
            != root
        {
            format!(
                "its last block {root} at height {height} is not in the node's chain, as after a \
                 restart from backups; export to a new directory"
            )
        } else {
            return Ok(());
        };
        Err(refuse_directory(&self.setup, reason))
    }

    /// Fails if the node has finalized the block at `height`, but lacks it.
    fn check_stored(&self, height: Height) -> Result<()> {
        let cause = match self.reader.check_stored(height) {
            Ok(()) | Err(HistoryError::NotFinalized) => return Ok(()),
            Err(HistoryError::Missing) => "has not yet fetched it".into(),
            Err(HistoryError::Pruned) => format!(
                "has pruned the blocks below height {}",
                self.reader.get_first_retained_height()
            ),
        };
        let reason = format!(
            "the archive needs block {height}, but the node {cause}; export from another node or \
             a backup, or if none has that block, start another archive with --from-height"
        );
        Err(StorageError::Refused { path: self.setup.source.resolve_path(""), reason })
    }

    /// The index comes first, because it marks the directory as an archive.
    fn write_initial_files(&self) -> Result<()> {
        let disk = &*self.setup.destination;
        if !self.index.files.is_empty() {
            return Ok(());
        }
        self.save_index()?;
        for (file, path) in
            self.setup.genesis_files.into_iter().zip([format::GENESIS_PATH, format::ACCOUNTS_PATH])
        {
            copy_file(file, file.get_length()?, &[], disk, &format_partial_path(path))?;
            rename_partial_file(disk, path)?;
        }
        disk.create_directory(format::BLOCKS_DIRECTORY)
    }

    fn save_index(&self) -> Result<()> {
        let text =
            serde_json::to_string(&self.index).expect("an index has only string keys") + "\n";
        self.check_list_length(INDEX_PATH, text.len())?;
        replace_file(&*self.setup.destination, INDEX_PATH, text.as_bytes())
    }

    /// Refuses to write what no reader would accept.
    fn check_list_length(&self, subject: &str, length: usize) -> Result<()> {
        format::check_list_length(subject, length).map_err(|defect| {
            refuse_directory(
                &self.setup,
                format!("{defect}; start another archive with --from-height"),
            )
        })
    }

    /// The verified block at `height`, with a proof of its own if there is one.
    fn read_block(&self, height: Height) -> Result<(Block, Option<CertifiedCheckpoint>)> {
        self.check_stored(height)?;
        let (block, stored_proof) = self.reader.read_block_with_proof(height)?;
        let create_error = |defect: String| {
            let description = format!("block {height} {defect}");
            StorageError::from_corruption(self.setup.source.resolve_path(""), description)
        };
        if !block.has_committed_body() {
            return Err(create_error("has a body that does not match payments_root".into()));
        }
        // A terminal block always gets the proof of its own epoch.
        let proof = match block.change {
            Some(_) if !self.setup.sets.is_terminal_height(height) => {
                return Err(create_error("ends an epoch, but epochs/ lacks its handover".into()));
            }
            Some(_) => self.setup.sets.get_for_height(height + 1).get_terminal_finality(),
            None => stored_proof,
        };
        let (root, epoch) =
            (block.header.compute_root(), self.setup.sets.get_for_height(height).epoch);
        let proof = proof
            .filter(|it| it.checkpoint.root == root && it.checkpoint.round.to_epoch() == epoch);
        Ok((block, proof.map_or(Ok(None), self.setup.select_proof).map_err(create_error)?))
    }

    /// Returns whether the file became full, so that more blocks may follow.
    fn append_file(&mut self, report_progress: &mut dyn FnMut(Height)) -> Result<bool> {
        let (first_height, tip_height) = (self.index.height + 1, self.reader.get_tip().height);
        if first_height > tip_height {
            return Ok(false);
        }
        let path = format::format_blocks_path(first_height);
        let file =
            self.setup.destination.open_file(&format_partial_path(&path), OpenMode::Create)?;
        let mut file = OpenFile {
            file,
            rows: Vec::new(),
            synced_length: 0,
            payment_count: 0,
            proved_payment_count: 0,
        };
        let mut result = Ok(false);
        for height in (first_height.0..=tip_height.0).map(Height) {
            report_progress(height);
            let (block, proof) = match self.read_block(height) {
                Ok(stored) => stored,
                Err(error) => {
                    result = Err(error);
                    break;
                }
            };
            file.append_block(&block, proof.as_ref(), &self.index.chain_id)?;
            if proof.is_some() && file.rows.len() >= FILE_BLOCK_COUNT {
                result = Ok(true);
                break;
            }
        }
        self.commit_file(file, &path).and(result)
    }

    /// Lists the blocks of the file up to its last proof in the index.
    fn commit_file(&mut self, file: OpenFile, path: &str) -> Result<()> {
        let OpenFile { file, mut rows, proved_payment_count, .. } = file;
        let disk = &*self.setup.destination;
        while rows.pop_if(|row| row.get_proof_offsets().is_empty()).is_some() {}
        let Some(&TableRow { header, end_offset, .. }) = rows.last() else {
            return disk.remove_file(&format_partial_path(path));
        };
        let table = record::encode_value(&rows);
        self.check_list_length("the next table", table.len())?;
        file.write_at(end_offset, &table)?;
        file.set_length(end_offset + table.len() as u64)?;
        file.sync_data()?;
        let (sets, first_epoch) = (&self.setup.sets, Epoch(self.index.handover_count));
        let end_epoch = sets.get_for_height(header.height + 1).epoch;
        for handover in sets.list_handovers(first_epoch, end_epoch) {
            disk.create_directory(format::HANDOVERS_DIRECTORY)?;
            let path = format::format_handover_path(handover.change.change.epoch);
            replace_file(disk, &path, &record::encode_value(&handover))?;
        }
        rename_partial_file(disk, path)?;
        let index = &mut self.index;
        (index.height, index.root) = (header.height, header.compute_root());
        index.handover_count = end_epoch.0;
        let (last_height, last_slot) = (header.height, header.slot);
        index.files.push(FileEntry { last_height, last_slot, table_offset: end_offset });
        self.report.block_count += rows.len() as u64;
        self.report.payment_count += proved_payment_count;
        self.save_index()
    }
}

impl OpenFile {
    fn append_block(
        &mut self,
        block: &Block,
        proof: Option<&CertifiedCheckpoint>,
        chain_id: &Hash,
    ) -> Result<()> {
        let offset = self.rows.last().map_or(0, |row| row.end_offset);
        let (bytes, row) = format::encode_block(block, proof, chain_id, offset);
        self.file.write_at(offset, &bytes)?;
        self.rows.push(row);
        self.payment_count += block.payments.len() as u64;
        if proof.is_some() {
            self.proved_payment_count = self.payment_count;
        }
        // Bounds the dirty pages, for which an fsync of the node might have to wait.
        if row.end_offset - self.synced_length >= COPY_CHUNK_BYTES as u64 {
            self.file.sync_data()?;
            self.synced_length = row.end_offset;
        }
        Ok(())
    }
}
