//! Networks that exchange their pre-votes and lock reports in digests. 40 nodes stand for 200.

use std::num::NonZeroU16;

use slotfin_simulator::{Options, Overrides};

use crate::harness::*;

#[test]
fn finality_continues_beside_collectors_that_drop_delay_split_and_flood() {
    let overrides = Overrides { nodes: Some(40), validators: Some(400), ..Overrides::default() };
    let scenario =
        overrides.apply_to_scenario(read_scenario("fleet/faulty-collectors-200")).unwrap();
    check_seeds(
        &scenario,
        &Options { node_weight: NonZeroU16::new(5).unwrap(), ..create_options() },
        2,
    );
}
