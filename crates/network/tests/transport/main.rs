//! Tests of the transport over loopback sockets.

#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod delivery;
mod epochs;
#[path = "../../../storage/tests/it/handovers.rs"]
mod handovers;
mod harness;
mod sessions;
