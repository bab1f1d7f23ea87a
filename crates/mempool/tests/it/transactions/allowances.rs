//! All nodes charge a sender's allowance of new accounts alike, and only for what it creates.

use super::*;
use crate::fixture::{OPENING_BALANCE, TestNode, create_payment, encode_accounts};

/// Each of the 1,000 wallets has an allowance of 328 accounts, and the reserve has 125.
fn create_limited_network() -> TestNetwork {
    let chain = TestChain::new(1, 1_000, 16_384);
    start_network(chain, |genesis| genesis.max_new_accounts_per_slot = Some(1_000))
}

/// An observer that has finalized the next block of `network`, and has seen none of its batches.
fn run_slot_with_observer(network: &mut TestNetwork) -> TestNode {
    let (executed, _) = network.run_slot(0);
    assert!(list_outcomes(&executed).iter().all(|outcome| *outcome == Outcome::Paid));
    let mut observer = network.chain.start_node(network.nodes.len() as u32, 0);
    let executed = observer.ledger.import_block(executed.block).unwrap();
    observer.finalize_block(&executed);
    observer
}

/// The number of new accounts for which `node` admits a payment of `sender`.
fn count_creations(node: &TestNode, now: u64, sender: u64) -> usize {
    let payments = (50_000..51_000).map(|recipient| create_payment(sender, recipient, 1, 0));
    node.submit_payments(now, payments).iter().flatten().count()
}

fn open_lane(sender: u64, lane_number: u8) -> Transaction {
    let transaction = create_transaction(sender, [create_transfer(1, 1)]);
    Transaction { lane: LaneId([lane_number; 16]), ..transaction }
}

#[test]
fn a_payroll_of_a_whole_balance_uses_no_reserve_at_a_node_that_missed_its_batches() {
    let mut network = create_limited_network();
    let recipients = FIRST_NEW_WALLET..FIRST_NEW_WALLET + 250;
    let payroll =
        recipients.map(|recipient| create_payment(0, recipient, OPENING_BALANCE / 250, 0));
    assert_eq!(network.submit_entries(0, payroll), ["admitted"; 250]);
    let observer = run_slot_with_observer(&mut network);
    let [member_count, observer_count] =
        [&network.nodes[0], &observer].map(|node| count_creations(node, network.now, 1));
    assert!(member_count > 400, "{member_count} accounts do not include the reserve");
    assert_eq!(observer_count, member_count);
}

#[test]
#[should_panic(expected = "a dust wallet does not prevent signer changes and first lanes")]
fn known_issue_one_dust_wallet_prevents_signer_changes_and_first_lanes() {
    let [control_results, results] = [0, 600].map(|dust_payment_count| {
        let accounts = encode_accounts([(0, 1), (1, 10_000), (2, 10_000), (3, 10_u64.pow(15))]);
        let mut network = start_network(TestChain::from_accounts(1, accounts, 262_144), |_| {});
        let recipients = (FIRST_NEW_WALLET..).take(dust_payment_count);
        network.submit_entries(0, recipients.map(|recipient| create_payment(0, recipient, 1, 0)));
        (0..2).for_each(|_| _ = network.run_slot(0));
        let transactions =
            [create_rotation(COMPLIANCE, &[11], 1), open_lane(1, 1), create_rotation(2, &[12], 1)];
        network.submit_transactions(0, &transactions)
    });
    assert_eq!(control_results, ["admitted"; 3]);
    assert_eq!(
        results, control_results,
        "a dust wallet does not prevent signer changes and first lanes"
    );
}

#[test]
#[should_panic(expected = "a declined payroll uses no allowance")]
fn known_issue_a_declined_payroll_uses_its_allowance() {
    let [control_count, count] = [0, 1].map(|payroll_count| {
        let mut network = create_limited_network();
        let recipients = FIRST_NEW_WALLET..FIRST_NEW_WALLET + 60;
        let payroll = Transaction { operations: create_transfers(recipients), ..open_lane(0, 1) };
        // Both have the first position of the lane.
        let transactions = &[open_lane(0, 1), payroll][..1 + payroll_count];
        for transaction in transactions {
            assert_eq!(
                network.submit_transactions(0, std::slice::from_ref(transaction)),
                ["admitted"]
            );
        }
        let expected_outcomes = &[Outcome::Paid, Outcome::LaneConflict][..transactions.len()];
        assert_eq!(list_outcomes(&network.run_slot(0).0), expected_outcomes);
        (0..12).for_each(|_| _ = network.run_slot(0));
        count_creations(&network.nodes[0], network.now, 0)
    });
    assert!(control_count > 300, "{control_count} accounts are below the allowance");
    assert_eq!(count, control_count, "a declined payroll uses no allowance");
}

#[test]
#[should_panic(expected = "lanes use a sender's allowance at an observer too")]
fn known_issue_an_observer_grants_the_allowance_for_lanes_again() {
    let [control_counts, counts] = [0, 100].map(|lane_count| {
        let mut network = create_limited_network();
        let mut transactions = Vec::from_iter((1..=lane_count).map(|lane| open_lane(0, lane)));
        let recipients = FIRST_NEW_WALLET..FIRST_NEW_WALLET + 50;
        transactions.push(create_transaction(0, create_transfers(recipients)));
        let results = network.submit_transactions(0, &transactions);
        assert_eq!(results, vec!["admitted"; transactions.len()]);
        let observer = run_slot_with_observer(&mut network);
        [&network.nodes[0], &observer].map(|node| count_creations(node, network.now, 0))
    });
    assert_eq!(control_counts[1], control_counts[0]);
    assert!(counts[0] < control_counts[0], "the member has not charged the lanes");
    assert_eq!(counts[1], counts[0], "lanes use a sender's allowance at an observer too");
}
