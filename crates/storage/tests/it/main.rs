//! Tests of storage through its public interface.
#![allow(clippy::unwrap_used)]

mod chain;
mod corruption;
mod crash;
mod directory;
mod fixtures;
mod interchange;
mod lookup;
