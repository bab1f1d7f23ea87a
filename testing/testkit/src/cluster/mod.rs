//! A network of node processes with derived keys: its files, its ports and its processes.

mod config;
mod epoch_plan;
mod followers;
mod genesis;
mod layout;
mod ports;
mod processes;

pub use config::Override;
pub(crate) use config::{NodeAddresses, edit_config, replace_key_file, write_node_files};
pub(crate) use epoch_plan::EpochPlan;
pub(crate) use followers::FollowerProcesses;
pub(crate) use genesis::{ChainSettings, open_genesis};
pub(crate) use layout::Layout;
pub(crate) use ports::offset_port;
pub use ports::{ReservedPort, reserve_ports};
pub(crate) use processes::{Cluster, ProcessState};
