//! A payment is acknowledged only if it can reach a block by its expiry slot.

use slotfin_mempool::{ClientId, PoolInput, Undecided};
use slotfin_types::Payment;

use crate::fixture::{SLOT_MS, create_payment};
use crate::intake::TestIntake;

#[test]
fn a_payment_is_acknowledged_until_1_500_ms_before_its_expiry_slot_and_then_included() {
    let (mut test, mut acknowledged_count) = (TestIntake::new(4, []), 0);
    for time in (500..3_900).step_by(100) {
        test.network.advance_clock(time);
        let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, time) };
        let code = test.send_request([payment]).0.unwrap()[0].err().map(|error| error.get_code());
        assert_eq!(code, (time >= 2_500).then_some("overloaded"), "at {time} ms");
        acknowledged_count += usize::from(code.is_none());
    }
    assert_eq!(test.network.run_slot(1).0.ids.len(), acknowledged_count);
}

#[test]
fn a_refusal_says_expired_only_once_the_expiry_slot_is_finalized() {
    let mut test = TestIntake::new(4, []);
    let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, 0) };
    test.network.advance_clock(2 * SLOT_MS + 100);
    for expected_code in ["overloaded", "expired"] {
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

/// The clocks of the entry node and of the proposer are 900 ms behind and ahead of the others.
#[test]
fn a_slow_clock_acknowledges_no_payment_whose_last_block_a_fast_clock_has_built() {
    for (time, is_expected) in [(2_500, true), (SLOT_MS - 900, false)] {
        let nodes = TestIntake::new(4, []).network.nodes;
        let payment = Payment { expiry_slot: 1, ..create_payment(0, 1, 5, 0) };
        nodes[0].pass_input(time - 900, PoolInput::Submit(0, ClientId(0), vec![payment]));
        let batch = nodes[0].handle_tick(time - 875).remove(0).packet;
        for holder in &nodes[1..3] {
            holder.pass_input(time + 25, PoolInput::Packet(nodes[0].index, batch.clone()));
            for answer in holder.handle_tick(time + 50) {
                nodes[0].handle_packet(time - 850, holder.index, &answer.packet);
            }
        }
        nodes[0].handle_tick(time);
        let (_, answer) = nodes[0].machine.borrow_mut().poll_answer().unwrap();
        assert_eq!(matches!(answer.as_deref(), Ok([Ok(_)])), is_expected, "{answer:?} at {time}");
    }
}
