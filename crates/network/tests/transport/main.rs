//! Tests of the transport over loopback sockets.

#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod addresses;
#[cfg(target_os = "linux")]
mod coding;
mod data_connections;
mod delivery;
mod epochs;
mod forwarder;
#[path = "../../../storage/tests/it/handovers.rs"]
mod handovers;
mod handshake_flood;
mod harness;
mod relay_flood;
mod sessions;
mod versions;
