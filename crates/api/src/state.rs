//! What all request handlers share, with the readiness gate (R8) and the wake-up of waiters.

use std::sync::Arc;

use slotfin_replica::{ReplicaStatus, SyncState};
use slotfin_types::{
    BlockHeader, PaymentId,
    api::{ErrorCode, PaymentResponse},
};
use tokio::sync::{Semaphore, watch};

use crate::{
    ApiConfig, ApiError, ApiResult, Backend, block_cache::BlockCache, blocking::ReadQueue,
    latency::LatencySampler, limits::Limits, metrics::Metrics,
};

const MAX_CONCURRENT_LOOKUPS: usize = 8;
/// A receipt hashes its whole block, so receipts get one core at most.
const MAX_CONCURRENT_RECEIPTS: usize = 1;

pub(crate) type SharedState = Arc<ApiState>;

pub(crate) struct ApiState {
    pub(crate) config: ApiConfig,
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) status: watch::Receiver<ReplicaStatus>,
    pub(crate) is_stopping: watch::Sender<bool>,
    pub(crate) blocks: BlockCache,
    pub(crate) receipts: ReadQueue,
    pub(crate) scrapes: ReadQueue,
    pub(crate) stream_permits: Arc<Semaphore>,
    pub(crate) limits: Limits,
    pub(crate) metrics: Metrics,
    pub(crate) latency: LatencySampler,
    lookups: ReadQueue,
    changes: watch::Sender<()>,
}

impl ApiState {
    pub(crate) fn new(config: ApiConfig, backend: Arc<dyn Backend>) -> prometheus::Result<Self> {
        Ok(Self {
            status: backend.subscribe_status(),
            is_stopping: watch::Sender::new(false),
            blocks: BlockCache::new(backend.clone()),
            receipts: ReadQueue::new("receipts", MAX_CONCURRENT_RECEIPTS),
            scrapes: ReadQueue::new("metrics scrapes", 1),
            stream_permits: Arc::new(Semaphore::new(config.max_event_streams as usize)),
            limits: Limits::new(&config),
            metrics: Metrics::new(backend.get_time_ms())?,
            latency: LatencySampler::default(),
            lookups: ReadQueue::new("look-ups of old payments", MAX_CONCURRENT_LOOKUPS),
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
                "sync_state is \"recovering\": waiting for more than two thirds of stake to answer"
            }
            SyncState::Syncing => {
                "sync_state is \"syncing\": the node has yet to finalize a recent checkpoint, or \
                 to check its clock against two thirds of stake"
            }
        };
        Err(ApiError::new(ErrorCode::Syncing, message.to_owned()))
    }

    pub(crate) fn get_tip(&self) -> BlockHeader {
        *self.backend.subscribe_tip().borrow()
    }

    /// Fires when the tip or the result of `check_ready` changes. Subscribe before checking either.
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
            self.changes.send_replace(());
            let is_node_running = tokio::select! {
                result = status.wait_for(|status| status.sync_state != sync_state) => result.is_ok(),
                result = tip.changed() => result.is_ok(),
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

    pub(crate) async fn find_payment(&self, id: PaymentId) -> ApiResult<PaymentResponse> {
        if let Some(result) = self.backend.find_recent_payment(&id) {
            return result;
        }
        let backend = self.backend.clone();
        self.lookups.run_read(move || backend.read_payment(&id)).await
    }
}
