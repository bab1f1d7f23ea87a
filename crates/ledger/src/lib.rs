//! Accounts, block execution and the payment pool. No clock, thread, socket or file is used here.
//!
//! - [`Ledger`] belongs to the chain core: it builds, validates and finalizes blocks, and takes
//!   [`Snapshot`]s. [`StateReader`] gives other threads the finalized balances.
//! - [`PaymentPool`] is shared: it admits payments, broadcasts them in batches, and turns batches
//!   into manifests and back.

mod compact_index;
mod execution;
mod ledger;
mod pool;
mod prepared;
mod snapshot;
mod state;

pub use ledger::{BlockError, ExecutedBlock, Ledger};
pub use pool::{
    Admission, Candidates, ClientId, FinalityLoss, Overload, PaymentPool, PaymentVerifier,
    PoolCounters, PoolSetup, PoolStats, Refusal, Resolution,
};
pub use snapshot::{Snapshot, SnapshotError, SnapshotLoader};
pub use state::{AccountsError, FinalizedState, StateReader};

/// Secret randomness that differs at each start. It keys the hash tables and names batch streams.
pub type Seed = [u8; 32];
