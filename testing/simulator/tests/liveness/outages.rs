//! Outages of nodes and links. One seed of these scenarios can pass by chance.

use slotfin_simulator::Options;

use crate::harness::{check_seed, check_seeds, read_scenario};

#[test]
fn a_needed_node_fetches_the_justified_block_before_pending_batches() {
    check_seeds(&read_scenario("regressions/slow-uplinks-one-holder-2"), &Options::default(), 8);
}

/// In these seeds, the holder redirects a node to a peer for the last part that the peer receives.
#[test]
fn a_redirect_to_a_peer_that_completes_its_sync_delays_no_node() {
    let scenario = read_scenario("regressions/slow-uplinks-one-holder-2");
    for seed in [9, 11, 18] {
        check_seed(&scenario, &Options::default(), seed);
    }
}

#[test]
fn a_terminal_block_without_a_certificate_is_replaced_after_an_outage() {
    check_seeds(&read_scenario("regressions/stale-terminal-block"), &Options::default(), 8);
}

#[test]
fn a_needed_node_does_not_fill_its_sockets_when_its_uplink_falls() {
    check_seeds(&read_scenario("regressions/socket-backlog"), &Options::default(), 4);
}
