//! A payment is acknowledged only if it can reach a block by its expiry slot.

use slotfin_mempool::{ClientId, PoolInput, Undecided};
use slotfin_types::Payment;
use slotfin_types::api::ErrorCode;

use crate::blocks::omits_payments;
use crate::fixture::{SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

#[test]
fn a_payment_is_acknowledged_until_1_500_ms_before_its_expiry_slot_and_then_included() {
    let (mut test, mut acknowledged_count) = (TestIntake::new(4, []), 0);
    for time in (500..3_900).step_by(100) {
        test.network.advance_clock(time);
        let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, time) };
        let code = test.send_request([payment]).0.unwrap()[0].err().map(|error| error.get_code());
        assert_eq!(code, (time >= 2_500).then_some(ErrorCode::Overloaded), "at {time} ms");
        acknowledged_count += usize::from(code.is_none());
    }
    assert_eq!(test.network.run_slot(1).0.ids.len(), acknowledged_count);
}

#[test]
fn a_refusal_says_expired_only_once_the_expiry_slot_is_finalized() {
    let mut test = TestIntake::new(4, []);
    let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, 0) };
    test.network.advance_clock(2 * SLOT_MS + 100);
    for expected_code in [ErrorCode::Overloaded, ErrorCode::Expired] {
        assert_eq!(
            test.send_request([payment]).0.unwrap()[0].unwrap_err().get_code(),
            expected_code
        );
        test.network.run_slot(1);
    }
}

#[test]
fn a_retry_that_is_replicated_too_late_for_its_last_block_stays_undecided() {
    let mut test = TestIntake::new(4, 1..4);
    let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, 0) };
    assert!(!test.is_acknowledged(payment));
    test.network.advance_clock(SLOT_MS - 50);
    test.network.isolated_nodes.clear();
    assert_eq!(test.send_request([payment]).0, Err(Undecided::from_count(1)));
}

/// Submits one payment for each of `expiry_slots` at `time`, to a node whose clock is 900 ms behind.
/// Returns whether each is acknowledged.
fn submit_at_slow_clock(time: u64, expiry_slots: &[u32]) -> Vec<bool> {
    let nodes = TestIntake::new(4, []).network.nodes;
    let payments = (0..).zip(expiry_slots).map(|(reference, &expiry_slot)| Payment {
        expiry_slot,
        ..create_payment(0, 1, 5, reference)
    });
    nodes[0].pass_input(time - 900, PoolInput::Submit(0, ClientId(0), payments.collect()));
    let batches = nodes[0].handle_tick(time - 875);
    for holder in &nodes[1..3] {
        for batch in &batches {
            holder.pass_input(time + 25, PoolInput::Packet(nodes[0].index, batch.packet.clone()));
        }
        for answer in holder.handle_tick(time + 50) {
            nodes[0].handle_packet(time - 850, holder.index, &answer.packet);
        }
    }
    nodes[0].handle_tick(time);
    assert!(nodes[0].pool.get_stats().counters.sealed_batches <= 2);
    match nodes[0].machine.borrow_mut().poll_answer().unwrap().1 {
        Ok(results) => results.iter().map(Result::is_ok).collect(),
        Err(Undecided { results }) => {
            results.iter().map(|result| matches!(result, Some(Ok(_)))).collect()
        }
    }
}

/// The proposer's clock may be 900 ms ahead.
#[test]
fn a_slow_clock_acknowledges_no_payment_whose_last_block_a_fast_clock_has_built() {
    assert_eq!(submit_at_slow_clock(2_500, &[1]), [true]);
    assert_eq!(submit_at_slow_clock(SLOT_MS - 900, &[1]), [false]);
}

#[test]
fn a_denial_for_a_near_expiry_leaves_no_other_payment_undecided() {
    assert_eq!(submit_at_slow_clock(SLOT_MS - 900, &[1, 15, 1, 15]), [false, true, false, true]);
}

/// Submits `count` payments to `origin` in batches of 100, and waits for their grants.
fn submit_burst(network: &mut TestNetwork, origin: usize, count: u64, expiry_slot: u32) {
    for _ in 0..count / 100 {
        let (now, reference) = (network.now, network.now * 100);
        let payments = (0..100).map(|index| create_payment(100 + index, 0, 1, reference + index));
        network.nodes[origin]
            .submit_payments(now, payments.map(|payment| Payment { expiry_slot, ..payment }));
        network.advance_clock(now + 60);
    }
}

/// The expiring payments of node 2 precede all others, and its later ones could fill the block.
#[test]
fn an_expiring_burst_leaves_the_shares_that_voters_require() {
    for (node_count, expiring_count) in [(6, 300), (6, 500), (40, 500)] {
        let mut network = TestNetwork::new(node_count, 1_000);
        submit_burst(&mut network, 2, expiring_count, 1);
        submit_burst(&mut network, 2, 700, 20);
        let ids = Vec::from_iter(
            (3..6).map(|node| network.submit_payment(node, create_payment(node as u64, 1, 5, 0))),
        );
        network.advance_clock(SLOT_MS);
        let block = network.nodes[0].build_on_tip(1).0;
        let case = format!("{expiring_count} expiring payments, {node_count} nodes");
        assert!(!omits_payments(&mut network, &block), "{case}");
        assert!(ids.iter().all(|id| block.ids.contains(id)), "{case}");
        let expiring = block.block.payments.iter().filter(|payment| payment.expiry_slot == 1);
        assert_eq!(expiring.count() as u64, expiring_count, "{case}");
    }
}
