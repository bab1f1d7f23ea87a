//! The background thread of the account index.

use std::{sync::Arc, time::Duration};

use slotfin_account_index::AccountIndex;
use slotfin_storage::ChainReader;

use crate::{DriverContext, threads::LowPriority};

const DIRECTORY_NAME: &str = "account-index";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Starts to index the chain of `reader`, if the node is configured to.
pub(super) fn start_indexer(
    context: &DriverContext,
    reader: ChainReader,
) -> Option<Arc<AccountIndex>> {
    let is_observer = context.node == slotfin_types::NodeIndex::OBSERVER;
    if !context.config.api.account_index.unwrap_or(is_observer) {
        return None;
    }
    let index = Arc::new(AccountIndex::new(context.config.data_dir.join(DIRECTORY_NAME), reader));
    let writer = index.clone();
    LowPriority::Background.spawn_thread("account-index", move || {
        loop {
            match writer.index_next_block() {
                Ok(true) => {}
                Ok(false) => std::thread::sleep(POLL_INTERVAL),
                Err(error) => {
                    tracing::warn!(%error, "the account index is unusable, and will be reopened or rebuilt");
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        }
    });
    Some(index)
}
