//! The read-only, offline check of a whole data directory.

use std::ops::RangeInclusive;

use serde::Serialize;
use slotfin_types::{Block, BlockHeader, DataLoss, Hash, Height, ProtocolVersion, Watermarks};
use ssz::Decode;

use crate::{
    CertifiedCheckpoint, DataDirectory, MissingRange, OpenMode, Result, SnapshotStore,
    StorageError,
    account_keys::table::{KEYS_DIRECTORY, KeyTable, TABLE_PATHS},
    chain::{
        LOCK_NAME, TIP_NAME,
        block_file::{self, BlockFile, STAGED_DIRECTORY},
        block_summary::ExpiryBits,
        history::{History, check_commit_record, subtract_ranges},
        linkage::{GAP_PARENTS_NAME, GapParents},
        lock_file::read_lock,
        pruned_headers,
    },
    data_directory::{get_format_version, has_marker, read_format_version},
    disk::{list_data_files, open_if_present},
    double_buffer,
    epochs::EPOCHS_DIRECTORY,
    intake::{INTAKE_DIRECTORY, SegmentName},
    manifest::{check_manifest, read_key_count},
    node_record::{NODE_RECORD_NAME, NodeRecord, TRACKED_NAMES},
    record,
    snapshot::SNAPSHOT_DIRECTORY,
    watermarks::{StoredWatermarks, WATERMARKS_NAME, apply_lock},
};

/// Further defects are only counted.
const MAX_LISTED_DEFECTS: usize = 100;

/// The result of [`verify_directory`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct VerificationReport {
    /// The height of the finalized tip.
    pub finalized_height: Height,
    /// The root of the finalized tip.
    pub finalized_root: Hash,
    /// The `data_loss` flag, stored or newly detected.
    pub data_loss: Option<DataLoss>,
    /// The height below which blocks were pruned.
    pub first_retained_height: Height,
    /// The gaps that the node knows about and fetches from peers. They are not defects.
    pub missing_ranges: Vec<MissingRange>,
    /// The number of intact finalized blocks.
    pub block_count: u64,
    /// The number of payments in them.
    pub payment_count: u64,
    /// The blocks of an earlier backup of which its update verified only the checksums and links. The
    /// other counts omit them.
    #[serde(skip_serializing_if = "is_zero")]
    pub kept_block_count: u64,
    /// The number of valid finality proofs.
    pub proof_count: u64,
    /// The heights of the intact snapshots.
    pub snapshot_heights: Vec<Height>,
    /// An absent block without which the state cannot be rebuilt, because no snapshot replaces it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replay_gap_height: Option<Height>,
    /// The number of readable payments in the intake log.
    pub intake_payment_count: u64,
    /// The signing watermarks.
    pub watermarks: Watermarks,
    /// The number of defects.
    pub defect_count: u64,
    /// The first 100 defects, each with its path.
    pub defects: Vec<String>,
    /// The torn or corrupt records of its source that a copy omits, each with its path.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub omitted_records: Vec<String>,
    /// The damaged blocks that an update found in the earlier backup. It copies those that the node has.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier_block_defects: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// Checks every checksum, the links and payment roots of the finalized blocks, their payment
/// indexes and, with `is_proof_valid`, their finality proofs. `report_progress` gets each height,
/// from the tip down.
pub fn verify_directory(
    directory: &DataDirectory,
    is_proof_valid: &dyn Fn(&CertifiedCheckpoint) -> bool,
    report_progress: &mut dyn FnMut(Height),
) -> Result<VerificationReport> {
    verify_new_files(directory, &[], is_proof_valid, report_progress)
}

/// Like [`verify_directory`], but of the blocks in each of `verified_ranges` it reads only the first and
/// the last, which link the range to the others.
pub(crate) fn verify_new_files(
    directory: &DataDirectory,
    verified_ranges: &[RangeInclusive<u64>],
    is_proof_valid: &dyn Fn(&CertifiedCheckpoint) -> bool,
    report_progress: &mut dyn FnMut(Height),
) -> Result<VerificationReport> {
    let mut verifier = Verifier {
        directory: directory.to_read_only(),
        is_proof_valid,
        report: Default::default(),
    };
    verifier.report.finalized_root = directory.genesis_header.compute_root();
    verifier.report.data_loss = directory.get_data_loss();
    let disk = &*directory.disk;
    // A copy is verified before it gets its marker.
    let format_version = match has_marker(disk)? {
        true => read_format_version(disk, directory.chain_id)?,
        false => get_format_version(ProtocolVersion::LATEST),
    };
    verifier.record_data_loss(check_manifest(disk, format_version))?;
    if let Some(file) = open_if_present(disk, NODE_RECORD_NAME)?
        && let Some(record) = verifier.record_data_loss(NodeRecord::decode_file(&*file))?
    {
        for path in record.list_emptied_paths(disk)? {
            verifier.add_defect_at(&path, "it has lost its content");
        }
    }
    let StoredWatermarks(watermarks) = verifier.verify_buffer(WATERMARKS_NAME)?.unwrap_or_default();
    verifier.verify_buffer::<CertifiedCheckpoint>(LOCK_NAME)?;
    let lock = read_lock(disk)?;
    let lock_round = lock.as_ref().map(|lock| lock.checkpoint.round).unwrap_or_default();
    verifier.report.watermarks = apply_lock(watermarks, lock_round);
    let history = verifier.verify_buffer(TIP_NAME)?;
    for name in double_buffer::list_buffer_names(disk)? {
        if !TRACKED_NAMES.contains(&name.as_str()) {
            verifier.verify_buffer::<Vec<u8>>(&name)?;
        }
    }
    let history = history.unwrap_or_else(|| History::new(directory.genesis_header));
    // These checks would only repeat a defect of the lock or the commit record.
    if verifier.report.defect_count == 0 {
        verifier.record_data_loss(check_commit_record(disk, Some(&history)))?;
        lock.iter().for_each(|lock| verifier.verify_lock_chain(lock, &history));
    }
    verifier.verify_key_tables()?;
    verifier.verify_history(&history, verified_ranges, report_progress)?;
    verifier.verify_staged_blocks()?;
    verifier.verify_snapshots()?;
    verifier.report.replay_gap_height = history.find_replay_gap(&verifier.report.snapshot_heights);
    verifier.verify_intake_log()?;
    verifier.verify_epoch_files()?;
    verifier.verify_headers()?;
    Ok(verifier.report)
}

struct Verifier<'a> {
    directory: DataDirectory,
    is_proof_valid: &'a dyn Fn(&CertifiedCheckpoint) -> bool,
    report: VerificationReport,
}

impl Verifier<'_> {
    fn add_defect(&mut self, defect: String) {
        self.report.defect_count += 1;
        if self.report.defects.len() < MAX_LISTED_DEFECTS {
            self.report.defects.push(defect);
        }
    }

    fn add_defect_at(&mut self, path: &str, defect: &str) {
        self.add_defect(format!("{}: {defect}", self.directory.disk.resolve_path(path).display()));
    }

    /// Records lost or unreadable data as a defect, and keeps every other error.
    fn record_data_loss<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(ref error @ StorageError::Io { ref path, ref cause, .. })
                if error.is_unreadable() =>
            {
                self.add_defect(format!("{}: {cause}", path.display()));
                Ok(None)
            }
            Err(StorageError::UnknownAccounts(path)) => {
                self.add_defect(format!(
                    "{}: account-keys/ lacks keys that it names",
                    path.display()
                ));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Both tables are written before any file needs them, so one with other keys is damaged.
    fn verify_key_tables(&mut self) -> Result<()> {
        let (mut intact_tables, key_count) = (Vec::new(), read_key_count(&*self.directory.disk)?);
        for path in TABLE_PATHS {
            let table = KeyTable::open(&*self.directory.disk, path)?;
            let result = table.as_ref().map_or(Ok(()), |table| table.verify_entries(key_count));
            intact_tables.extend(self.record_data_loss(result)?.map(|()| table));
        }
        if let [first, second] = &intact_tables[..]
            && let Some(index) =
                KeyTable::find_difference([first, second].map(Option::as_ref), key_count)?
        {
            let defect = format!("its two tables differ from index {index} on");
            self.add_defect_at(&format!("{KEYS_DIRECTORY}/"), &defect);
        } else if let [Some(table), _] = &intact_tables[..] {
            self.directory = self.directory.with_loaded_keys(table)?;
        }
        Ok(())
    }

    /// The newest intact value of the double buffer `name`.
    fn verify_buffer<T: Decode>(&mut self, name: &str) -> Result<Option<T>> {
        let mut copies = Vec::new();
        for index in 0..2 {
            match self.directory.disk.open_file(&format!("{name}.{index}"), OpenMode::Read) {
                Err(error) if error.is_not_found() => {}
                file => {
                    let copy = double_buffer::read_copy(&*file?);
                    copies.extend(self.record_data_loss(copy)?.flatten());
                }
            }
        }
        Ok(copies.into_iter().max_by_key(|(number, _)| *number).map(|(_, value)| value))
    }

    fn verify_history(
        &mut self,
        history: &History,
        verified_ranges: &[RangeInclusive<u64>],
        report_progress: &mut dyn FnMut(Height),
    ) -> Result<()> {
        self.report.finalized_height = history.tip.height;
        self.report.finalized_root = history.tip.compute_root();
        self.report.first_retained_height = history.first_retained_height;
        self.report.missing_ranges = history.missing_ranges.clone();
        if let Some(proof) = &history.finality {
            self.verify_proof(TIP_NAME, proof, &history.tip);
        }
        let mut known_roots: GapParents =
            double_buffer::read_newest_value(&*self.directory.disk, GAP_PARENTS_NAME)?
                .unwrap_or_default();
        known_roots.push((history.tip.height, history.tip.compute_root()));
        let skipped =
            Vec::from_iter(verified_ranges.iter().map(|range| range.start() + 1..=range.end() - 1));
        self.report.kept_block_count =
            skipped.iter().map(|range| range.clone().count() as u64).sum();
        for range in subtract_ranges(history.list_stored_ranges(), &skipped).into_iter().rev() {
            let mut expected_root = known_roots
                .iter()
                .rfind(|(height, _)| height.0 == *range.end())
                .map(|(_, root)| *root);
            for height in range.rev().map(Height) {
                report_progress(height);
                // After a crash, a finalized block may still have its staged name.
                let path = expected_root
                    .map(|root| block_file::format_staged_path(&root))
                    .filter(|path| {
                        !matches!(open_if_present(&*self.directory.disk, path), Ok(None))
                    })
                    .unwrap_or_else(|| block_file::format_finalized_path(height));
                let header = self.verify_block_file(&path)?;
                if let Some(header) = header
                    && (header.height != height
                        || expected_root.is_some_and(|root| root != header.compute_root())
                        || height == Height(1)
                            && header.parent_root != self.directory.genesis_header.compute_root())
                {
                    self.add_defect_at(&path, &format!("it is not the chain's block {height}"));
                    expected_root = None;
                } else {
                    expected_root = header.map(|header| header.parent_root);
                }
            }
        }
        Ok(())
    }

    /// Checks that the staged blocks lead from the tip to the block of `lock`.
    fn verify_lock_chain(&mut self, lock: &CertifiedCheckpoint, history: &History) {
        let finalized_round = history.finality.as_ref().map(|proof| proof.checkpoint.round);
        let mut root = lock.checkpoint.root;
        while Some(lock.checkpoint.round) > finalized_round && root != history.tip.compute_root() {
            let path = block_file::format_staged_path(&root);
            match BlockFile::open(&*self.directory.disk, &path, OpenMode::Read) {
                Ok(file) if file.summary.header.compute_root() == root => {
                    root = file.summary.header.parent_root;
                }
                Err(error) if error.is_not_found() => {
                    return self.add_defect_at(&path, "the lock needs this missing block");
                }
                Err(error) if !error.is_data_loss() => return self.add_defect(error.to_string()),
                // The check of all staged blocks reports it.
                _ => return,
            }
        }
    }

    /// Returns the header, if that is readable.
    fn verify_block_file(&mut self, path: &str) -> Result<Option<BlockHeader>> {
        let file = BlockFile::open(&*self.directory.disk, path, OpenMode::Read);
        let Some(file) = self.record_data_loss(file)? else { return Ok(None) };
        if let Some(block) = self.record_data_loss(file.read_block(&self.directory))? {
            self.verify_block(path, &file, &block)?;
        }
        if let Some(proof) = self.record_data_loss(file.read_proof())?.flatten() {
            self.verify_proof(path, &proof, &file.summary.header);
        }
        Ok(Some(file.summary.header))
    }

    fn verify_block(&mut self, path: &str, file: &BlockFile, block: &Block) -> Result<()> {
        if !block.has_committed_body() {
            self.add_defect_at(path, "the payments do not match payments_root");
            return Ok(());
        }
        self.report.block_count += 1;
        self.report.payment_count += block.payments.len() as u64;
        let expected = file.encode_index(block, &self.directory.chain_id);
        let offset = file.summary.get_index_offsets().start;
        let stored = self.record_data_loss(file.file.read_at(offset, expected.len()))?;
        if stored.is_some_and(|stored| stored != expected)
            || (file.summary.header, file.summary.expiry_bits)
                != (block.header, ExpiryBits::from_block(block))
        {
            self.add_defect_at(path, "the payment index does not match the payments");
        }
        Ok(())
    }

    fn verify_proof(&mut self, path: &str, proof: &CertifiedCheckpoint, header: &BlockHeader) {
        if proof.checkpoint.root == header.compute_root() && (self.is_proof_valid)(proof) {
            self.report.proof_count += 1;
        } else {
            self.add_defect_at(
                path,
                &format!("the proof does not finalize block {}", header.height),
            );
        }
    }

    fn verify_staged_blocks(&mut self) -> Result<()> {
        let finalized_counts = (self.report.block_count, self.report.payment_count);
        for name in list_data_files(&*self.directory.disk, STAGED_DIRECTORY)? {
            self.verify_block_file(&format!("{STAGED_DIRECTORY}/{name}"))?;
        }
        (self.report.block_count, self.report.payment_count) = finalized_counts;
        Ok(())
    }

    fn verify_snapshots(&mut self) -> Result<()> {
        let store = SnapshotStore::open_read_only(&self.directory);
        let (heights, first_height) = (store.list_heights()?, self.report.first_retained_height);
        if heights.first().copied().unwrap_or_default() + 1 < first_height {
            let defect = format!(
                "no snapshot replaces the pruned blocks below height {first_height}, so only peers have the state"
            );
            self.add_defect_at(SNAPSHOT_DIRECTORY, &defect);
        }
        for height in heights {
            let result =
                store.try_open_snapshot(height).and_then(|snapshot| snapshot.verify_chunks());
            if self.record_data_loss(result)?.is_some() {
                self.report.snapshot_heights.push(height);
            }
        }
        Ok(())
    }

    fn verify_epoch_files(&mut self) -> Result<()> {
        let disk = &self.directory.disk.clone();
        for name in list_data_files(&**disk, EPOCHS_DIRECTORY)? {
            let file = disk.open_file(&format!("{EPOCHS_DIRECTORY}/{name}"), OpenMode::Read)?;
            self.record_data_loss(record::read_value::<Vec<u8>>(&*file, 0))?;
        }
        Ok(())
    }

    fn verify_headers(&mut self) -> Result<()> {
        let disk = &*self.directory.disk.clone();
        for path in pruned_headers::list_segment_paths(disk)? {
            let result = pruned_headers::read_segment(&*disk.open_file(&path, OpenMode::Read)?);
            for error in self.record_data_loss(result)?.into_iter().flat_map(|(_, errors)| errors) {
                self.record_data_loss::<()>(Err(error))?;
            }
        }
        Ok(())
    }

    fn verify_intake_log(&mut self) -> Result<()> {
        let disk = &self.directory.disk.clone();
        for name in list_data_files(&**disk, INTAKE_DIRECTORY)? {
            let Some(segment) = SegmentName::parse(&name) else { continue };
            let file = disk.open_file(&format!("{INTAKE_DIRECTORY}/{name}"), OpenMode::Read)?;
            let count = &mut self.report.intake_payment_count;
            let (_, result) = segment.read_records(&self.directory, &*file, |payments, _| {
                *count += payments.len() as u64
            });
            self.record_data_loss(result)?;
        }
        Ok(())
    }
}
