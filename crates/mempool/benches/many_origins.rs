//! Measures the thread of one pool in a network of 1,000 origins, whose batches hold a few payments.
//! Tasks are left out, because they run on other threads. It also measures a stall of finality, and
//! the attempts to import a block whose batches are incomplete.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

#[path = "../../ledger/tests/it/fixture.rs"]
mod fixture;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use fixture::{SLOT_MS, TestChain, TestNode, create_payment, create_resolver};
use rand::distr::{Distribution as _, weighted::WeightedIndex};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_mempool::{PoolInput, PoolOutput, PoolTime, Resolution};
use slotfin_types::{NodeIndex, Outgoing, Packet, Slot, Topic};

/// The allocator of the node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODE_COUNT: u32 = 1_000;
const WALLET_COUNT: u64 = 2_000;
const SLOT_COUNT: u64 = 5;
/// The packets of this time reach the measured pool together.
const STEP_MS: u64 = 10;
const RELAY_COUNT: u32 = 16;
const RELAY_PERIOD_MS: u64 = 100;
/// The slots without new batches that end a stall.
const IDLE_SLOT_COUNT: u64 = 3;
const CHAIN_TICK_MS: usize = 25;
const FINALITY_OFFSET_MS: u64 = 2_400;
/// Stands for the other threads of a node, which evict the pool from the core's caches.
const EVICTED_BYTES: usize = 4 << 20;

/// Returns the pool's time for `inputs` and their tasks' results, and the packets that it sends.
#[inline(never)]
fn run_step(node: &TestNode, now: u64, mut inputs: Vec<PoolInput>) -> (Duration, Vec<Outgoing>) {
    let (mut pool, mut duration, mut packets) =
        (node.machine.borrow_mut(), Duration::ZERO, Vec::new());
    while !inputs.is_empty() {
        let start = Instant::now();
        inputs.drain(..).for_each(|input| pool.handle_input(PoolTime::from_clock(now), input));
        let outputs = Vec::from_iter(std::iter::from_fn(|| pool.poll_output()));
        duration += start.elapsed();
        for output in outputs {
            match output {
                PoolOutput::Run(task) => inputs.push(PoolInput::TaskDone(task.run())),
                PoolOutput::Write(_) => inputs.push(PoolInput::WriteDone(0)),
                PoolOutput::Send(outgoing) => packets.push(outgoing),
                _ => {}
            }
        }
    }
    (duration, packets)
}

/// The packets that reach node 0 in each step, from origins with the customer's skew.
fn generate_batches(chain: &TestChain, tps: u64) -> Vec<Vec<PoolInput>> {
    let mut origins = Vec::from_iter((1..NODE_COUNT).map(|index| chain.start_node(index, 0)));
    let weights =
        WeightedIndex::new((1..NODE_COUNT).map(|rank| f64::from(rank).powf(-0.7))).unwrap();
    let (mut rng, mut bodies) = (ChaCha8Rng::seed_from_u64(1), HashSet::new());
    Vec::from_iter((0..SLOT_COUNT * SLOT_MS).step_by(STEP_MS as usize).map(|now| {
        for _ in 0..tps * STEP_MS / 1_000 {
            let [sender, recipient] = [0; 2].map(|_| rng.random_range(0..WALLET_COUNT));
            let payment = create_payment(sender, recipient, 1, rng.random());
            origins[weights.sample(&mut rng)].submit_payments(now, [payment]);
        }
        let mut inputs = Vec::new();
        for origin in &mut origins {
            if now % SLOT_MS == 0 {
                origin.port.set_finalized_checkpoint(Slot(now / SLOT_MS));
                origin.pass_events();
            }
            if origin.machine.borrow().get_next_wakeup() <= now {
                origin.pass_input(now, PoolInput::Tick);
            }
            // Nothing confirms a batch, so its origin repeats it.
            let packets = (origin.take_packets().into_iter().map(|outgoing| outgoing.packet))
                .filter(|it| it.topic == Topic::Payments && bodies.insert(it.body.clone()));
            inputs.extend(packets.map(|packet| PoolInput::Packet(origin.index, packet)));
        }
        inputs
    }))
}

/// Joins the origins' packets into those of the relays, whose distances differ.
fn relay_batches(steps: &[Vec<PoolInput>]) -> Vec<Vec<PoolInput>> {
    let mut bodies = vec![vec![0_u8]; RELAY_COUNT as usize];
    Vec::from_iter((0..).step_by(STEP_MS as usize).zip(steps).map(|(now, inputs)| {
        for input in inputs {
            if let PoolInput::Packet(origin, packet) = input {
                bodies[(origin.0 % RELAY_COUNT) as usize].extend(&packet.body[1..]);
            }
        }
        let due = (0..).zip(&mut bodies).filter(|(relay, body)| {
            body.len() > 1 && (now + u64::from(*relay) * STEP_MS).is_multiple_of(RELAY_PERIOD_MS)
        });
        Vec::from_iter(due.map(|(relay, body)| {
            let body = std::mem::replace(body, vec![0]).into();
            let packet =
                Packet { body, ..Packet::new(Topic::Payments, Slot(now / SLOT_MS), &0_u8) };
            PoolInput::Packet(NodeIndex(relay + 1), packet)
        }))
    }))
}

/// Prints the pool's time in each slot. If `is_stalled`, no block is finalized.
fn measure_pool(chain: &TestChain, tps: u64, mut steps: Vec<Vec<PoolInput>>, is_stalled: bool) {
    let (mut node, mut reports, mut block) = (chain.start_node(0, 0), Vec::new(), None);
    let slot_count = SLOT_COUNT + if is_stalled { IDLE_SLOT_COUNT } else { 0 };
    let (mut totals, mut cache) =
        (vec![Duration::ZERO; slot_count as usize], vec![0; EVICTED_BYTES]);
    steps.resize_with((slot_count * SLOT_MS / STEP_MS) as usize, Vec::new);
    for (now, mut inputs) in (0..).step_by(STEP_MS as usize).zip(steps) {
        if now % SLOT_MS == 0 && now > 0 {
            let (slot, parent_root) = (Slot(now / SLOT_MS), node.get_tip_root());
            block =
                Some(node.port.build_block(now, &mut node.ledger, slot, parent_root).unwrap().0);
        }
        if let Some(block) = block.take_if(|_| !is_stalled && now % SLOT_MS == FINALITY_OFFSET_MS) {
            node.ledger.finalize_block(&block.root).unwrap();
            node.port.remove_finalized(&block);
            node.port.set_finalized_checkpoint(block.block.header.slot);
        }
        inputs.extend(std::iter::from_fn(|| node.port.poll_event()).map(PoolInput::Block));
        inputs.extend(reports.drain(..).chain([PoolInput::Tick]));
        std::hint::black_box(&mut cache).iter_mut().step_by(64).for_each(|byte| *byte ^= 1_u8);
        let (duration, packets) = run_step(&node, now, inputs);
        totals[(now / SLOT_MS) as usize] += duration;
        reports.extend(reflect_reports(packets));
    }
    let batch_count = node.pool.get_stats().counters.received_batches / SLOT_COUNT;
    let finality = if is_stalled { "stalled" } else { "finalizing" };
    println!("{tps} payments a second, {finality}: {batch_count} batches a slot, {totals:.0?}");
}

/// Prints the time of a pool that lacks all batches which its peers report, as after a partition.
/// Its requests get no answer.
fn measure_repair(chain: &TestChain, steps: Vec<Vec<PoolInput>>) {
    let [holder, node] = [0; 2].map(|_| chain.start_node(0, 0));
    let mut totals = [Duration::ZERO; SLOT_COUNT as usize];
    for (now, inputs) in (0..).step_by(STEP_MS as usize).zip(steps) {
        let packets =
            run_step(&holder, now, inputs.into_iter().chain([PoolInput::Tick]).collect()).1;
        let inputs = reflect_reports(packets).chain([PoolInput::Tick]).collect();
        totals[(now / SLOT_MS) as usize] += run_step(&node, now, inputs).0;
    }
    let request_count = node.pool.get_stats().counters.requested_batches;
    println!("All batches missing: {request_count} requests, {totals:.0?}");
}

/// The reports that node 0 receives if its peers hold what it reports in `packets`. Their schedule
/// is a rotation.
fn reflect_reports(packets: Vec<Outgoing>) -> impl Iterator<Item = PoolInput> {
    let reports = packets.into_iter().filter(|it| it.packet.topic == Topic::PaymentControl);
    reports.flat_map(|Outgoing { recipients, packet }| {
        let senders = recipients.into_iter().map(|recipient| NodeIndex(NODE_COUNT - recipient.0));
        senders.map(move |sender| PoolInput::Packet(sender, packet.clone()))
    })
}

/// Attempts an import at each of the chain's ticks in one slot. The voter lacks the batches of one
/// origin in `origin_step`, and its requests get no answer.
fn measure_import_attempts(chain: &TestChain, steps: &[Vec<PoolInput>], origin_step: u32) {
    let [mut proposer, mut voter] = [NODE_COUNT, origin_step].map(|origin_step| {
        let node = chain.start_node(0, 0);
        for (now, inputs) in (0..SLOT_MS).step_by(STEP_MS as usize).zip(steps) {
            let packets = inputs.iter().filter_map(|input| match input {
                PoolInput::Packet(sender, packet) if !sender.0.is_multiple_of(origin_step) => {
                    Some(PoolInput::Packet(*sender, packet.clone()))
                }
                _ => None,
            });
            run_step(&node, now, packets.collect());
        }
        node
    });
    let proposal = proposer.build_on_tip(1);
    let (header, resolver) = (&proposal.0.block.header, &mut create_resolver(&proposal));
    let (mut chain_duration, mut pool_duration) = (Duration::ZERO, Duration::ZERO);
    for now in (SLOT_MS..2 * SLOT_MS).step_by(CHAIN_TICK_MS) {
        let start = Instant::now();
        let resolution = voter.port.resolve_manifest(now, header, resolver);
        assert!(matches!(resolution, Resolution::Missing { .. }), "no batch is missing");
        voter.port.request_batches(now, header, resolver);
        chain_duration += start.elapsed();
        // The pool's periodic passes are not part of an attempt.
        run_step(&voter, now, vec![PoolInput::Tick]);
        let events = std::iter::from_fn(|| voter.port.poll_event()).map(PoolInput::Block).collect();
        pool_duration += run_step(&voter, now, events).0;
    }
    println!(
        "{} payments, 1 origin in {origin_step} missing: chain {chain_duration:.1?}, pool {pool_duration:.1?} and {} requests in a slot",
        header.payment_count,
        voter.pool.get_stats().counters.requested_batches
    );
}

fn main() {
    let chain = TestChain::new(NODE_COUNT, WALLET_COUNT, 1 << 20);
    for tps in [3_000, 9_000] {
        let steps = generate_batches(&chain, tps);
        for origin_step in [50, 2] {
            measure_import_attempts(&chain, &steps, origin_step);
        }
        measure_repair(&chain, relay_batches(&steps));
        for is_stalled in [false, true] {
            measure_pool(&chain, tps, relay_batches(&steps), is_stalled);
        }
    }
}
