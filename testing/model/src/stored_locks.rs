//! The saved lock as a watermark (R5), on the node's own [`Signer`], [`ChainStore`] and files.
//!
//! One node has all stake, so no peer remembers what its disk forgets. A process can stop within any
//! step, which leaves each written file old, new or torn, and one more file can be damaged before
//! each start. The lock's duplicate has no fsync, so any later stop can lose or tear it.
//! There is no clock. A state holds the files at the last start and the steps since then.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use slotfin_consensus::{BootId, DiskCondition, LeaseProtocol, SigningGuard, StoredState};
use slotfin_core::{Signer, SigningKeys};
use slotfin_replica::SignRequest;
use slotfin_storage::{
    CertifiedCheckpoint, ChainStore, DataDirectory, Disk, MemoryDisk, OpenMode, StorageError,
};
use slotfin_types::{
    Block, BlockHeader, BlsSignature, Certificate, ChainSpec, Checkpoint, Epoch, Height, NodeIndex,
    PartialCertificate, Proposal, Round, Signatures, SignedProposal, Slot, Verified, Vote,
    Watermarks,
};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_spec};

const WATERMARKS_PREFIX: &str = "watermarks.";
const LOCK_PREFIX: &str = "lock.";
const MIRROR_PREFIX: &str = "lock.mirror.";
const BLOCK_PREFIX: &str = "staged/";
/// The content of a torn or damaged file.
const CORRUPT_BYTES: [u8; 16] = [0xff; 16];

type Files = BTreeMap<String, Vec<u8>>;

/// A rule that is left out, or a wider fault model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredLockAblation {
    /// The lock is written to one double buffer.
    NoMirror,
    /// A start does not repair a lock that only one buffer holds.
    NoMirrorRepair,
    /// A lock whose block is lost is discarded without saving the source that it implies.
    DiscardWithoutSource,
    /// The source watermark is saved before its lock.
    SourceBeforeLock,
    /// Two files can be damaged before a start.
    TwoDamagedFiles,
}

/// The bounds of the model.
#[derive(Clone)]
pub struct StoredLockModel {
    spec: ChainSpec,
    /// An intact directory with `block` staged. Its copies keep the ids of its files.
    template: MemoryDisk,
    /// The block of every lock.
    block: Arc<Block>,
    last_slot: Slot,
    max_stop_count: u8,
    ablation: Option<StoredLockAblation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    OpenNextSlot,
    /// The vote of R1 or R2 from the lock, in the open slot.
    Release,
    /// The lock of the open slot.
    SaveLock,
    /// Only [`StoredLockAblation::SourceBeforeLock`] has this step.
    SaveSource,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Run(Step),
    /// Stops the process. The last step's writes to `lost_paths` are lost, and to `torn_paths` torn.
    Stop {
        lost_paths: Vec<String>,
        torn_paths: Vec<String>,
        /// The files whose writes without an fsync are not lost, with their new or torn content.
        unsynced_files: Files,
    },
    Damage(String),
    Start,
    /// A start that is killed after this many disk operations.
    InterruptStart(u64),
    AcceptCheckpoint,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    files: Arc<Files>,
    /// While a process runs: the files before its start, and its steps.
    process: Option<(Arc<Files>, Vec<Step>)>,
    files_before_step: Arc<Files>,
    /// The content that the process has written without an fsync, which `files` omits.
    unsynced_files: Files,
    /// The highest source and target of the votes whose release has returned.
    released: Watermarks,
    released_before_step: Watermarks,
    stop_count: u8,
    /// The files that were damaged since the last complete start.
    damaged_file_count: u8,
    /// Whether a start was interrupted, which happens once.
    has_interrupted_start: bool,
    /// Whether the watermarks or the block were ever damaged, which may stop the node.
    has_damaged_watermarks: bool,
    has_damaged_block: bool,
    /// Whether damage has hit one copy of a double buffer whose other was torn, which sets the flag.
    has_lost_buffer: bool,
    has_violation: bool,
}

struct ConstantKeys;

impl SigningKeys for ConstantKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        let signatures = Signatures::Raw(vec![BlsSignature::default()]);
        Verified::assume_verified(PartialCertificate {
            vote,
            signers: (0..1).collect(),
            signatures,
        })
    }

    fn sign_proposal(&self, _: Proposal) -> Option<Verified<SignedProposal>> {
        None
    }
}

/// A process that has completed L4 by itself.
struct Process {
    store: ChainStore,
    signer: Signer,
    leases: LeaseProtocol,
    lock: Checkpoint,
}

fn read_files(disk: &MemoryDisk) -> Arc<Files> {
    let read_file = |path: &str| {
        let file = disk.open_file(path, OpenMode::Read)?;
        file.read_at(0, file.get_length()? as usize)
    };
    let files = disk.list_paths().into_iter().map(|path| (path.clone(), read_file(&path)));
    Arc::new(files.map(|(path, bytes)| (path, bytes.expect("a listed file is readable"))).collect())
}

/// Gives the files of `disk` whose paths start with `prefix` their content in `files`.
fn write_files(disk: &MemoryDisk, files: &Files, prefix: &str) -> Result<(), StorageError> {
    let paths = disk.list_paths().into_iter().filter(|path| path.starts_with(prefix));
    for path in paths {
        match files.get(&path) {
            Some(bytes) => {
                let file = disk.open_file(&path, OpenMode::Create)?;
                file.write_at(0, bytes)?;
                file.sync_data()?;
            }
            None => disk.remove_file(&path)?,
        }
    }
    Ok(())
}

impl StoredLockModel {
    /// Slots 1 to `last_slot`, with up to `max_stop_count` stops.
    ///
    /// # Panics
    ///
    /// If a new directory cannot be created in memory.
    pub fn new(last_slot: u64, max_stop_count: u8, ablation: Option<StoredLockAblation>) -> Self {
        let (spec, template) = (build_spec(&[1]), MemoryDisk::default());
        let (genesis, disk) = (spec.genesis_header, Arc::new(template.clone()));
        let parent_root = genesis.compute_root();
        let header = BlockHeader { parent_root, height: Height(1), slot: Slot(1), ..genesis };
        let block = Arc::new(Block { header, ..Block::default() });
        DataDirectory::accept_genesis(disk.clone(), &spec, NodeIndex(0))
            .and_then(|()| ChainStore::open(&DataDirectory::open(disk, &spec)?))
            .and_then(|(mut store, _)| store.stage_block(&block))
            .expect("the disk has no fault");
        Self { spec, template, block, last_slot: Slot(last_slot), max_stop_count, ablation }
    }

    fn create_disk(&self, files: &Files) -> MemoryDisk {
        let disk = self.template.copy_deep();
        for path in files.keys() {
            disk.open_file(path, OpenMode::Create).expect("the disk has no fault");
        }
        write_files(&disk, files, "").expect("the disk has no fault");
        disk
    }

    /// Starts on `disk`, which has `files`. `None` if the `data_loss` flag keeps the node from signing.
    fn start_process(
        &self,
        disk: &MemoryDisk,
        files: &Files,
    ) -> Result<Option<Process>, StorageError> {
        let directory = DataDirectory::open(Arc::new(disk.clone()), &self.spec)?;
        let (store, stored) = ChainStore::open(&directory)?;
        match self.ablation {
            Some(StoredLockAblation::NoMirrorRepair) if stored.lock.is_some() => {
                write_files(disk, files, LOCK_PREFIX)?
            }
            Some(StoredLockAblation::DiscardWithoutSource) => {
                write_files(disk, files, WATERMARKS_PREFIX)?
            }
            _ => {}
        }
        let signer = Signer::open(&directory, Arc::new(ConstantKeys), Box::new(|_| Ok(())))?;
        let genesis = Checkpoint { round: Round(0), root: self.block.header.parent_root };
        let lock = stored.lock.map_or(genesis, |lock| lock.checkpoint);
        let stored = StoredState {
            epoch: Epoch(0),
            lock_round: lock.round,
            open_slot: signer.get_watermarks().open_slot.unwrap_or_default(),
            condition: (directory.get_data_loss())
                .map_or(DiskCondition::Intact, |_| DiskCondition::Flagged),
        };
        let mut leases = LeaseProtocol::new(NodeIndex(0), BootId(1), stored);
        let is_recovered = leases.complete_recovery(&self.spec.membership);
        Ok(is_recovered.then_some(Process { store, signer, leases, lock }))
    }

    /// Returns the vote that `step` releases; `None` if the rules forbid `step`.
    fn run_step(&self, process: &mut Process, step: Step) -> Option<Option<Vote>> {
        let Process { store, signer, leases, lock } = process;
        let (slot, root) = (leases.get_position().open_slot, self.block.header.compute_root());
        let round = slot.to_vote_round();
        match step {
            Step::OpenNextSlot => {
                signer.save_watermarks(Watermarks::from_open_slot(slot + 1)).ok()?;
                leases.open_slot(slot + 1);
            }
            Step::Release => {
                let target = Checkpoint { round: round.max(lock.round + 1), root };
                let vote = Vote { source: *lock, target };
                leases.create_challenge();
                leases.request_permit(&self.spec.membership, (&vote).into()).ok()?;
                signer.release_signatures(Watermarks::default(), &SignRequest::Vote(vote)).ok()?;
                return Some(Some(vote));
            }
            Step::SaveLock | Step::SaveSource if round <= lock.round => return None,
            Step::SaveLock => {
                *lock = Checkpoint { round, root };
                let certificate = Arc::new(Certificate { pieces: Vec::new() });
                let certified = CertifiedCheckpoint { checkpoint: *lock, certificate };
                store.save_lock(&certified, std::slice::from_ref(&self.block)).ok()?;
                leases.record_lock(round);
            }
            Step::SaveSource => {
                let source = Watermarks { source_round: round, ..Watermarks::default() };
                (!signer.has_saved(source)).then(|| signer.save_watermarks(source).ok())??;
            }
        }
        Some(None)
    }

    /// Whether the first vote of `process` conflicts with a released one, or is refused although
    /// only one copy of the lock was lost at a time.
    fn has_unsafe_or_blocked_vote(&self, state: &State, process: Option<Process>) -> bool {
        let vote = process.and_then(|mut process| {
            self.run_step(&mut process, Step::OpenNextSlot)?;
            self.run_step(&mut process, Step::Release)?
        });
        match vote {
            Some(vote) => SigningGuard::new(state.released).approve_vote(&vote).is_err(),
            None => {
                !(state.has_damaged_watermarks || state.has_damaged_block || state.has_lost_buffer)
            }
        }
    }

    fn list_stops(state: &State) -> Vec<Action> {
        let is_written =
            |path: &&String| state.files_before_step.get(*path) != state.files.get(*path);
        let mut outcomes = vec![(Vec::new(), Vec::new())];
        for path in state.files.keys().filter(is_written) {
            let add_path = |paths: &Vec<String>| [&paths[..], std::slice::from_ref(path)].concat();
            let list_outcomes = |(lost, torn): (Vec<_>, Vec<_>)| {
                [(add_path(&lost), torn.clone()), (lost.clone(), add_path(&torn)), (lost, torn)]
            };
            outcomes = outcomes.into_iter().flat_map(list_outcomes).collect();
        }
        let torn_files =
            state.unsynced_files.keys().map(|path| (path.clone(), CORRUPT_BYTES.to_vec()));
        let contents =
            BTreeSet::from([Files::new(), state.unsynced_files.clone(), torn_files.collect()]);
        let mut stops = Vec::new();
        for ((lost_paths, torn_paths), unsynced_files) in outcomes
            .into_iter()
            .flat_map(|outcome| contents.iter().map(move |files| (outcome.clone(), files.clone())))
        {
            // A save writes the duplicate only after its fsyncs have returned.
            let is_lock_saved =
                !lost_paths.iter().chain(&torn_paths).any(|path| path.starts_with(LOCK_PREFIX));
            if is_lock_saved || unsynced_files.is_empty() {
                stops.push(Action::Stop { lost_paths, torn_paths, unsynced_files });
            }
        }
        stops
    }

    fn list_stopped_actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Start);
        let max_damaged_count =
            1 + u8::from(self.ablation == Some(StoredLockAblation::TwoDamagedFiles));
        if state.damaged_file_count < max_damaged_count {
            let prefixes = [WATERMARKS_PREFIX, LOCK_PREFIX, BLOCK_PREFIX];
            let is_target = |path: &&String| {
                prefixes.iter().any(|prefix| path.starts_with(prefix))
                    && ![&[][..], &CORRUPT_BYTES].contains(&&state.files[*path][..])
            };
            actions.extend(state.files.keys().filter(is_target).cloned().map(Action::Damage));
        }
        // After damage to the watermarks, this command is an unmarked rollback.
        if state.has_damaged_block && !state.has_damaged_watermarks {
            actions.push(Action::AcceptCheckpoint);
        }
        // Only the discard of a lock has several writes whose order matters.
        if state.has_damaged_block && state.stop_count == 1 && !state.has_interrupted_start {
            let is_interrupted = |operation_count: &u64| {
                let disk = self.create_disk(&state.files);
                disk.fail_after(*operation_count);
                self.start_process(&disk, &state.files).is_err()
            };
            actions.extend((0..).take_while(is_interrupted).map(Action::InterruptStart));
        }
    }
}

impl Model for StoredLockModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let stopped = State { files: read_files(&self.template), ..State::default() };
        Vec::from_iter(self.next_state(&stopped, Action::Start))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_violation {
            return;
        }
        if state.process.is_none() {
            self.list_stopped_actions(state, actions);
        } else if state.stop_count < self.max_stop_count {
            actions.extend([Step::OpenNextSlot, Step::Release, Step::SaveLock].map(Action::Run));
            if self.ablation == Some(StoredLockAblation::SourceBeforeLock) {
                actions.push(Action::Run(Step::SaveSource));
            }
            actions.extend(Self::list_stops(state));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Run(step) => {
                let (start_files, steps) = state.process.as_mut()?;
                let disk = self.create_disk(start_files);
                let mut process = self.start_process(&disk, start_files).ok()??;
                for step in &*steps {
                    self.run_step(&mut process, *step)?;
                }
                let vote = self.run_step(&mut process, step)?;
                (process.leases.get_position().open_slot <= self.last_slot).then_some(())?;
                steps.push(step);
                let files = read_files(&disk.copy_durable_content());
                state.unsynced_files = Arc::unwrap_or_clone(read_files(&disk));
                state.unsynced_files.retain(|path, bytes| files.get(path) != Some(bytes));
                state.files_before_step = std::mem::replace(&mut state.files, files);
                state.released_before_step = state.released;
                match vote.map(|vote| SigningGuard::new(state.released).approve_vote(&vote)) {
                    Some(Ok(released)) => state.released = released,
                    Some(Err(_)) => state.has_violation = true,
                    None => {}
                }
            }
            Action::Stop { lost_paths, torn_paths, unsynced_files } => {
                if !(lost_paths.is_empty() && torn_paths.is_empty()) {
                    state.released = state.released_before_step;
                }
                let files = Arc::make_mut(&mut state.files);
                files.extend(unsynced_files);
                state.unsynced_files.clear();
                for path in lost_paths {
                    files.insert(path.clone(), previous.files_before_step.get(&path)?.clone());
                }
                files.extend(torn_paths.into_iter().map(|path| (path, CORRUPT_BYTES.to_vec())));
                if self.ablation == Some(StoredLockAblation::NoMirror) {
                    files.retain(|path, _| !path.starts_with(MIRROR_PREFIX));
                }
                (state.process, state.files_before_step) = (None, Arc::default());
                state.released_before_step = Watermarks::default();
                state.stop_count += 1;
            }
            Action::Damage(path) => {
                state.has_damaged_watermarks |= path.starts_with(WATERMARKS_PREFIX);
                state.has_damaged_block |= path.starts_with(BLOCK_PREFIX);
                state.has_lost_buffer |= previous.files.iter().any(|(other, bytes)| {
                    *bytes == CORRUPT_BYTES
                        && other.trim_end_matches(['0', '1']) == path.trim_end_matches(['0', '1'])
                });
                Arc::make_mut(&mut state.files).insert(path, CORRUPT_BYTES.to_vec());
                state.damaged_file_count += 1;
            }
            Action::Start => {
                let disk = self.create_disk(&previous.files);
                let process = self.start_process(&disk, &previous.files).ok()?;
                state.files = read_files(&disk);
                if process.is_some() {
                    state.process = Some((previous.files.clone(), Vec::new()));
                    state.files_before_step = state.files.clone();
                    (state.released_before_step, state.damaged_file_count) = (state.released, 0);
                }
                state.has_violation |= self.has_unsafe_or_blocked_vote(&state, process);
            }
            Action::InterruptStart(operation_count) => {
                let disk = self.create_disk(&previous.files);
                disk.fail_after(operation_count);
                self.start_process(&disk, &previous.files).err()?;
                (state.files, state.has_interrupted_start) = (read_files(&disk), true);
            }
            Action::AcceptCheckpoint => {
                let disk = self.create_disk(&previous.files);
                DataDirectory::open_existing(Arc::new(disk.clone()), &self.spec)
                    .and_then(|directory| {
                        directory.accept_checkpoint(self.block.header.parent_root)
                    })
                    .ok()?;
                state.files = read_files(&disk);
                // The command must refuse a directory from which the node could never vote.
                let process = self.start_process(&disk, &state.files).ok()?;
                let accepted = State { has_damaged_block: false, ..state.clone() };
                state.has_violation |= self.has_unsafe_or_blocked_vote(&accepted, process);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_violation),
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                state.stop_count == model.max_stop_count
                    && state.process.is_some()
                    && state.released.target_round.is_confirm()
            }),
        ]
    }
}
