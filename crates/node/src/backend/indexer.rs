//! The background thread of the account index.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use slotfin_account_index::AccountIndex;
use slotfin_storage::ChainReader;

use super::BackendContext;
use crate::threads::LowPriority;

const DIRECTORY_NAME: &str = "account-index";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Keeps the account index while the node should have one. By default, that is while it is outside
/// the current validator set, whether or not a pending change or an earlier set gives it an index.
pub(super) struct Indexer {
    context: BackendContext,
    reader: ChainReader,
    index: Mutex<Option<Arc<AccountIndex>>>,
}

impl Indexer {
    /// Starts the thread that indexes the chain of `reader`.
    pub(super) fn start(context: &BackendContext, reader: ChainReader) -> Arc<Self> {
        let indexer = Arc::new(Self { context: context.clone(), reader, index: Mutex::default() });
        let writer = indexer.clone();
        LowPriority::Background.spawn_thread("account-index", move || writer.run_writer());
        indexer
    }

    /// `None` while the node keeps no index.
    pub(super) fn get_index(&self) -> Option<Arc<AccountIndex>> {
        let BackendContext { api, data_directory, sets, node, .. } = &self.context;
        let is_observer = || sets.get_latest().set.get_member(*node).is_none();
        api.account_index.unwrap_or_else(is_observer).then(|| {
            let create_index = || {
                Arc::new(AccountIndex::new(
                    data_directory.join(DIRECTORY_NAME),
                    self.reader.clone(),
                ))
            };
            self.index.lock().get_or_insert_with(create_index).clone()
        })
    }

    fn run_writer(&self) -> ! {
        loop {
            match self.get_index().map(|index| index.index_next_block()) {
                Some(Ok(true)) => {}
                Some(Ok(false)) => std::thread::sleep(POLL_INTERVAL),
                Some(Err(error)) => {
                    tracing::warn!(%error, "the account index is unusable, and will be reopened or rebuilt");
                    std::thread::sleep(RETRY_DELAY);
                }
                None => {
                    // Closes the database outside the lock.
                    let index = self.index.lock().take();
                    drop(index);
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
    }
}
