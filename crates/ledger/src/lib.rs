//! Accounts and block execution. No clock, socket or file is used here.
//!
//! [`Ledger`] belongs to the chain core: it builds, validates and finalizes blocks, and takes
//! [`Snapshot`]s. [`StateReader`] gives other threads the finalized balances.

mod compact_index;
mod execution;
mod ledger;
mod prepared;
mod snapshot;
mod state;

pub use compact_index::{CompactIndex, KeyHash, KeyedHasher, KeyedMap, create_hasher};
pub use ledger::{BlockError, ExecutedBlock, Ledger, StateRootCheck};
pub use prepared::{PAYMENTS_PER_LOCK, PreparedPayment, prepare_payments, resolve_accounts};
pub use snapshot::{Snapshot, SnapshotError, SnapshotLoader};
pub use state::{AccountsError, FinalizedState, StateReader, StateSize};

/// Secret randomness that differs at each start. It keys the hash tables.
pub type Seed = [u8; 32];
