//! Tests the server over loopback sockets, against an in-memory node.

#![expect(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod bodies;
mod client;
mod cors;
mod diagnosis;
mod events;
mod evidence;
mod fake_node;
mod followers;
mod http2;
mod http2_limits;
mod limits;
mod memory;
mod metrics;
mod queries;
mod receipts;
mod rows;
mod slow_disk;
mod staleness;
mod statement;
mod stop_check;
mod submission;
mod tls;
mod transactions;
mod waits;
