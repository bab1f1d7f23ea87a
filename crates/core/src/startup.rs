//! The start-up sequence of a process, which the node and the simulator share.
//!
//! Each stage is a type, so no driver can skip or reorder one. A driver does its own checks between
//! [`LockedDirectory::open`] and [`LockedDirectory::initialize_files`], which is the first write.

use std::{ops::Deref, sync::Arc};

use anyhow::Context as _;
use slotfin_chain::{Chain, ChainError, ChainSetup, ChainView, OpenedChain, open_chain};
use slotfin_ledger::FinalizedState;
use slotfin_mempool::{Pool, PoolTime};
use slotfin_replica::{ProtocolConfig, ReplicaSetup};
use slotfin_storage::{DataDirectory, Disk, StorageError, ValueFile, WatermarkFile};
use slotfin_types::{ChainSpec, DataLoss, Round, Watermarks};

use crate::{
    AuditSink, BatchLog, EvidenceFile, EvidenceStore, FinalityConflict, Interceptor,
    ProposalVerifier, ReplicaCore, Signer, SigningKeys, Workers, cryptography::IdentityReportKeys,
};

/// Holds the last vote round that revealed a rollback, which thus sets the flag only once.
const DETECTED_ROUND_NAME: &str = "rollback";

/// The refusal of a directory whose last process was superseded.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct SupersededDirectory(StorageError);

/// Sets the `data_loss` flag if `audited_round`, the target of the node's last vote in its audit log, is
/// above the watermarks of `directory`. A vote is logged only after its watermarks are durable.
pub fn detect_rollback(
    directory: &DataDirectory,
    audited_round: Option<Round>,
) -> Result<(), StorageError> {
    let Some(round) = audited_round else { return Ok(()) };
    let watermarks = WatermarkFile::open(directory)?.get_watermarks();
    // The target of a confirm vote is saved with the vote before it, and its source only later.
    let source_round = if round.is_confirm() { round.to_vote_round() } else { Round(0) };
    if watermarks.covers(Watermarks { source_round, target_round: round, ..Watermarks::default() })
    {
        return Ok(());
    }
    let (mut file, detected_round) = ValueFile::open(directory, DETECTED_ROUND_NAME)?;
    if detected_round != Some(round) {
        tracing::warn!(%round, ?watermarks, "audit_log has a vote above the watermarks of data_dir");
        directory.set_data_loss(directory.get_data_loss().or(Some(DataLoss::Restored)))?;
        file.save_value(&round)?;
    }
    Ok(())
}

/// [`open_chain`], which saves the proofs of a [`FinalityConflict`], and raises the data format once
/// the chain has loaded.
pub fn restore_chain(
    setup: ChainSetup,
    load_genesis_state: impl FnOnce() -> Result<FinalizedState, String>,
) -> anyhow::Result<OpenedChain> {
    let (directory, opened) = (setup.directory.clone(), load_chain(setup, load_genesis_state)?);
    directory.raise_format()?;
    Ok(opened)
}

fn load_chain(
    setup: ChainSetup,
    load_genesis_state: impl FnOnce() -> Result<FinalizedState, String>,
) -> anyhow::Result<OpenedChain> {
    let directory = setup.directory.clone();
    match open_chain(setup, load_genesis_state) {
        Err(ref error @ ChainError::ConflictingFinality { ref proofs, .. }) => {
            Err(FinalityConflict::save_proofs(&directory, &error.to_string(), proofs).into())
        }
        result => result.context("cannot restore the chain"),
    }
}

/// A data directory that this process holds, and has not changed.
pub struct LockedDirectory(DataDirectory);

impl LockedDirectory {
    /// Fails with [`SupersededDirectory`] or [`FinalityConflict`] if an operator must decide first.
    pub fn open(disk: Arc<dyn Disk>, spec: &ChainSpec) -> anyhow::Result<Self> {
        let directory = DataDirectory::open_deferred(disk, spec).context("cannot open data_dir")?;
        if directory.is_superseded()? {
            return Err(SupersededDirectory(directory.describe_supersession()).into());
        }
        FinalityConflict::check_directory(&directory)?;
        Ok(Self(directory))
    }

    /// Prepares the files for loading the chain, and sets the `data_loss` flag as [`detect_rollback`] does.
    pub fn initialize_files(
        self,
        audited_round: Option<Round>,
    ) -> anyhow::Result<InitializedDirectory> {
        let directory = self.0;
        directory.prepare_files().context("cannot open data_dir")?;
        detect_rollback(&directory, audited_round)?;
        let (evidence, evidence_file) = EvidenceStore::open(&directory)?;
        Ok(InitializedDirectory { directory, evidence, evidence_file })
    }
}

impl Deref for LockedDirectory {
    type Target = DataDirectory;

    fn deref(&self) -> &DataDirectory {
        &self.0
    }
}

/// A data directory whose `data_loss` flag is up to date, before the slow steps.
pub struct InitializedDirectory {
    directory: DataDirectory,
    evidence: EvidenceStore,
    evidence_file: EvidenceFile,
}

/// What a driver supplies to [`InitializedDirectory::open_cores`].
pub struct CoreSetup {
    /// The chain's settings. Its node, sets and prover are also those of the replica.
    pub chain: ChainSetup,
    /// The `[protocol]` table.
    pub protocol: ProtocolConfig,
    /// A random number that is new for each start.
    pub boot_id: u64,
    /// The number of cores that the process may use.
    pub core_count: usize,
    /// The validators' keys.
    pub signing_keys: Arc<dyn SigningKeys>,
    /// The audit log.
    pub audit_sink: AuditSink,
    /// Checks the signatures of proposals.
    pub verify_proposal: ProposalVerifier,
    /// Only a test harness has one.
    pub interceptor: Option<Arc<dyn Interceptor>>,
}

/// The restored state machines of a process, and what runs their work.
pub struct OpenedCores {
    /// The replica, which starts in recovery.
    pub replica: ReplicaCore,
    /// The chain.
    pub chain: Chain,
    /// Reads the chain from other threads.
    pub view: ChainView,
    /// The payment pool, with the batches of its log.
    pub pool: Pool,
    /// Runs [`crate::Work`].
    pub workers: Workers,
}

impl InitializedDirectory {
    /// The saved evidence, which a driver can publish during the slow steps.
    pub fn evidence(&self) -> &EvidenceStore {
        &self.evidence
    }

    /// Loads the newest snapshot, or `load_genesis_state`, and replays the blocks and batches after it.
    /// Only then does it raise the data format.
    pub fn open_cores(
        self,
        setup: CoreSetup,
        load_genesis_state: impl FnOnce() -> Result<FinalizedState, String>,
        read_time: impl Fn() -> PoolTime,
    ) -> anyhow::Result<OpenedCores> {
        let Self { directory, evidence, evidence_file } = self;
        let (sets, node, prover) =
            (setup.chain.sets.clone(), setup.chain.node, setup.chain.prover.clone());
        let keys = setup.chain.batch_keys.clone();
        let report_keys = Arc::new(IdentityReportKeys { keys, sets: sets.clone(), node });
        let OpenedChain { chain, executor, view, mut pool, restored } =
            load_chain(setup.chain, load_genesis_state)?;
        // Opening the chain can raise the stored watermarks.
        let signer = Signer::open(&directory, setup.signing_keys, setup.audit_sink)?;
        let batch_log = BatchLog::open(read_time(), &directory, &mut pool)
            .context("cannot open the intake log")?;
        directory.raise_format()?;
        let replica_setup = ReplicaSetup {
            spec: sets.get_latest(),
            config: setup.protocol,
            node,
            boot_id: setup.boot_id,
            core_count: setup.core_count,
            watermarks: signer.get_watermarks(),
            restored,
            report_keys,
        };
        let (interceptor, now) = (setup.interceptor.as_deref(), read_time().clock_ms);
        let replica = ReplicaCore::new(replica_setup, &sets, evidence, interceptor, now);
        let workers = Workers {
            signer: signer.into(),
            verify_proposal: setup.verify_proposal,
            prover,
            chain: executor,
            batch_log: batch_log.into(),
            evidence: evidence_file.into(),
            directory,
        };
        Ok(OpenedCores { replica, chain, view, pool, workers })
    }
}

impl Deref for InitializedDirectory {
    type Target = DataDirectory;

    fn deref(&self) -> &DataDirectory {
        &self.directory
    }
}
