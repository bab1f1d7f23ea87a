//! The payment path from a submission to its block. No clock, thread, socket or file is used here.
//!
//! - [`PaymentPool`] admits payments, broadcasts them in batches, tracks which nodes hold each
//!   batch, and turns batches into manifests and back. Read it first.
//! - [`Intake`] takes a client's request through its queue, the pool and replication to its answer.
//! - [`ReceptionQueue`] groups peers' batches for verification.
//!
//! `docs/mempool.md` states the guarantees.

mod admission;
mod availability;
mod block_limit;
mod drain_rate;
mod group_commit;
mod inbound_links;
mod intake;
mod memory;
mod peers;
mod penalties;
mod pool;
mod reception_queue;
mod refusal;
mod repair;
mod replication;
mod sealer;
mod selection;
mod send_window;
mod setup;
mod state_limits;
mod stats;
mod store;
mod validity;
pub mod wire;

pub use intake::{Answer, DecidedRequest, Intake, MicroBatch, Undecided};
pub use pool::{Candidates, LogWrite, PaymentPool, Resolution};
pub use reception_queue::ReceptionQueue;
pub use refusal::{Admission, ClientId, FinalityLoss, Overload, Refusal};
pub use setup::{BatchKeys, PaymentVerifier, PoolConfig, PoolSetup};
pub use stats::{PoolCounters, PoolStats};
