//! Tests the server over loopback sockets, against an in-memory node.

#![expect(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod client;
mod cors;
mod diagnosis;
mod events;
mod evidence;
mod fake_node;
mod http2;
mod limits;
mod memory;
mod queries;
mod receipts;
mod staleness;
mod statement;
mod submission;
mod waits;
