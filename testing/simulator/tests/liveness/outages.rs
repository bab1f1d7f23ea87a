//! Outages of nodes and links. One seed of these scenarios can pass by chance.

use slotfin_simulator::Options;

use crate::harness::{check_seeds, read_scenario};

#[test]
fn a_needed_node_fetches_the_justified_block_before_pending_batches() {
    check_seeds(&read_scenario("regressions/slow-uplinks-one-holder-2"), &Options::default(), 8);
}

#[test]
fn a_terminal_block_without_a_certificate_is_replaced_after_an_outage() {
    check_seeds(&read_scenario("regressions/stale-terminal-block"), &Options::default(), 8);
}

#[test]
fn a_needed_node_does_not_fill_its_sockets_when_its_uplink_falls() {
    check_seeds(&read_scenario("regressions/socket-backlog"), &Options::default(), 4);
}
