//! Tests of storage through its public interface.
#![allow(clippy::unwrap_used)]

mod account_keys;
mod activation;
mod archive;
mod archive_coverage;
mod backup;
mod backup_updates;
mod chain;
mod corruption;
mod crash;
mod data_loss;
mod directory;
mod epochs;
mod fixtures;
mod handovers;
mod inclusion;
mod interchange;
mod legacy_files;
mod lookup;
mod read_faults;
mod repair;
