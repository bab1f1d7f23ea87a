//! Requests whose signatures take long to verify delay no other client.

use std::collections::{BTreeMap, VecDeque};

use slotfin_mempool::{
    Answer, ClientId, Pool, PoolInput, PoolOutput, PoolTask, PoolTime, Refusal, TaskClass,
    Undecided,
};
use slotfin_types::{Payment, PaymentSignature};

use crate::fixture::{BAD_SIGNATURE, create_payment};
use crate::network::TestNetwork;

/// The CPU time of a signature that bisection must find, with AVX2.
const INVALID_SIGNATURE_US: u64 = 240;

/// A sole node with one thread for clients' requests, in virtual time.
struct OneThreadNode {
    pool: Pool,
    uptime_ms: u64,
    tasks: VecDeque<PoolTask>,
    /// When the first of `tasks` ends.
    end_ms: Option<u64>,
    answers: BTreeMap<u64, Answer>,
}

impl OneThreadNode {
    fn new() -> Self {
        let pool = TestNetwork::new(1, 262_144).nodes.remove(0).machine.into_inner();
        Self { pool, uptime_ms: 0, tasks: VecDeque::new(), end_ms: None, answers: BTreeMap::new() }
    }

    fn pass_input(&mut self, input: PoolInput) {
        self.pool.handle_input(PoolTime::from_clock(self.uptime_ms), input);
        while let Some(output) = self.pool.poll_output() {
            match output {
                PoolOutput::Run(task) if task.get_class() == TaskClass::Submissions => {
                    self.tasks.push_back(task);
                }
                PoolOutput::Run(task) => self.pass_input(PoolInput::TaskDone(task.run())),
                PoolOutput::Write(_) => self.pass_input(PoolInput::WriteDone(0)),
                _ => {}
            }
        }
        self.answers.extend(std::iter::from_fn(|| self.pool.poll_answer()));
    }

    fn advance_clock(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.uptime_ms += 1;
            self.pass_input(PoolInput::Tick);
            while let Some(task) = self.tasks.front() {
                let task_us = task.compute_size().signature_count as u64 * INVALID_SIGNATURE_US;
                if *self.end_ms.get_or_insert(self.uptime_ms + task_us / 1_000) > self.uptime_ms {
                    break;
                }
                self.end_ms = None;
                let result = self.tasks.pop_front().unwrap().run();
                self.pass_input(PoolInput::TaskDone(result));
            }
        }
    }
}

fn create_forged_payment(reference: u64) -> Payment {
    let mut signature = [0; 64];
    signature[0] = BAD_SIGNATURE;
    Payment { signature: PaymentSignature(signature), ..create_payment(0, 1, 1, reference) }
}

#[test]
fn a_flood_of_invalid_signatures_fails_no_payment_of_another_client() {
    let mut node = OneThreadNode::new();
    for step in 0..120 {
        let flood = Vec::from_iter((0..4_000).map(create_forged_payment));
        node.pass_input(PoolInput::Submit(1_000 + step, ClientId(1), flood));
        // The first checks of the flood show the node what its signatures cost.
        if step >= 40 {
            let payment = create_payment(step, 1, 1, 0);
            node.pass_input(PoolInput::Submit(step, ClientId(2), vec![payment]));
        }
        node.advance_clock(50);
    }
    node.advance_clock(1_000);
    for step in 40..120 {
        let answer = &node.answers[&step];
        assert!(matches!(answer.as_deref(), Ok([Ok(_)])), "payment {step}: {answer:?}");
    }
}

#[test]
fn a_request_that_is_verified_in_parts_has_its_results_in_order() {
    let mut node = OneThreadNode::new();
    let is_forged = |index| index % 700 == 0;
    let payments = Vec::from_iter((0..1_200).map(|index| match is_forged(index) {
        true => create_forged_payment(index),
        false => create_payment(index % 1_000, 1, 1, index),
    }));
    let chain_id = TestNetwork::new(1, 262_144).chain.spec.chain_id;
    let expected = Vec::from_iter(payments.iter().zip(0..).map(|(payment, index)| {
        if is_forged(index) {
            Err(Refusal::BadSignature)
        } else {
            Ok(payment.compute_id(&chain_id))
        }
    }));
    node.pass_input(PoolInput::Submit(0, ClientId(1), payments));
    node.advance_clock(1_000);
    let results = node.answers[&0].clone().unwrap().into_iter();
    assert_eq!(
        Vec::from_iter(results.map(|result| result.map(|admission| admission.id))),
        expected
    );
}

#[test]
fn requests_that_no_thread_prepares_are_bounded_and_large_ones_give_way() {
    let mut node = OneThreadNode::new();
    let mut submit_payments = |id, count| {
        let payments = vec![create_payment(0, 1, 1, id); count];
        node.pass_input(PoolInput::Submit(id, ClientId(id), payments));
        node.answers.remove(&id)
    };
    let answers = Vec::from_iter((0..40).map(|id| submit_payments(id, 4_096)));
    assert!(answers[..32].iter().all(Option::is_none));
    assert!(answers[32..].iter().all(|answer| *answer == Some(Err(Undecided::from_count(4_096)))));
    assert_eq!(submit_payments(40, 1), None);
    node.advance_clock(2_000);
    node.pass_input(PoolInput::Submit(41, ClientId(41), vec![create_payment(1, 1, 1, 0); 100]));
    assert_eq!(node.answers.get(&41), None, "the limit outlasts its requests");
}
