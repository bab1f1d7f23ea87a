//! What every driver of a node needs.

use std::sync::Arc;

use slotfin_crypto::KeyRing;
use slotfin_network::Network;
use slotfin_types::{ChainSpec, NodeIndex, ValidatorSets};
use tokio::sync::watch;

use crate::{Clock, Executor, FaultSettings, NodeConfig};

/// The parameters and shared services of one node.
#[derive(Clone)]
pub struct DriverContext {
    /// The chain in epoch 0.
    pub spec: Arc<ChainSpec>,
    /// The chain in each epoch through the current one.
    pub sets: ValidatorSets,
    /// The secret keys.
    pub keys: Arc<KeyRing>,
    /// This node. An observer has [`NodeIndex::OBSERVER`].
    pub node: NodeIndex,
    /// A random number that is new for each start of the process.
    pub boot_id: u64,
    /// The configuration, with overrides applied.
    pub config: Arc<NodeConfig>,
    /// The transport.
    pub network: Network,
    /// Executes effects, which includes sending packets.
    pub executor: Arc<Executor>,
    /// The clock.
    pub clock: Clock,
    /// The injected faults.
    pub faults: watch::Receiver<FaultSettings>,
}
