//! What all request handlers share, with the readiness gate (R8), the staleness gate and
//! the wake-up of waiters.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt as _, stream};
use slotfin_replica::{ReplicaStatus, SyncState};
use slotfin_types::{
    BlockHeader, Payment, PaymentId,
    api::{ErrorCode, PaymentResponse, StatusResponse},
};
use tokio::{
    runtime::{self, Handle},
    sync::watch,
};

use crate::{
    ApiConfig, ApiError, ApiResult, Backend,
    block_cache::BlockCache,
    blocking::FairQueue,
    handover_json::HandoverJson,
    latency::LatencySampler,
    limits::Limits,
    memory::MemoryLimits,
    metrics::Metrics,
    pacing::PacedQueue,
    replication::ReplicationMonitor,
    routes::SyncQueues,
    staleness::{Staleness, StalenessMonitor, detect_slow_clock},
    stop_check::StopChecker,
    sync_stall::SyncStallMonitor,
    waits::WaitIndex,
};

pub(crate) const MAX_CONCURRENT_LOOKUPS: usize = 8;
/// The look-ups of one request that share a change of threads.
pub(crate) const LOOKUPS_PER_READ: usize = 16;
/// Each takes a core, for up to 25 ms if its signatures are invalid.
const MAX_CONCURRENT_SIGNATURE_CHECKS: usize = 2;
const MAX_CONCURRENT_RECEIPTS: usize = 8;
/// Each of these hashes a whole block.
const MAX_CONCURRENT_UNCACHED_RECEIPTS: usize = 2;
const MAX_CONCURRENT_STATEMENTS: usize = 4;
/// For each client.
const MAX_CONCURRENT_STATUS_BATCHES: usize = 2;
/// Below the clients' request timeout of 5 s.
const TIP_TIMEOUT: Duration = Duration::from_secs(4);
const STALENESS_POLL_PERIOD: Duration = Duration::from_millis(100);

const STOPPING_MESSAGE: &str = "the node is stopping";

pub(crate) type SharedState = Arc<ApiState>;

pub(crate) struct ApiState {
    pub(crate) config: ApiConfig,
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) status: watch::Receiver<ReplicaStatus>,
    pub(crate) is_stopping: watch::Sender<bool>,
    pub(crate) blocks: BlockCache,
    pub(crate) receipts: FairQueue,
    pub(crate) uncached_receipts: FairQueue,
    pub(crate) status_batches: FairQueue,
    pub(crate) statements: FairQueue,
    pub(crate) change_submissions: FairQueue,
    pub(crate) set_summaries: FairQueue,
    pub(crate) handovers: HandoverJson,
    pub(crate) scrapes: FairQueue,
    pub(crate) signature_checks: FairQueue,
    pub(crate) limits: Limits,
    pub(crate) metrics: Metrics,
    pub(crate) latency: LatencySampler,
    pub(crate) replication: ReplicationMonitor,
    pub(crate) stop_checker: StopChecker,
    pub(crate) sync_queues: SyncQueues,
    pub(crate) readers: PacedQueue,
    pub(crate) is_follower: bool,
    waits: Vec<(runtime::Id, WaitIndex)>,
    staleness: StalenessMonitor,
    sync_stall: SyncStallMonitor,
    lookups: FairQueue,
    changes: watch::Sender<()>,
}

impl ApiState {
    pub(crate) fn new(
        config: ApiConfig,
        backend: Arc<dyn Backend>,
        workers: &[Handle],
    ) -> prometheus::Result<Self> {
        Ok(Self {
            status: backend.subscribe_status(),
            is_stopping: watch::Sender::new(false),
            blocks: BlockCache::new(backend.clone(), MemoryLimits::new(&config)),
            receipts: FairQueue::new("receipts", MAX_CONCURRENT_RECEIPTS),
            uncached_receipts: FairQueue::new(
                "receipts of old blocks",
                MAX_CONCURRENT_UNCACHED_RECEIPTS,
            ),
            waits: workers.iter().map(|worker| (worker.id(), WaitIndex::default())).collect(),
            status_batches: FairQueue::new("batches of statuses", MAX_CONCURRENT_STATUS_BATCHES),
            statements: FairQueue::new("statements", MAX_CONCURRENT_STATEMENTS),
            change_submissions: FairQueue::new("changes", 1),
            set_summaries: FairQueue::new("validator sets", 1),
            handovers: HandoverJson::new(backend.get_sets().clone()),
            scrapes: FairQueue::new("metrics scrapes", 1),
            limits: Limits::new(&config),
            metrics: Metrics::new(backend.get_time_ms())?,
            latency: LatencySampler::default(),
            replication: ReplicationMonitor::default(),
            stop_checker: StopChecker::default(),
            sync_queues: SyncQueues::new(&config),
            readers: PacedQueue::for_readers(&config),
            is_follower: backend.list_upstreams().is_some(),
            staleness: StalenessMonitor::new(backend.get_spec().clock.timing, Instant::now()),
            sync_stall: SyncStallMonitor::new(backend.get_spec().clock.timing),
            lookups: FairQueue::new("look-ups of old payments", MAX_CONCURRENT_LOOKUPS),
            signature_checks: FairQueue::new("signature checks", MAX_CONCURRENT_SIGNATURE_CHECKS),
            changes: watch::Sender::new(()),
            config,
            backend,
        })
    }

    /// Refuses with 503 unless the node may answer data requests.
    pub(crate) fn check_ready(&self) -> ApiResult<()> {
        let sync_state = self.status.borrow().sync_state;
        let message = match sync_state {
            _ if *self.is_stopping.borrow() => STOPPING_MESSAGE,
            SyncState::Ready => return Ok(()),
            _ if self.is_follower => {
                "sync_state is \"syncing\": the follower has yet to finalize a checkpoint within 2 \
                 slots of its clock"
            }
            SyncState::Recovering => {
                "sync_state is \"recovering\": waiting for two thirds of stake to answer"
            }
            SyncState::Syncing => {
                "sync_state is \"syncing\": the node has yet to finalize a recent checkpoint, or \
                 to check its clock against two thirds of stake"
            }
        };
        Err(ApiError::new(ErrorCode::Syncing, message.to_owned()))
    }

    pub(crate) fn detect_staleness(&self) -> Option<Staleness> {
        let ReplicaStatus { finalized, justified, .. } = *self.status.borrow();
        let current_slot = self.backend.get_spec().clock.get_slot(self.backend.get_time_ms());
        let staleness = self.staleness.detect_staleness(
            finalized.round.to_slot(),
            current_slot,
            Instant::now(),
        );
        staleness.or_else(|| {
            detect_slow_clock(justified.round.to_slot(), current_slot).filter(|_| self.is_follower)
        })
    }

    pub(crate) fn detect_sync_stall(&self, status: &StatusResponse) -> bool {
        let progress = status.sync_progress.as_ref();
        self.sync_stall.detect_stall(progress, status.finalized.height, Instant::now())
    }

    /// Refuses with 503 unless the node may give an answer that a later block can change. Call it
    /// before reading that answer, because the node may catch up between the two.
    pub(crate) fn check_current(&self) -> ApiResult<()> {
        self.check_ready()?;
        self.detect_staleness().map_or(Ok(()), |cause| {
            let message = format!("the node is stale, so ask another: {cause}");
            Err(ApiError::new(ErrorCode::NoFinality, message))
        })
    }

    /// Refuses with 503 if another node is more likely to end a wait.
    pub(crate) fn check_quorum(&self) -> ApiResult<()> {
        let is_quorum_reachable = self.status.borrow().is_quorum_reachable;
        if !self.staleness.detect_isolation(is_quorum_reachable, Instant::now()) {
            return Ok(());
        }
        let message = match self.is_follower {
            true => "the follower has reached no upstream for a slot, so wait at another",
            false => "the node has reached no quorum for a slot, so wait at another",
        };
        Err(ApiError::new(ErrorCode::NoFinality, message.to_owned()))
    }

    /// Refuses with 503 if the pool acknowledges no payment although the node `is_otherwise_healthy`.
    pub(crate) fn check_admission(&self, is_otherwise_healthy: bool) -> ApiResult<()> {
        let admission = self.backend.check_admission();
        let is_closed = is_otherwise_healthy && admission.is_err();
        if self.staleness.detect_closed_admission(is_closed, Instant::now()) {
            admission
        } else if is_otherwise_healthy {
            self.replication.check_replication(&*self.backend, &self.metrics)
        } else {
            Ok(())
        }
    }

    /// The waits of the calling worker.
    pub(crate) fn get_worker_waits(&self) -> &WaitIndex {
        let worker_id = Handle::current().id();
        &self.waits.iter().find(|(id, _)| *id == worker_id).expect("requests run on workers").1
    }

    pub(crate) fn count_waits(&self) -> usize {
        self.waits.iter().map(|(_, index)| index.get_wait_count()).sum()
    }

    pub(crate) fn get_tip(&self) -> BlockHeader {
        *self.backend.subscribe_tip().borrow()
    }

    /// Waits until `describe_missing_block` returns `None` for the tip, or refuses with 503.
    pub(crate) async fn wait_for_tip(
        &self,
        describe_missing_block: impl Fn(BlockHeader) -> Option<String>,
    ) -> ApiResult<()> {
        let (deadline, mut changes) = (Instant::now() + TIP_TIMEOUT, self.subscribe_changes());
        while let Some(block) = describe_missing_block(self.get_tip()) {
            self.check_current()?;
            if tokio::time::timeout_at(deadline.into(), changes.changed()).await.is_err() {
                let message = format!("{block} is not finalized yet at this node");
                return Err(ApiError::new(ErrorCode::Syncing, message));
            }
        }
        Ok(())
    }

    /// Fires when the tip or the result of a `check_*` method changes. Subscribe before the check.
    pub(crate) fn subscribe_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Drives `subscribe_changes`. The replica's status changes many times in a slot, so thousands
    /// of waiters do not watch it themselves.
    pub(crate) async fn publish_changes(&self) {
        let mut status = self.status.clone();
        loop {
            let sync_state = status.borrow_and_update().sync_state;
            let mut tip = self.backend.subscribe_tip();
            let get_condition = || (self.detect_staleness().is_some(), self.check_quorum().is_ok());
            let condition = get_condition();
            let wait_for_staleness_change = async {
                while get_condition() == condition {
                    tokio::time::sleep(STALENESS_POLL_PERIOD).await;
                }
            };
            self.changes.send_replace(());
            let is_node_running = tokio::select! {
                result = status.wait_for(|status| status.sync_state != sync_state) => result.is_ok(),
                result = tip.changed() => result.is_ok(),
                () = wait_for_staleness_change => true,
            };
            if !is_node_running {
                return self.begin_shutdown();
            }
        }
    }

    /// Refuses with 503 if the node stops while `work`, which has no effect, is waiting.
    pub(crate) async fn cancel_at_shutdown<T>(
        &self,
        work: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let wait_for_shutdown = async {
            _ = self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
        };
        tokio::select! {
            biased;
            result = work => result,
            () = wait_for_shutdown => Err(ApiError::new(ErrorCode::Syncing, STOPPING_MESSAGE.to_owned())),
        }
    }

    /// Ends streams and waits, and refuses further data requests.
    pub(crate) fn begin_shutdown(&self) {
        self.is_stopping.send_replace(true);
        self.changes.send_replace(());
    }

    /// The status of each of `ids`, with concurrent disk reads. A stale node gives only terminal ones.
    pub(crate) async fn find_payments(
        &self,
        client: IpAddr,
        ids: &[PaymentId],
    ) -> Vec<ApiResult<PaymentResponse>> {
        let freshness = self.check_current();
        let reads: Vec<_> =
            ids.chunks(LOOKUPS_PER_READ).map(|ids| self.read_payments(client, ids)).collect();
        let results = stream::iter(reads).buffered(MAX_CONCURRENT_LOOKUPS).concat().await;
        let check_freshness = |payment: PaymentResponse| {
            if payment.status.is_terminal() {
                Ok(payment)
            } else {
                freshness.clone().map(|()| payment)
            }
        };
        results.into_iter().map(|result| result.and_then(check_freshness)).collect()
    }

    /// A refusal for each of `payments` whose signature is invalid, or could not be verified in time.
    pub(crate) async fn check_signatures(
        &self,
        client: IpAddr,
        payments: Vec<Payment>,
    ) -> Vec<ApiResult<()>> {
        let (backend, payment_count) = (self.backend.clone(), payments.len());
        let check =
            self.signature_checks.run_read(client, move || Ok(backend.check_signatures(&payments)));
        check.await.unwrap_or_else(|error| vec![Err(error); payment_count])
    }

    /// The status of each of `ids` by this node's chain and pool, even if it is stale.
    pub(crate) async fn read_payments(
        &self,
        client: IpAddr,
        ids: &[PaymentId],
    ) -> Vec<ApiResult<PaymentResponse>> {
        tokio::task::consume_budget().await;
        let known: Vec<_> =
            ids.iter().map(|id| (*id, self.backend.find_recent_payment(id))).collect();
        if known.iter().all(|(_, result)| result.is_some()) {
            return known.into_iter().filter_map(|(_, result)| result).collect();
        }
        let backend = self.backend.clone();
        let complete_result =
            move |(id, result): (_, Option<_>)| result.unwrap_or_else(|| backend.read_payment(&id));
        let read = move || Ok(known.into_iter().map(complete_result).collect());
        self.lookups
            .run_read(client, read)
            .await
            .unwrap_or_else(|error| vec![Err(error); ids.len()])
    }
}
