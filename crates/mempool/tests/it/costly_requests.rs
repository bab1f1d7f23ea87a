//! Requests whose signatures take long to verify delay no other client.

use std::collections::{BTreeMap, VecDeque};

use slotfin_mempool::{
    Answer, ClientId, CoreUsage, Pool, PoolInput, PoolOutput, PoolTask, PoolTime, Refusal,
    TaskClass, Undecided,
};
use slotfin_types::{Payment, PaymentSignature};

use crate::fixture::{BAD_SIGNATURE, create_payment};
use crate::network::TestNetwork;

/// The CPU time of a signature that bisection must find, with AVX2.
const INVALID_SIGNATURE_US: u64 = 240;
const VALID_SIGNATURE_US: u64 = 20;

/// A sole node with one thread for clients' requests, in virtual time.
struct OneThreadNode {
    pool: Pool,
    uptime_ms: u64,
    /// The CPU time of each signature in a task.
    signature_us: u64,
    tasks: VecDeque<PoolTask>,
    /// When the first of `tasks` ends.
    end_ms: Option<u64>,
    answers: BTreeMap<u64, Answer>,
}

impl OneThreadNode {
    fn new() -> Self {
        let pool = TestNetwork::new(1, 262_144).nodes.remove(0).machine.into_inner();
        let (uptime_ms, tasks, end_ms, answers) = Default::default();
        Self { pool, uptime_ms, signature_us: INVALID_SIGNATURE_US, tasks, end_ms, answers }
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
                let task_us = task.compute_size().signature_count as u64 * self.signature_us;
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

/// The payments that a client has admitted, of `batch_count` valid batches at intervals of `period_ms`,
/// after it has sent `forged_count` invalid signatures.
fn count_admitted(usage: CoreUsage, forged_count: u64, batch_count: u64, period_ms: u64) -> usize {
    let mut node = OneThreadNode::new();
    let forged = Vec::from_iter((0..forged_count).map(create_forged_payment));
    node.pass_input(PoolInput::Submit(batch_count, ClientId(1), forged));
    node.advance_clock(500);
    node.signature_us = VALID_SIGNATURE_US;
    node.pass_input(PoolInput::CoreUsage(usage));
    for id in 0..batch_count {
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, id)).collect();
        node.pass_input(PoolInput::Submit(id, ClientId(1), payments));
        node.advance_clock(period_ms);
    }
    node.advance_clock(1_000);
    let results = (0..batch_count).flat_map(|id| node.answers[&id].iter().flatten());
    results.filter(|result| result.is_ok()).count()
}

#[test]
fn earlier_invalid_signatures_shorten_no_queue_for_valid_ones() {
    assert_eq!(count_admitted(CoreUsage::default(), 1_000, 8, 0), 8_000);
}

#[test]
fn valid_signatures_take_only_their_own_time_from_the_budget_beside_consensus() {
    let usage = CoreUsage { core_count: 2, consensus_count: 2 };
    assert_eq!(count_admitted(usage, 1, 18, 111), 18_000);
}

#[test]
fn invalid_signatures_take_their_whole_time_from_the_budget_beside_consensus() {
    let mut node = OneThreadNode::new();
    node.pass_input(PoolInput::CoreUsage(CoreUsage { core_count: 1, consensus_count: 1 }));
    let mut verified_count = 0;
    for id in 0..80 {
        let flood = Vec::from_iter((0..1_000).map(create_forged_payment));
        node.pass_input(PoolInput::Submit(id, ClientId(1), flood));
        node.advance_clock(100);
    }
    for result in node.answers.values().flatten().flatten() {
        verified_count += u64::from(*result == Err(Refusal::BadSignature));
    }
    let busy_ms = verified_count * INVALID_SIGNATURE_US / 1_000;
    assert!((200..2_000).contains(&busy_ms), "the checks took {busy_ms} of 8,000 ms");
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
