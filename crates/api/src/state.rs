//! What all request handlers share, with the readiness gate (R8), the staleness gate and
//! the wake-up of waiters.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use slotfin_replica::{ReplicaStatus, SyncState};
use slotfin_types::{
    BlockHeader, PaymentId,
    api::{ErrorCode, PaymentResponse, StatusResponse},
};
use tokio::sync::{Semaphore, watch};

use crate::{
    ApiConfig, ApiError, ApiResult, Backend,
    block_cache::BlockCache,
    blocking::{FairQueue, ReadQueue},
    handover_json::HandoverJson,
    latency::LatencySampler,
    limits::Limits,
    memory::MemoryLimits,
    metrics::Metrics,
    staleness::{Staleness, StalenessMonitor},
    sync_stall::SyncStallMonitor,
};

const MAX_CONCURRENT_LOOKUPS: usize = 8;
const MAX_CONCURRENT_RECEIPTS: usize = 8;
/// For each client. With fewer, the workers idle while permits pass between them.
const MAX_CONCURRENT_INLINE_RECEIPTS: usize = 128;
/// Each of these hashes a whole block.
const MAX_CONCURRENT_UNCACHED_RECEIPTS: usize = 2;
const MAX_CONCURRENT_STATEMENTS: usize = 4;
const STALENESS_POLL_PERIOD: Duration = Duration::from_millis(100);

pub(crate) type SharedState = Arc<ApiState>;

pub(crate) struct ApiState {
    pub(crate) config: ApiConfig,
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) status: watch::Receiver<ReplicaStatus>,
    pub(crate) is_stopping: watch::Sender<bool>,
    pub(crate) blocks: BlockCache,
    pub(crate) receipts: FairQueue,
    pub(crate) inline_receipts: FairQueue,
    pub(crate) uncached_receipts: FairQueue,
    pub(crate) statements: FairQueue,
    pub(crate) change_submissions: FairQueue,
    pub(crate) handovers: HandoverJson,
    pub(crate) scrapes: ReadQueue,
    pub(crate) stream_permits: Arc<Semaphore>,
    pub(crate) limits: Limits,
    pub(crate) metrics: Metrics,
    pub(crate) latency: LatencySampler,
    staleness: StalenessMonitor,
    sync_stall: SyncStallMonitor,
    lookups: FairQueue,
    changes: watch::Sender<()>,
}

impl ApiState {
    pub(crate) fn new(config: ApiConfig, backend: Arc<dyn Backend>) -> prometheus::Result<Self> {
        Ok(Self {
            status: backend.subscribe_status(),
            is_stopping: watch::Sender::new(false),
            blocks: BlockCache::new(backend.clone(), MemoryLimits::new(config.memory_bytes)),
            receipts: FairQueue::new("receipts", MAX_CONCURRENT_RECEIPTS),
            inline_receipts: FairQueue::new("receipts", MAX_CONCURRENT_INLINE_RECEIPTS),
            uncached_receipts: FairQueue::new(
                "receipts of old blocks",
                MAX_CONCURRENT_UNCACHED_RECEIPTS,
            ),
            statements: FairQueue::new("statements", MAX_CONCURRENT_STATEMENTS),
            change_submissions: FairQueue::new("changes", 1),
            handovers: HandoverJson::new(backend.get_sets().clone()),
            scrapes: ReadQueue::new("metrics scrapes", 1),
            stream_permits: Arc::new(Semaphore::new(config.max_event_streams as usize)),
            limits: Limits::new(&config),
            metrics: Metrics::new(backend.get_time_ms())?,
            latency: LatencySampler::default(),
            staleness: StalenessMonitor::new(backend.get_spec().clock.timing, Instant::now()),
            sync_stall: SyncStallMonitor::new(backend.get_spec().clock.timing),
            lookups: FairQueue::new("look-ups of old payments", MAX_CONCURRENT_LOOKUPS),
            changes: watch::Sender::new(()),
            config,
            backend,
        })
    }

    /// Refuses with 503 unless the node may answer data requests.
    pub(crate) fn check_ready(&self) -> ApiResult<()> {
        let sync_state = self.status.borrow().sync_state;
        let message = match sync_state {
            _ if *self.is_stopping.borrow() => "the node is stopping",
            SyncState::Ready => return Ok(()),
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
        let finalized_slot = self.status.borrow().finalized.round.to_slot();
        let current_slot = self.backend.get_spec().clock.get_slot(self.backend.get_time_ms());
        self.staleness.detect_staleness(finalized_slot, current_slot, Instant::now())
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

    pub(crate) fn get_tip(&self) -> BlockHeader {
        *self.backend.subscribe_tip().borrow()
    }

    /// Fires when the tip or the result of `check_current` changes. Subscribe before the check.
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
            let was_stale = self.detect_staleness().is_some();
            let wait_for_staleness_change = async {
                while self.detect_staleness().is_some() == was_stale {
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

    /// Ends streams and waits, and refuses further data requests.
    pub(crate) fn begin_shutdown(&self) {
        self.is_stopping.send_replace(true);
        self.changes.send_replace(());
    }

    /// The status of `id`. A stale node gives only a terminal one.
    pub(crate) async fn find_payment(
        &self,
        client: IpAddr,
        id: PaymentId,
    ) -> ApiResult<PaymentResponse> {
        let freshness = self.check_current();
        let payment = match self.backend.find_recent_payment(&id) {
            Some(result) => result?,
            None => {
                let backend = self.backend.clone();
                self.lookups.run_read(client, move || backend.read_payment(&id)).await?
            }
        };
        if payment.status.is_terminal() { Ok(payment) } else { freshness.map(|()| payment) }
    }
}
