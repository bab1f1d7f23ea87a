//! Guards a data directory: one process, one chain, one node, one format version.
//!
//! The version and the chain id are the *name* of an empty marker file. It is created atomically,
//! and no corruption of file contents can make a directory pass for another chain's or the reverse.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use parking_lot::Mutex;
use slotfin_types::{
    BlockHeader, ChainSpec, DataLoss, Hash, Height, NodeIdentity, NodeIndex, ProtocolVersion, Slot,
    ValidatorSets, Watermarks,
};

use crate::{
    ChainReader, ChainStore, Disk, DiskLock, OpenMode, Result, SnapshotStore, StorageError,
    WatermarkFile,
    account_keys::AccountKeys,
    backup::update_disk::{apply_update, discard_update},
    chain::{
        TIP_NAME, history::History, lock_file::read_lock, recovery::rebuild_commit_record,
        unverified_blocks::require_verification,
    },
    disk::open_if_present,
    double_buffer::read_newest_value,
    manifest::MANIFEST_NAME,
    node_record::{NODE_RECORD_NAME, NodeRecord},
    reserved_space::RESERVE_NAME,
    watermarks::{StoredWatermarks, WATERMARKS_NAME},
};

/// The highest data format that this release reads. It reads all lower ones.
const MAX_FORMAT_VERSION: u32 = get_format_version(ProtocolVersion::LATEST);
/// The lowest data format whose releases can read all that loading the chain writes.
const LOADING_FORMAT_VERSION: u32 = 3;
/// The entries that show that a directory holds a chain's data.
const DATA_NAMES: [&str; 5] = ["blocks", "intake", "snapshots", "tip.0", "watermarks.0"];
/// The recorded owner of an observer's directory.
const OBSERVER: NodeIndex = NodeIndex(u32::MAX);

/// A locked data directory of one chain. The lock lasts until all clones, and all stores opened
/// from them, are dropped.
#[derive(Clone)]
pub struct DataDirectory {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) chain_id: Hash,
    pub(crate) genesis_header: BlockHeader,
    genesis_node_count: usize,
    genesis_version: ProtocolVersion,
    pub(crate) genesis_account_count: u32,
    pub(crate) account_keys: Arc<AccountKeys>,
    record: Arc<Mutex<NodeRecord>>,
    /// See [`DataDirectory::bind_to_identities`]. While it is set, only this process has the flag.
    unrecorded_identities: Arc<Mutex<Option<Vec<NodeIdentity>>>>,
    /// Until it is set, changes of `record` stay in memory.
    is_initialized: Arc<AtomicBool>,
    /// The round of the lock that this process has last fsynced, for [`WatermarkFile`].
    pub(crate) saved_lock_round: Arc<AtomicU64>,
    /// The height of [`DataDirectory::set_pruning_limit`].
    pub(crate) pruning_limit: Arc<AtomicU64>,
    _lock: Arc<DiskLock>,
}

/// The data format of a chain with `version`. It rises when an older release would ignore or misread
/// a file, and only with the protocol version, so that a release can be rolled back until then.
pub(crate) const fn get_format_version(version: ProtocolVersion) -> u32 {
    if version.0 < ProtocolVersion::TRANSACTIONS.0 { 4 } else { 5 }
}

pub(crate) fn format_marker_name(format_version: u32, chain_id: Hash) -> String {
    format!("format-{format_version}-chain-{chain_id}")
}

/// Durably raises the format of `disk` to that of `version`, which locks out the releases without
/// that version. It precedes the first write of anything that activates or has `version`.
pub(crate) fn raise_format(
    disk: &dyn Disk,
    chain_id: Hash,
    version: ProtocolVersion,
) -> Result<()> {
    raise_markers(disk, chain_id, get_format_version(version))
}

fn raise_markers(disk: &dyn Disk, chain_id: Hash, format_version: u32) -> Result<()> {
    let is_lower = |(_, found): &(String, u32)| *found < format_version;
    while let Some((name, _)) = list_markers(disk, chain_id)?.into_iter().find(is_lower) {
        match disk.rename_file(&name, &format_marker_name(format_version, chain_id)) {
            // Another thread has renamed it.
            Err(error) if error.is_not_found() => {}
            result => result?,
        }
    }
    disk.sync_directory("")
}

fn parse_marker_name(name: &str) -> Option<(u32, Hash)> {
    let (version, chain_id) = name.strip_prefix("format-")?.split_once("-chain-")?;
    Some((version.parse().ok()?, chain_id.parse().ok()?))
}

/// The names and versions of the markers on `disk`. Fails if one has an unknown version or another
/// chain id.
fn list_markers(disk: &dyn Disk, expected: Hash) -> Result<Vec<(String, u32)>> {
    let (path, mut markers) = (disk.resolve_path(""), Vec::new());
    for name in disk.list_directory("")? {
        match parse_marker_name(&name) {
            Some((found, _)) if !(1..=MAX_FORMAT_VERSION).contains(&found) => {
                let expected = MAX_FORMAT_VERSION;
                return Err(StorageError::UnsupportedVersion { path, found, expected });
            }
            Some((_, found)) if found != expected => {
                return Err(StorageError::ChainMismatch { path, found, expected });
            }
            marker => markers.extend(marker.map(|(version, _)| (name, version))),
        }
    }
    Ok(markers)
}

/// The name of the marker with the highest version.
pub(crate) fn find_highest_marker(disk: &dyn Disk) -> Result<Option<String>> {
    let names = disk.list_directory("")?.into_iter();
    Ok(names.filter_map(|name| Some((parse_marker_name(&name)?, name))).max().map(|pair| pair.1))
}

/// Leaves only the marker with the highest version.
pub(crate) fn remove_lower_markers(disk: &dyn Disk) -> Result<()> {
    let (mut markers, highest) = (disk.list_directory("")?, find_highest_marker(disk)?);
    markers.retain(|name| parse_marker_name(name).is_some() && Some(name) != highest.as_ref());
    markers.iter().try_for_each(|name| disk.remove_file(name))
}

/// Whether `disk` has the marker of a data directory or a backup, of any chain and version.
pub fn has_marker(disk: &dyn Disk) -> Result<bool> {
    Ok(find_highest_marker(disk)?.is_some())
}

/// Whether `disk` has format 1, whose first release wrote no node record.
pub(crate) fn has_first_format(disk: &dyn Disk) -> Result<bool> {
    let marker = find_highest_marker(disk)?.and_then(|name| parse_marker_name(&name));
    Ok(marker.is_some_and(|(version, _)| version == 1))
}

/// The lowest version among the markers. Like [`list_markers`], but also fails without a marker.
pub(crate) fn read_format_version(disk: &dyn Disk, chain_id: Hash) -> Result<u32> {
    if let Some(version) = list_markers(disk, chain_id)?.iter().map(|marker| marker.1).min() {
        return Ok(version);
    }
    let description = "it is not a complete slotfin data directory: it has no marker file".into();
    Err(StorageError::from_corruption(disk.resolve_path(""), description))
}

/// The owner to record for `node`. Fails if another one is recorded, except that an observer may
/// become a node that was not in genesis, or any node once a change may have rotated its key.
pub(crate) fn check_owner(
    disk: &dyn Disk,
    genesis_node_count: usize,
    recorded: Option<NodeIndex>,
    node: Option<NodeIndex>,
) -> Result<NodeIndex> {
    let expected = node.unwrap_or(OBSERVER);
    let has_joined = recorded == Some(OBSERVER)
        && (expected.to_usize() >= genesis_node_count
            || !disk.list_directory(crate::epochs::EPOCHS_DIRECTORY)?.is_empty());
    let is_unknown = [recorded, node].contains(&Some(DataDirectory::UNKNOWN_OWNER));
    let Some(found) = recorded.filter(|found| *found != expected && !has_joined && !is_unknown)
    else {
        return Ok(expected);
    };
    let [found, expected] = [found, expected].map(|owner| match owner {
        OBSERVER => "an observer".into(),
        index => format!("node {index}"),
    });
    let reason = format!("it belongs to {found}, but key_file is that of {expected}");
    Err(StorageError::Refused { path: disk.resolve_path(""), reason })
}

impl DataDirectory {
    /// The owner of a restored copy whose node has no index yet. Any node may adopt that copy, which
    /// is safe because it has the `data_loss` flag.
    pub const UNKNOWN_OWNER: NodeIndex = NodeIndex(u32::MAX - 1);

    /// The node that owns the directory on `disk`; `None` for an observer or without a record.
    pub fn read_owner(disk: &dyn Disk) -> Result<Option<NodeIndex>> {
        Ok(NodeRecord::read_file(disk)?
            .and_then(|record| record.owner)
            .filter(|owner| *owner != OBSERVER))
    }

    /// Locks the directory, and initializes it if it holds no data. A directory that is in use,
    /// or of another chain or a newer format version, is refused and left unchanged. An older one
    /// gets the current version first. A detected loss of data durably sets the `data_loss` flag.
    pub fn open(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        let directory = Self::open_deferred(disk, spec)?;
        directory.initialize_files()?;
        Ok(directory)
    }

    /// Like [`DataDirectory::open`], but changes no file until [`DataDirectory::initialize_files`],
    /// so that the caller can first check the owner.
    pub fn open_deferred(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        disk.create_directory("")?;
        let directory = Self::acquire_lock(disk.clone(), spec)?;
        let is_data = |name: &String| DATA_NAMES.contains(&name.as_str());
        if list_markers(&*disk, spec.chain_id)?.is_empty()
            && let Some(name) = disk.list_directory("")?.into_iter().find(is_data)
        {
            let description = format!(
                "it contains {name:?} but no marker file, so its chain is unknown; empty the \
                 directory or, if the data is of this chain, create an empty file {}",
                format_marker_name(
                    get_format_version(spec.genesis.protocol_version),
                    spec.chain_id
                )
            );
            return Err(StorageError::from_corruption(disk.resolve_path(""), description));
        }
        apply_update(&*disk)?;
        *directory.record.lock() = NodeRecord::inspect_disk(&*disk)?;
        Ok(directory)
    }

    /// Writes the current marker, the node record and a lost commit record,
    /// and removes the reserved space and the manifest of a copy.
    pub fn initialize_files(&self) -> Result<()> {
        self.write_initial_files(get_format_version(self.genesis_version))
    }

    /// Locks out the releases of earlier data formats. After [`DataDirectory::prepare_files`], it must
    /// precede the first new block, snapshot, intake record, key table or open slot.
    pub fn raise_format(&self) -> Result<()> {
        raise_format(&*self.disk, self.chain_id, self.genesis_version)
    }

    /// Like [`DataDirectory::initialize_files`], but leaves data format 3, so that its release can
    /// still open the directory if the chain then fails to load.
    pub fn prepare_files(&self) -> Result<()> {
        self.write_initial_files(LOADING_FORMAT_VERSION)
    }

    fn write_initial_files(&self, format_version: u32) -> Result<()> {
        let disk = &*self.disk;
        let markers = list_markers(disk, self.chain_id)?;
        disk.remove_file(RESERVE_NAME)?;
        discard_update(disk)?;
        if markers.is_empty() {
            let name = format_marker_name(get_format_version(self.genesis_version), self.chain_id);
            disk.open_file(&name, OpenMode::Create)?;
        }
        // Above format 1, an absent record is a loss.
        if self.get_data_loss().is_none() && open_if_present(disk, NODE_RECORD_NAME)?.is_none() {
            NodeRecord::default().write_file(disk)?;
        }
        raise_markers(disk, self.chain_id, format_version)?;
        if self.get_data_loss().is_some() {
            require_verification(disk)?;
        }
        self.record.lock().adopt_files(disk)?;
        rebuild_commit_record(disk)?;
        self.is_initialized.store(true, Ordering::SeqCst);
        disk.remove_file(MANIFEST_NAME)
    }

    /// Like [`DataDirectory::open_deferred`], but refuses an uninitialized directory.
    pub fn open_existing(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        let directory = Self::acquire_lock(disk.clone(), spec)?;
        read_format_version(&*disk, spec.chain_id)?;
        apply_update(&*disk)?;
        *directory.record.lock() = NodeRecord::inspect_disk(&*disk)?;
        Ok(directory)
    }

    pub(crate) fn acquire_lock(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        Ok(Self::from_lock(disk.clone(), spec, disk.acquire_lock()?))
    }

    pub(crate) fn from_lock(disk: Arc<dyn Disk>, spec: &ChainSpec, lock: DiskLock) -> Self {
        Self {
            _lock: Arc::new(lock),
            disk,
            chain_id: spec.chain_id,
            genesis_header: spec.genesis_header,
            genesis_node_count: spec.genesis.nodes.len(),
            genesis_version: spec.genesis.protocol_version,
            genesis_account_count: spec.genesis.account_count as u32,
            account_keys: Arc::default(),
            record: Arc::default(),
            unrecorded_identities: Arc::default(),
            is_initialized: Arc::default(),
            saved_lock_round: Arc::default(),
            pruning_limit: Arc::new(u64::MAX.into()),
        }
    }

    /// Fails if a release that supports no version above `max_version` would refuse the directory.
    pub fn check_format(&self, max_version: ProtocolVersion) -> Result<()> {
        let found = read_format_version(&*self.disk, self.chain_id)?;
        let (path, expected) = (self.disk.resolve_path(""), get_format_version(max_version));
        (found <= expected).then_some(()).ok_or(StorageError::UnsupportedVersion {
            path,
            found,
            expected,
        })
    }

    /// This directory, with its lock, as another view of its files shows it.
    pub(crate) fn with_disk(&self, disk: Arc<dyn Disk>) -> Self {
        Self { disk, ..self.clone() }
    }

    /// Fails if the directory belongs to another node than `node`, which is `None` for an observer.
    /// Returns whether it has an owner at all.
    pub fn check_node(&self, node: Option<NodeIndex>) -> Result<bool> {
        let recorded = self.record.lock().owner;
        check_owner(&*self.disk, self.genesis_node_count, recorded, node)?;
        Ok(recorded.is_some())
    }

    /// Like [`DataDirectory::check_node`], and durably records `node` as the owner. A process with
    /// keys first calls [`DataDirectory::bind_to_identities`].
    pub fn bind_to_node(&self, node: Option<NodeIndex>) -> Result<()> {
        self.check_node(node)?;
        self.update_record(|record| record.owner = Some(node.unwrap_or(OBSERVER)))
    }

    /// Durably records that a process without keys uses the directory, so that it is intact for no
    /// keys. Fails if it belongs to a member.
    pub fn bind_to_follower(&self) -> Result<()> {
        self.check_node(None)?;
        self.update_record(|record| (record.owner, record.identities) = (Some(OBSERVER), vec![]))
    }

    /// Records the `identities` that this process holds. It sets the `data_loss` flag unless the
    /// directory proves that one of them wrote it last.
    ///
    /// Keys without an index in `sets` sign no vote. So a member's directory stays intact for that
    /// member until they get an index, the flag changes, or the target round is raised.
    pub fn bind_to_identities(
        &self,
        identities: Vec<NodeIdentity>,
        sets: &ValidatorSets,
    ) -> Result<()> {
        let mut unrecorded = self.unrecorded_identities.lock();
        let record = self.record.lock().clone();
        let is_own = identities.iter().any(|identity| record.identities.contains(identity))
            || self.has_last_vote_of(&identities, &record, sets)?;
        if is_own && unrecorded.is_none() {
            return self.update_record(|record| record.identities = identities);
        }
        if record.data_loss.is_none() && unrecorded.is_none() {
            tracing::warn!("data_dir was last used with other keys, or by a follower");
        }
        let indexes = sets.map_identities();
        let has_index = identities.iter().any(|identity| indexes.contains_key(identity));
        *unrecorded = Some(identities);
        drop(unrecorded);
        if has_index || self.get_member_owner().is_none() {
            self.record_identities()?;
        }
        Ok(())
    }

    /// Durably records the unrecorded identities, if there are any, and their flag.
    pub(crate) fn record_identities(&self) -> Result<()> {
        self.update_flag(|_| {})
    }

    /// Applies `update` to the flag of this process, and saves the result with its identities.
    fn update_flag(&self, update: impl FnOnce(&mut Option<DataLoss>)) -> Result<()> {
        let mut unrecorded = self.unrecorded_identities.lock();
        self.update_record(|record| {
            if let Some(identities) = unrecorded.clone() {
                record.identities = identities;
                record.data_loss.get_or_insert(DataLoss::Replaced);
            }
            update(&mut record.data_loss);
        })?;
        *unrecorded = None;
        Ok(())
    }

    /// The recorded owner, if that is a node with a known index.
    fn get_member_owner(&self) -> Option<NodeIndex> {
        self.record.lock().owner.filter(|owner| ![OBSERVER, Self::UNKNOWN_OWNER].contains(owner))
    }

    /// Whether one of `identities` was the owner in the epoch of the last vote, and no other node has
    /// used the directory since. That is the proof in a `record` of an earlier release, which has
    /// no identities, or lacks the next keys that a reload added.
    fn has_last_vote_of(
        &self,
        identities: &[NodeIdentity],
        record: &NodeRecord,
        sets: &ValidatorSets,
    ) -> Result<bool> {
        let StoredWatermarks(watermarks) =
            read_newest_value(&*self.disk, WATERMARKS_NAME)?.unwrap_or_default();
        let Some(voter) = (sets.get_for_round(watermarks.target_round))
            .and_then(|spec| identities.iter().find_map(|identity| spec.set.find_node(identity)))
        else {
            return Ok(false);
        };
        let indexes = sets.map_identities();
        let is_voter = |identity| indexes.get(identity) == Some(&voter);
        Ok(record.owner.is_none_or(|owner| owner == voter)
            && (record.identities.is_empty() || record.identities.iter().any(is_voter)))
    }

    /// Fails if the watermarks forbid every vote from the stored lock (R5).
    fn check_source_watermark(&self) -> Result<()> {
        let Some(StoredWatermarks(Watermarks { source_round, .. })) =
            read_newest_value(&*self.disk, WATERMARKS_NAME)?
        else {
            return Ok(());
        };
        let lock = read_lock(&*self.disk)?;
        let finality = read_newest_value::<History>(&*self.disk, TIP_NAME)?
            .and_then(|history| history.finality);
        let pieces = finality.iter().flat_map(|proof| &proof.certificate.pieces);
        let mut justified_rounds = (pieces.map(|piece| piece.vote.target.round))
            .chain(lock.map(|lock| lock.checkpoint.round))
            .chain([source_round.to_epoch().to_anchor_round()]);
        if justified_rounds.any(|round| round >= source_round) {
            return Ok(());
        }
        let reason = format!(
            "its watermarks have source round {source_round}, which is above its lock, so the node \
             could never vote on this chain; start a node with later data, or restore the backup \
             again and import no watermarks"
        );
        Err(StorageError::Refused { path: self.disk.resolve_path(""), reason })
    }

    /// Fails unless genesis or an intact snapshot, and the blocks above it, give the tip's state.
    fn check_state_sources(&self, reader: &ChainReader) -> Result<()> {
        let (snapshots, tip_height) = (SnapshotStore::open(self)?, reader.get_tip().height);
        let snapshot_height = snapshots
            .list_heights()?
            .into_iter()
            .find(|height| *height <= tip_height && snapshots.is_intact(*height));
        let mut heights = (snapshot_height.unwrap_or_default().0 + 1..=tip_height.0).map(Height);
        let Some(height) = heights.find(|height| reader.verify_body(*height).is_err()) else {
            return Ok(());
        };
        snapshots.take_read_failure().or_else(|| reader.take_read_failure()).map_or(Ok(()), Err)?;
        let reason = format!(
            "block {height} is missing or corrupt and no later snapshot is intact, so the state at \
             height {tip_height} cannot be rebuilt; start the node beside a peer that has that block \
             or state, or see \"A damaged last copy\" in docs/storage.md"
        );
        Err(StorageError::Refused { path: self.disk.resolve_path(""), reason })
    }

    /// The header of the finalized tip. It writes nothing.
    pub fn read_tip(&self) -> Result<BlockHeader> {
        let history = read_newest_value::<History>(&*self.disk, TIP_NAME)?;
        Ok(history.map_or(self.genesis_header, |history| history.tip))
    }

    /// Durably removes the recorded owner if it is a node that satisfies `predicate`.
    pub fn clear_owner_if(&self, predicate: impl FnOnce(NodeIndex) -> bool) -> Result<()> {
        if self.get_member_owner().is_some_and(predicate) {
            self.update_record(|record| record.owner = None)?;
        }
        Ok(())
    }

    /// The `data_loss` flag (L4). Opening the [`ChainStore`] can also set it.
    pub fn get_data_loss(&self) -> Option<DataLoss> {
        let unrecorded = self.unrecorded_identities.lock();
        self.record.lock().data_loss.or(unrecorded.as_ref().map(|_| DataLoss::Replaced))
    }

    /// Durably sets or clears the `data_loss` flag.
    pub fn set_data_loss(&self, data_loss: Option<DataLoss>) -> Result<()> {
        self.update_flag(|flag| *flag = data_loss)
    }

    /// Clears the `data_loss` flag on an operator's word that the chain continues from the block
    /// `root`, which must be the finalized tip. Returns that block's header.
    pub fn accept_checkpoint(&self, root: Hash) -> Result<BlockHeader> {
        if self.is_superseded()? {
            return Err(self.describe_supersession());
        }
        let tip = self.read_tip()?;
        let (tip_root, height) = (tip.compute_root(), tip.height);
        let reason = if tip_root != root {
            format!("its finalized block is {tip_root} at height {height}, not {root}")
        } else if tip == self.genesis_header && !self.disk.list_directory("blocks")?.is_empty() {
            "it has finalized blocks but no commit record; restore it or empty it".into()
        } else {
            self.check_source_watermark()?;
            self.prepare_files()?;
            self.check_state_sources(&ChainStore::open(self)?.0.get_reader())?;
            // Opening the chain discards a lock whose block is lost.
            self.check_source_watermark()?;
            self.raise_format()?;
            let mut watermark_file = WatermarkFile::open(self)?;
            // A new network has opened no slot. Any other directory keeps what it knows.
            if tip == self.genesis_header
                && watermark_file.get_watermarks() == Watermarks::default()
            {
                watermark_file.save(Watermarks::from_open_slot(Slot(0)))?;
            }
            return self.set_data_loss(None).map(|()| tip);
        };
        Err(StorageError::Refused { path: self.disk.resolve_path(""), reason })
    }

    /// Initializes the directory of `node` as intact, for a harness that has just created the chain.
    pub fn accept_genesis(disk: Arc<dyn Disk>, spec: &ChainSpec, node: NodeIndex) -> Result<()> {
        let directory = Self::open(disk, spec)?;
        directory.bind_to_node(Some(node))?;
        directory.accept_checkpoint(spec.genesis_header.compute_root()).map(drop)
    }

    fn update_record(&self, update: impl FnOnce(&mut NodeRecord)) -> Result<()> {
        let mut record = self.record.lock();
        let mut updated = record.clone();
        update(&mut updated);
        if updated != *record && self.is_initialized.load(Ordering::SeqCst) {
            if updated.data_loss.is_some() {
                require_verification(&*self.disk)?;
            }
            updated.write_file(&*self.disk)?;
        }
        *record = updated;
        Ok(())
    }
}
