//! One replica among scripted peers. Whole networks are tested in the simulator.

mod bans;
mod digests;
mod fuzz;
mod harness;
mod large_networks;
mod leases;
mod proposals;
mod pulls;
mod relays;
mod sessions;
mod signing;
mod stalls;
