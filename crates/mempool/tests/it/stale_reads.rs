//! A block is finalized between a request's read of the state and its decision.

use slotfin_mempool::{Admission, ClientId, PoolInput, PoolOutput, PoolTime};
use slotfin_types::Topic;

use crate::fixture::{SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

#[test]
fn a_retry_that_is_finalized_in_the_queue_is_not_refused() {
    let (mut test, payment) = (TestIntake::new(4, []), create_payment(0, 1, 5, 1));
    assert!(test.is_acknowledged(payment));
    test.network.is_delivered = Box::new(|packet, _| packet.topic != Topic::Payments);
    assert!(test.send_request((0..1_000).map(|sender| create_payment(sender, 1, 5, 0))).0.is_err());
    let network = &mut test.network;
    network.advance_clock(SLOT_MS - 100);
    network.nodes[0].pass_input(network.now, PoolInput::Submit(7, ClientId(0), vec![payment]));
    let id = network.run_slot(1).0.ids[0];
    network.advance_clock(SLOT_MS + 300);
    let expected = Ok(vec![Ok(Admission { id, is_included: true })]);
    assert_eq!(network.nodes[0].machine.get_mut().poll_answer(), Some((7, expected)));
}

#[test]
fn a_payment_that_is_finalized_while_its_task_runs_is_not_refused() {
    let (mut network, payment) = (TestNetwork::new(4, 400), create_payment(0, 1, 5, 1));
    let id = network.submit_payment(0, payment);
    network.advance_clock(SLOT_MS - 100);
    let (time, pool) = (PoolTime::from_clock(network.now), network.nodes[0].machine.get_mut());
    pool.handle_input(time, PoolInput::Submit(7, ClientId(0), vec![payment]));
    let Some(PoolOutput::Run(task)) = pool.poll_output() else { panic!("expected a task") };
    let result = task.run();
    network.run_slot(1);
    let node = &network.nodes[0];
    node.submit_payments(network.now, (0..1_000).map(|sender| create_payment(sender, 1, 5, 0)));
    node.pass_input(network.now, PoolInput::TaskDone(result));
    network.advance_clock(SLOT_MS + 500);
    let expected = Ok(vec![Ok(Admission { id, is_included: true })]);
    assert_eq!(network.nodes[0].machine.get_mut().poll_answer(), Some((7, expected)));
}
