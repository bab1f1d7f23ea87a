//! Publishes the replica's state, so that the API reads it without touching the replica's thread.

use std::sync::Arc;

use slotfin_aggregation::AggregationReport;
use slotfin_core::{EvidenceStore, ReplicaCore};
use slotfin_network::Network;
use slotfin_replica::{
    Equivocation, PeerReport, ReplicaStatus, SigningBlocker, SlotRecord, SyncState,
};
use slotfin_storage::{ChainStore, DataDirectory};
use slotfin_types::{Checkpoint, Round, Stake, UnixMs};
use tokio::sync::watch;

const REPORT_INTERVAL_MS: u64 = 200;

/// The replica's detailed state, renewed five times a second and with each finalized checkpoint.
#[derive(Clone, Debug, Default)]
pub struct ReplicaReports {
    /// The most recent slots.
    pub slots: Vec<SlotRecord>,
    /// The peers.
    pub peers: Vec<PeerReport>,
    /// The plans, jobs and counters of the aggregator.
    pub aggregation: AggregationReport,
    /// The evidence of equivocation, including what earlier runs of the node found.
    pub equivocations: Arc<Vec<Equivocation>>,
}

/// Read access to the replica's published state.
#[derive(Clone)]
pub struct ReplicaHandle {
    status: watch::Receiver<ReplicaStatus>,
    reports: watch::Receiver<Arc<ReplicaReports>>,
}

impl ReplicaHandle {
    /// The current status.
    pub fn get_status(&self) -> ReplicaStatus {
        *self.status.borrow()
    }

    /// A receiver that is notified of each change of the status.
    pub fn subscribe_status(&self) -> watch::Receiver<ReplicaStatus> {
        self.status.clone()
    }

    /// The latest reports.
    pub fn get_reports(&self) -> Arc<ReplicaReports> {
        self.reports.borrow().clone()
    }
}

pub(crate) struct Publisher {
    status: watch::Sender<ReplicaStatus>,
    reports: watch::Sender<Arc<ReplicaReports>>,
    last_report: UnixMs,
    network: Network,
}

impl Publisher {
    /// Publishes the checkpoints and the evidence on disk, which stand until the replica starts.
    pub fn open(
        directory: &DataDirectory,
        evidence: &EvidenceStore,
        network: Network,
    ) -> anyhow::Result<(Self, ReplicaHandle)> {
        let status = watch::Sender::new(read_stored_status(directory)?);
        network.set_finalized_height(status.borrow().finalized_header.height);
        let equivocations = evidence.get_equivocations();
        let reports =
            watch::Sender::new(Arc::new(ReplicaReports { equivocations, ..Default::default() }));
        let handle = ReplicaHandle { status: status.subscribe(), reports: reports.subscribe() };
        Ok((Self { status, reports, last_report: 0, network }, handle))
    }

    pub fn publish_state(&mut self, replica: &ReplicaCore, now: UnixMs) {
        let (previous, status) = (*self.status.borrow(), replica.get_status());
        if status.finalized != previous.finalized
            || now.abs_diff(self.last_report) >= REPORT_INTERVAL_MS
        {
            self.last_report = now;
            self.reports.send_replace(collect_reports(replica));
        }
        // A quorum has accepted this process, so it is no test of a restore.
        if previous.data_loss.is_some() && status.data_loss.is_none() {
            self.network.replace_restored_start_time(now);
        }
        if status != previous {
            self.status.send_replace(status);
        }
        if status.finalized != previous.finalized {
            self.network.set_finalized_height(status.finalized_header.height);
            log_finality(&status);
        }
    }
}

pub(crate) fn read_stored_status(directory: &DataDirectory) -> anyhow::Result<ReplicaStatus> {
    let (store, stored) = ChainStore::open_deferred(directory)?;
    let round = stored.finality.map_or(Round(0), |finality| finality.checkpoint.round);
    let finalized = Checkpoint { round, root: stored.finalized_header.compute_root() };
    let justified = stored.lock.map_or(finalized, |lock| lock.checkpoint.max(finalized));
    let lock_header = store.find_staged_header(&justified.root);
    Ok(ReplicaStatus {
        sync_state: SyncState::Recovering,
        signing_blocker: Some(SigningBlocker::Recovering),
        data_loss: directory.get_data_loss(),
        head: lock_header.unwrap_or(stored.finalized_header),
        justified,
        finalized,
        finalized_header: stored.finalized_header,
        live_stake: Stake(0),
        is_quorum_reachable: false,
        clock_offset_ms: 0,
        uplink: Default::default(),
    })
}

fn collect_reports(replica: &ReplicaCore) -> Arc<ReplicaReports> {
    Arc::new(ReplicaReports {
        slots: replica.get_slot_records(),
        peers: replica.get_peer_reports(),
        aggregation: replica.get_aggregation_report(),
        equivocations: replica.get_evidence(),
    })
}

pub(crate) fn log_finality(status: &ReplicaStatus) {
    tracing::info!(
        checkpoint_slot = status.finalized.round.to_slot().0,
        height = status.finalized_header.height.0,
        payments = status.finalized_header.payment_count,
        root = ?status.finalized.root,
        "finalized"
    );
}
