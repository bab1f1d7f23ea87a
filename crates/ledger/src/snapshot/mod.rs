//! The state at one finalized block as a list of chunks, for the disk and for syncing peers.

mod difference;
mod difference_verifier;
mod loader;
mod record_pages;
mod summary;

use std::sync::{Arc, OnceLock};

use slotfin_types::{BlockHeader, Hash};

pub use difference::DifferencePart;
pub use difference_verifier::{DifferenceVerifier, StateDifference, VerifiedPart};
pub use loader::{SnapshotError, SnapshotLoader};
pub(crate) use summary::StateSummary;

use crate::state::StateVersion;
use summary::Chunk;

/// An immutable view of a finalized state. It shares memory with the ledger, and any thread may
/// encode it. Holding it retains only the balances and ids that the ledger has since replaced.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) version: Arc<StateVersion>,
    chunks: Arc<OnceLock<Vec<Chunk>>>,
}

impl Snapshot {
    pub(crate) fn new(version: Arc<StateVersion>) -> Self {
        Self { version, chunks: Arc::default() }
    }

    /// The header of the last block in this state.
    pub fn get_header(&self) -> BlockHeader {
        self.version.header
    }

    /// The `parent_state_root` of that block's children.
    pub fn compute_state_root(&self) -> Hash {
        self.version.compute_root()
    }

    /// The numbers of accounts, ids and records.
    pub fn compute_size(&self) -> crate::StateSize {
        self.version.compute_size()
    }

    /// The number of chunks, at least 1.
    pub fn get_chunk_count(&self) -> u32 {
        self.list_chunks().len() as u32
    }

    /// A chunk of at most about 1 MiB. Chunk 0 is the summary, which hashes to the state root.
    pub fn encode_chunk(&self, index: u32) -> Option<Vec<u8>> {
        Some(match self.list_chunks().get(index as usize)? {
            Chunk::Summary => StateSummary::new(&self.version).encode(),
            Chunk::Accounts(page) => self.version.accounts.pages[*page].encode_records(),
            Chunk::Ids(range) => {
                let segments = self.version.id_segments[range.clone()].iter();
                segments.map(|segment| segment.ids.as_flattened()).collect::<Vec<_>>().concat()
            }
            Chunk::Records(page) => record_pages::encode_page(&self.version.records.pages[*page]),
        })
    }

    fn list_chunks(&self) -> &[Chunk] {
        self.chunks.get_or_init(|| StateSummary::new(&self.version).list_chunks())
    }
}
