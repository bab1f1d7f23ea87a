//! Paces the requests that a proxy repeats after a 421. Each needs a connection, and one block can
//! end more waits than the node has connections.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{ApiResult, blocking::FairQueue};

const MAX_CONCURRENT_REPETITIONS: u32 = 256;
/// A turn ends after this time, so that a slow reader or a lost repetition blocks no other.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

/// Dropping it ends a turn.
pub(crate) type TurnGuard = oneshot::Sender<()>;

pub(crate) struct RepetitionQueue {
    queue: FairQueue,
    /// The turns whose repetition has not arrived, by client and sequence number.
    pending_turns: Arc<Mutex<BTreeMap<(IpAddr, u64), TurnGuard>>>,
    next_sequence: AtomicU64,
}

impl RepetitionQueue {
    /// Repetitions take at most a quarter of `connection_count`.
    pub(crate) fn new(connection_count: u32, queue_timeout: Duration) -> Self {
        let capacity = (connection_count / 4).clamp(1, MAX_CONCURRENT_REPETITIONS) as usize;
        Self {
            queue: FairQueue::new("large receipts", capacity).with_timeout(queue_timeout),
            pending_turns: Arc::default(),
            next_sequence: AtomicU64::default(),
        }
    }

    /// Waits until the proxy may repeat a request of `client`.
    pub(crate) async fn start_turn(&self, client: IpAddr) -> ApiResult<()> {
        let permits = self.queue.acquire_permits(client).await?;
        let key = (client, self.next_sequence.fetch_add(1, Ordering::Relaxed));
        let ((guard, turn_end), pending_turns) = (oneshot::channel(), self.pending_turns.clone());
        pending_turns.lock().insert(key, guard);
        tokio::spawn(async move {
            let _permits = permits;
            let _ = tokio::time::timeout(TURN_TIMEOUT, turn_end).await;
            pending_turns.lock().remove(&key);
        });
        Ok(())
    }

    /// The oldest pending turn of `client`, which a response holds until it is written.
    pub(crate) fn take_turn(&self, client: IpAddr) -> Option<TurnGuard> {
        let keys = (client, 0)..=(client, u64::MAX);
        self.pending_turns.lock().extract_if(keys, |_, _| true).next().map(|(_, guard)| guard)
    }
}
