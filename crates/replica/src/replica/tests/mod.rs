//! One replica among scripted peers. Whole networks are tested in the simulator.

mod fuzz;
mod harness;
mod proposals;
mod pulls;
mod relays;
mod signing;
