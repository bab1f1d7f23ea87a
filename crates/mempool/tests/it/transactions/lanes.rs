//! The later transactions of a lane, after an earlier one of the same request is refused.

use slotfin_types::Hash;

use super::*;

#[test]
fn a_successor_follows_an_expired_or_conflicting_transaction_only_if_the_lane_has_passed_that() {
    let mut network = create_network(1, 1_000);
    let [first, second] =
        chain_in_lane(1, [1, 2].map(|amount| create_transaction(1, [create_transfer(0, amount)])));
    let expired = Transaction { expiry_slot: 0, ..first.clone() };
    let conflicting = Transaction { lane_digest: Hash([1; 32]), ..first.clone() };
    let conflict = "would_decline lane_conflict";
    for (predecessor, refusal) in [(expired.clone(), "expired"), (conflicting, conflict)] {
        let results = network.submit_transactions(0, &[predecessor, second.clone()]);
        assert_eq!(results, [refusal, conflict]);
    }
    network.apply_transaction(first);
    assert_eq!(network.submit_transactions(0, &[expired, second]), ["expired", "admitted"]);
}
