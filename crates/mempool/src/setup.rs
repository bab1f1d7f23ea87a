//! What a driver supplies to the pool.

use std::num::NonZeroU32;
use std::sync::Arc;

use slotfin_ledger::{Seed, StateReader};
use slotfin_types::{Hash, NodeIdentity, NodeIndex, Payment, ValidatorSets};

/// Returns, for each payment and for each entry of a whole transaction, whether the signatures are
/// valid on this chain.
pub type PaymentVerifier = Arc<dyn Fn(&[Payment]) -> Vec<bool> + Send + Sync>;

/// An identity, a signing root, and what is claimed to be its signature.
pub type SignedRoot = (NodeIdentity, Hash, [u8; 64]);

/// The identity keys with which origins sign their batches.
pub trait BatchKeys: Send + Sync {
    /// Signs `signing_root` as this node.
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64];

    /// Whether a signature on `signing_root` is cheap to verify. That must hold for a fixed fraction
    /// of all hashes.
    fn is_preferred_root(&self, _signing_root: &Hash) -> bool {
        true
    }

    /// Whether `origin` signed `signing_root`.
    fn verify_batch(
        &self,
        origin: &NodeIdentity,
        signing_root: &Hash,
        signature: &[u8; 64],
    ) -> bool;

    /// [`BatchKeys::verify_batch`] for each of `entries`.
    fn verify_batches(&self, entries: &[SignedRoot]) -> Vec<bool> {
        entries
            .iter()
            .map(|(origin, root, signature)| self.verify_batch(origin, root, signature))
            .collect()
    }
}

/// Local settings. None of them affects the validity of a block.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoolConfig {
    /// Lowers the memory for stored batches, which otherwise follows `max_block_payments`.
    pub max_stored_bytes: Option<usize>,
    /// The number of real payments that each payment stands for in a simulation.
    pub payment_scale: Option<NonZeroU32>,
}

/// The arguments of [`crate::Pool::new`].
pub struct PoolSetup {
    /// The epochs of the chain. The pool starts in the latest.
    pub sets: ValidatorSets,
    /// Local settings.
    pub config: PoolConfig,
    /// This node, which may be an observer.
    pub node: NodeIndex,
    /// The reader of this node's ledger.
    pub state: StateReader,
    /// Checks payment signatures.
    pub verifier: PaymentVerifier,
    /// Signs and verifies batches.
    pub keys: Arc<dyn BatchKeys>,
    /// Must differ at each start.
    pub seed: Seed,
}
