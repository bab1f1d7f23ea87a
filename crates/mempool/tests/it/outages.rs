//! Acknowledged payments across a time without a quorum.

use crate::fixture::{SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

#[test]
fn one_restarted_holder_spreads_a_full_backlog_within_five_slots() {
    let mut test = TestIntake { network: TestNetwork::new(3, 16_384) };
    test.network.isolated_nodes = [2].into();
    for reference in 0..22 {
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, reference));
        assert!(test.send_request(payments).0.unwrap().iter().all(Result::is_ok));
    }
    let network = &mut test.network;
    (network.now, network.isolated_nodes) = (6 * SLOT_MS, [0].into());
    (1..3).for_each(|index| network.restart_node(index));
    let block_sizes = [1, 2, 1, 2].map(|proposer| network.run_slot(proposer).0.ids.len());
    assert_eq!(block_sizes.iter().sum::<usize>(), 22_000, "{block_sizes:?}");
}
