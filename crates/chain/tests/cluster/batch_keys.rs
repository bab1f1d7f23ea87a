//! Batch signatures for tests without a faulty origin.

use slotfin_mempool::BatchKeys;
use slotfin_types::{Hash, NodeIdentity};

pub struct UncheckedBatchKeys;

impl BatchKeys for UncheckedBatchKeys {
    fn sign_batch(&self, _signing_root: &Hash) -> [u8; 64] {
        [0; 64]
    }

    fn verify_batch(&self, _origin: &NodeIdentity, _root: &Hash, _signature: &[u8; 64]) -> bool {
        true
    }
}
