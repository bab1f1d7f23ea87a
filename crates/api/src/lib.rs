//! A node's HTTP interface: the JSON routes, the event stream, metrics, the OpenAPI description
//! and the dashboard.
//!
//! [`ApiServer`] runs on its own threads and reaches the node only through [`Backend`], so HTTP
//! load never runs on a consensus thread. A request passes `connection` (socket limits), `limits`
//! (body size and rate) and then a handler in `routes`.

mod backend;
mod block_cache;
mod block_json;
mod block_reader;
mod blocking;
mod config;
mod connection;
mod connection_table;
mod cors;
mod diagnosis;
mod error;
mod handover_json;
mod latency;
mod limits;
mod memory;
mod metrics;
mod parameters;
mod routes;
mod samples;
mod server;
mod socket;
mod staleness;
mod state;
mod streaming;
mod sync_stall;
mod workers;

pub use backend::{Admission, Backend, FinalizedBlock};
pub use config::ApiConfig;
pub use cors::CorsOrigin;
pub use error::{ApiError, ApiResult, Undecided};
pub use metrics::Sample;
pub use server::ApiServer;
pub use workers::ThreadHooks;
