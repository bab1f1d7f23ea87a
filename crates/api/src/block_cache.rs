//! Loads each finalized block once for all of its concurrent readers, and bounds the memory that
//! readers of old blocks can hold.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use slotfin_types::{BlockHeader, Height};

use crate::{
    ApiResult, Backend,
    block_json::BlockJson,
    blocking::{ReadQueue, run_blocking},
};

/// The last loaded blocks stay cached without a reader, within these limits; the very last always.
const MAX_RETAINED_BLOCKS: usize = 16;
const MAX_RETAINED_PAYMENTS: usize = 50_000;
/// Blocks this close to the tip skip all queues, so readers of history never delay live events.
pub(crate) const LIVE_BLOCK_COUNT: u64 = 3;
const MAX_CONCURRENT_READS: usize = 2;

/// Locked while its block is loaded.
type CacheEntry = Arc<tokio::sync::RwLock<Weak<BlockJson>>>;

pub(crate) struct BlockCache {
    backend: Arc<dyn Backend>,
    entries: Mutex<HashMap<Height, CacheEntry>>,
    retained_blocks: Mutex<VecDeque<Arc<BlockJson>>>,
    reads: ReadQueue,
    /// One unit for each payment of an old block in memory.
    memory: ReadQueue,
}

impl BlockCache {
    pub(crate) fn new(backend: Arc<dyn Backend>) -> Self {
        let max_block_payments = backend.get_spec().genesis.max_block_payments as usize;
        Self {
            backend,
            entries: Mutex::default(),
            retained_blocks: Mutex::default(),
            reads: ReadQueue::new("block reads", MAX_CONCURRENT_READS),
            // Whatever is retained, one block of the largest size still fits.
            memory: ReadQueue::new("old blocks", 2 * max_block_payments + MAX_RETAINED_PAYMENTS),
        }
    }

    pub(crate) async fn read_header(&self, height: Height) -> ApiResult<BlockHeader> {
        let backend = self.backend.clone();
        self.reads.run_read(move || backend.read_header(height)).await
    }

    pub(crate) async fn read_block(
        &self,
        height: Height,
        tip: Height,
    ) -> ApiResult<Arc<BlockJson>> {
        if height > tip {
            // A poll for the next block must not hold its entry while it waits for this refusal.
            self.read_header(height).await?;
        }
        let entry = self.get_entry(height);
        if let Some(block) = entry.read().await.upgrade() {
            return Ok(block);
        }
        let mut cached = entry.write().await;
        if let Some(block) = cached.upgrade() {
            return Ok(block);
        }
        let is_live = tip < height + LIVE_BLOCK_COUNT;
        let block = Arc::new(self.load_block(height, is_live).await?);
        *cached = Arc::downgrade(&block);
        drop(cached);
        self.retain_block(block.clone());
        Ok(block)
    }

    fn get_entry(&self, height: Height) -> CacheEntry {
        let mut entries = self.entries.lock();
        if !entries.contains_key(&height) {
            entries.retain(|_, entry| {
                Arc::get_mut(entry).is_none_or(|unused| unused.get_mut().strong_count() > 0)
            });
        }
        entries.entry(height).or_default().clone()
    }

    async fn load_block(&self, height: Height, is_live: bool) -> ApiResult<BlockJson> {
        let backend = self.backend.clone();
        let read = move || backend.read_block(height);
        if is_live {
            return Ok(BlockJson::new(run_blocking(read).await??, None));
        }
        let payment_count = self.read_header(height).await?.payment_count;
        let memory_permit = self.memory.acquire_units(payment_count).await?;
        Ok(BlockJson::new(self.reads.run_read(read).await?, Some(memory_permit)))
    }

    fn retain_block(&self, block: Arc<BlockJson>) {
        let mut blocks = self.retained_blocks.lock();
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
