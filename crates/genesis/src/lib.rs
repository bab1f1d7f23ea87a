//! Creates the files that a network starts from: genesis, the accounts file and a configuration
//! for each node. It handles public keys only. Read [`create_network`] first.

mod accounts;
mod ambiguity;
mod balances;
mod distribution;
mod network;
mod node_config;
mod public_file;
mod table;

pub use accounts::write_accounts;
pub use balances::OpeningBalances;
pub use distribution::{Distribution, generate_validators};
pub use network::{NetworkSetup, StakedNode, create_network};
pub use public_file::{PublicNode, check_name, divide_stake};
pub use table::{TableFormat, TableRow};
