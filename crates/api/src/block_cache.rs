//! Loads each finalized block once for all of its concurrent readers, and bounds the memory that
//! readers of old blocks can hold.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::FutureExt as _;
use parking_lot::Mutex;
use slotfin_types::{BlockHeader, Height};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    ApiResult, Backend,
    block_json::BlockJson,
    blocking::{FairQueue, ReadQueue, run_blocking},
    memory::MemoryLimits,
};

/// The last loaded blocks stay cached without a reader, within these limits; the very last always.
const MAX_RETAINED_BLOCKS: usize = 16;
const MAX_RETAINED_PAYMENTS: usize = 50_000;
/// Blocks this close to the tip skip all queues, so readers of history never delay live events.
pub(crate) const LIVE_BLOCK_COUNT: u64 = 3;
const MAX_CONCURRENT_READS: usize = 2;
/// A payment with its outcome, its id and its entry in the index by recipient.
const PAYMENT_MEMORY_BYTES: usize = 216;
/// The time for which an old block may stay in memory while other reads wait.
pub(crate) const MIN_HOLD_DURATION: Duration = Duration::from_millis(250);
/// The time for which a block that was loaded near the tip may stay in memory without a permit.
const LIVE_HOLD_DURATION: Duration = Duration::from_secs(8);

/// Locked while its block is loaded.
type CacheEntry = Arc<tokio::sync::RwLock<Weak<BlockJson>>>;

pub(crate) struct BlockCache {
    backend: Arc<dyn Backend>,
    /// By [`Backend::get_gap_count`] and height.
    entries: Mutex<HashMap<(u64, Height), CacheEntry>>,
    retained_blocks: Mutex<VecDeque<Arc<BlockJson>>>,
    reads: ReadQueue,
    /// One unit for each payment of an old block in memory.
    memory: ReadQueue,
    max_payment_count: u32,
    /// Each read that waits for `memory` holds a clone.
    memory_waiters: Arc<()>,
    /// Limits each client's reads in the queue of `memory`.
    clients: FairQueue,
}

impl BlockCache {
    pub(crate) fn new(backend: Arc<dyn Backend>, limits: MemoryLimits) -> Self {
        let max_block_payments = backend.get_spec().genesis.max_block_payments as usize;
        let max_payment_count = (limits.block_bytes / PAYMENT_MEMORY_BYTES)
            .clamp(1, 2 * max_block_payments + MAX_RETAINED_PAYMENTS);
        Self {
            backend,
            entries: Mutex::default(),
            retained_blocks: Mutex::default(),
            reads: ReadQueue::new("block reads", MAX_CONCURRENT_READS),
            memory: ReadQueue::new("old blocks", max_payment_count),
            max_payment_count: max_payment_count as u32,
            memory_waiters: Arc::default(),
            clients: FairQueue::new("this client's reads of old blocks", MAX_CONCURRENT_READS),
        }
    }

    pub(crate) async fn read_header(
        &self,
        client: IpAddr,
        height: Height,
    ) -> ApiResult<BlockHeader> {
        let _client_permit = self.clients.admit_client(client).await?;
        self.load_header(height).await
    }

    async fn load_header(&self, height: Height) -> ApiResult<BlockHeader> {
        let backend = self.backend.clone();
        self.reads.run_read(move || backend.read_header(height)).await
    }

    pub(crate) async fn read_block(
        &self,
        client: IpAddr,
        height: Height,
        tip: Height,
    ) -> ApiResult<Arc<BlockJson>> {
        if height > tip {
            // A poll for the next block must not hold its entry while it waits for this refusal.
            self.read_header(client, height).await?;
        }
        let entry = self.get_entry(height);
        let get_usable =
            |cached: &Weak<BlockJson>| cached.upgrade().filter(|block| !self.must_release(block));
        if let Some(block) = get_usable(&*entry.read().await) {
            return Ok(block);
        }
        let is_live = tip < height + LIVE_BLOCK_COUNT;
        let _client_permit =
            if is_live { None } else { Some(self.clients.admit_client(client).await?) };
        let mut cached = entry.write().await;
        if let Some(block) = get_usable(&cached) {
            return Ok(block);
        }
        let block = Arc::new(self.load_block(height, is_live).await?);
        *cached = Arc::downgrade(&block);
        drop(cached);
        self.retain_block(block.clone());
        Ok(block)
    }

    /// Whether the readers of `block` must drop it, and read it again if they still need it.
    pub(crate) fn must_release(&self, block: &BlockJson) -> bool {
        match block.memory_permit {
            Some(_) => self.has_memory_waiters() && block.load_time.elapsed() >= MIN_HOLD_DURATION,
            None => block.load_time.elapsed() >= LIVE_HOLD_DURATION,
        }
    }

    fn has_memory_waiters(&self) -> bool {
        Arc::strong_count(&self.memory_waiters) > 1
    }

    /// A block above the capacity takes all of it.
    async fn acquire_memory(&self, payment_count: u32) -> ApiResult<OwnedSemaphorePermit> {
        let acquire_units = || self.memory.acquire_units(payment_count.min(self.max_payment_count));
        if let Some(permit) = acquire_units().now_or_never() {
            return permit;
        }
        let _waiter = self.memory_waiters.clone();
        self.retained_blocks.lock().retain(|block| block.memory_permit.is_none());
        acquire_units().await
    }

    fn get_entry(&self, height: Height) -> CacheEntry {
        let key = (self.backend.get_gap_count(), height);
        let mut entries = self.entries.lock();
        if !entries.contains_key(&key) {
            entries.retain(|_, entry| {
                Arc::get_mut(entry).is_none_or(|unused| unused.get_mut().strong_count() > 0)
            });
        }
        entries.entry(key).or_default().clone()
    }

    async fn load_block(&self, height: Height, is_live: bool) -> ApiResult<BlockJson> {
        let backend = self.backend.clone();
        let read = move || backend.read_block(height);
        if is_live {
            return Ok(BlockJson::new(run_blocking(read).await??, None));
        }
        let payment_count = self.load_header(height).await?.payment_count;
        let memory_permit = self.acquire_memory(payment_count).await?;
        Ok(BlockJson::new(self.reads.run_read(read).await?, Some(memory_permit)))
    }

    fn retain_block(&self, block: Arc<BlockJson>) {
        let mut blocks = self.retained_blocks.lock();
        if block.memory_permit.is_some() && self.has_memory_waiters() {
            return;
        }
        blocks.push_front(block);
        let mut payment_count = 0;
        let within_limits = blocks.iter().take(MAX_RETAINED_BLOCKS).take_while(|block| {
            payment_count += block.get_payment_count();
            payment_count <= MAX_RETAINED_PAYMENTS
        });
        let retained_count = within_limits.count().max(1);
        let evicted = blocks.split_off(retained_count);
        // Freeing a large block takes milliseconds.
        tokio::task::spawn_blocking(move || drop(evicted));
    }
}
