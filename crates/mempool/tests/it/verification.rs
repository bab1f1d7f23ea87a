//! The order and the groups in which peers' batches are verified.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use slotfin_mempool::wire::{BatchMessage, BatchStream, encode_batches};
use slotfin_mempool::{
    BatchKeys, ClientId, CoreUsage, MAX_RUNNING_TASKS, Pool, PoolInput, PoolOutput, PoolSetup,
    PoolTime, Resolution, SignedRoot, TaskClass,
};
use slotfin_types::{Hash, NodeIdentity, NodeIndex, Packet, RelayTree, Slot};

use crate::fixture::{SLOT_MS, TestChain, create_payment, create_resolver};

/// One batch of `payment_count` payments from each of `origins`.
fn seal_batches(
    chain: &TestChain,
    origins: Range<u32>,
    stream_number: u32,
    payment_count: u64,
) -> Vec<BatchMessage> {
    Vec::from_iter(origins.map(|origin| {
        let payments = (0..payment_count)
            .map(|sender| create_payment(sender, origin.into(), 5, stream_number.into()));
        BatchStream::new(chain.spec.chain_id, NodeIndex(origin), stream_number)
            .seal_batch(&chain.get_keys(origin), payments.collect())
    }))
}

fn encode_packet(needs_relay: bool, batches: &[BatchMessage]) -> Packet {
    let batches = batches.iter().map(|batch| (&batch.seal, batch.payments.iter()));
    encode_batches(Slot(0), needs_relay, batches)
}

fn create_broadcast(relay: u32, batches: &[BatchMessage]) -> PoolInput {
    let (origin, (members, spared, signature)) = (NodeIndex(relay), Default::default());
    let tree =
        RelayTree { origin, origin_fanout: 1, fanout: 1, rotation: 0, members, spared, signature };
    PoolInput::Packet(origin, Packet { relay: Some(tree.into()), ..encode_packet(false, batches) })
}

/// Applies `inputs` at `now`, and returns the class of each signature check that they start.
fn run_checks(
    pool: &mut Pool,
    now: u64,
    inputs: impl IntoIterator<Item = PoolInput>,
) -> Vec<TaskClass> {
    let (time, mut classes) = (PoolTime::from_clock(now), Vec::new());
    inputs.into_iter().for_each(|input| pool.handle_input(time, input));
    while let Some(output) = pool.poll_output() {
        if let PoolOutput::Run(task) = output {
            classes.extend((task.compute_size().signature_count > 0).then(|| task.get_class()));
            pool.handle_input(time, PoolInput::TaskDone(task.run()));
        }
    }
    classes
}

#[test]
fn a_batch_within_its_share_does_not_wait_for_the_verification_of_a_flood() {
    let chain = TestChain::new(4, 1_000, 262_144);
    let (mut pool, time) = (chain.start_node(0, 0).machine.into_inner(), PoolTime::from_clock(0));
    let create_input = |origin, stream_number: u32, payment_count| {
        let payments =
            (0..payment_count).map(|sender| create_payment(sender, 1, 5, stream_number.into()));
        let batch = BatchStream::new(chain.spec.chain_id, NodeIndex(origin), stream_number)
            .seal_batch(&chain.get_keys(origin), payments.collect());
        PoolInput::Packet(NodeIndex(origin), batch.to_packet(Slot(0)))
    };
    for stream_number in 1..=4 * MAX_RUNNING_TASKS as u32 {
        pool.handle_input(time, create_input(1, stream_number, 1_000));
        // The flood's tasks never end.
        while pool.poll_output().is_some() {}
    }
    pool.run_inline(time, create_input(2, 0, 100));
    assert_eq!(pool.get_view().get_stats().pending_payments, 100);
}

#[test]
fn a_relay_has_the_shares_of_the_origins_whose_latest_batches_it_has_broadcast() {
    let chain = TestChain::new(200, 1_000, 262_144);
    let mut pool = chain.start_node(0, 0).machine.into_inner();
    let (within_share, excess) = (TaskClass::Batches, TaskClass::ExcessBatches);
    let cases = [(1, excess), (1, within_share), (2, excess), (2, within_share), (1, excess)];
    for (stream_number, (relay, expected_class)) in (0..).zip(cases) {
        let input = create_broadcast(relay, &seal_batches(&chain, 10..30, stream_number, 4));
        assert_eq!(run_checks(&mut pool, 0, [input]), [expected_class], "packet {stream_number}");
    }
}

#[test]
fn replayed_batches_give_their_sender_no_share() {
    let chain = TestChain::new(200, 1_000, 262_144);
    let mut pool = chain.start_node(0, 0).machine.into_inner();
    let mut batches = seal_batches(&chain, 10..30, 0, 4);
    run_checks(&mut pool, 0, [1, 2].map(|relay| create_broadcast(relay, &batches)));
    batches.extend(seal_batches(&chain, 2..3, 0, 100));
    let classes = run_checks(&mut pool, 0, [create_broadcast(2, &batches)]);
    assert_eq!(classes, [TaskClass::ExcessBatches]);
}

#[test]
fn the_answer_for_a_proposal_does_not_wait_for_a_backlog() {
    let chain = TestChain::new(40, 1_000, 262_144);
    let (mut proposer, mut voter) = (chain.start_node(1, 0), chain.start_node(0, 0));
    proposer.submit_payments(0, (0..500).map(|sender| create_payment(sender, 1, 1, 0)));
    proposer.handle_tick(1_000);
    let proposal = proposer.build_on_tip(1);
    let (header, resolver) = (&proposal.0.block.header, &mut create_resolver(&proposal));
    assert_eq!(header.payment_count, 500);
    let usage = CoreUsage { core_count: 1, consensus_count: 1 };
    voter.pass_input(SLOT_MS, PoolInput::CoreUsage(usage));
    for batch in seal_batches(&chain, 2..40, 0, 200) {
        voter.handle_packet(SLOT_MS, batch.seal.header.position.origin, &batch.to_packet(Slot(0)));
    }
    voter.port.resolve_manifest(SLOT_MS, header, resolver);
    voter.port.request_batches(SLOT_MS, header, resolver);
    voter.pass_events();
    for request in voter.take_packets() {
        for answer in proposer.handle_packet(SLOT_MS, voter.index, &request.packet) {
            voter.handle_packet(SLOT_MS, proposer.index, &answer.packet);
        }
    }
    voter.handle_tick(SLOT_MS + 150);
    let resolution = voter.port.resolve_manifest(SLOT_MS + 150, header, resolver);
    assert!(matches!(resolution, Resolution::Ready(_)));
    assert!((1_500..2_500).contains(&voter.pool.get_stats().pending_payments));
}

#[test]
fn only_a_heavy_load_is_verified_and_sealed_in_longer_periods() {
    for (count_per_ms, expected_checks, expected_seal_count) in [(9, 45..55, 1), (20, 22..32, 0)] {
        let chain = TestChain::new(4, 1_000, 262_144);
        let (mut pool, mut check_count) = (chain.start_node(0, 0).machine.into_inner(), 0);
        for now in 1_000..2_505 {
            let origin = 1 + now as u32 % 3;
            let batch = seal_batches(&chain, origin..origin + 1, now as u32, count_per_ms);
            let input = PoolInput::Packet(NodeIndex(origin), batch[0].to_packet(Slot(0)));
            let classes = run_checks(&mut pool, now, [input]);
            check_count += if now >= 2_005 { classes.len() } else { 0 };
        }
        assert!(expected_checks.contains(&check_count), "{check_count} at {count_per_ms} a ms");
        let payments = (0..100).map(|sender| create_payment(sender, 0, 5, 0)).collect();
        run_checks(&mut pool, 2_505, [PoolInput::Submit(0, ClientId(0), payments)]);
        for (now, expected) in [(2_506, expected_seal_count), (2_525, 1)] {
            run_checks(&mut pool, now, [PoolInput::Tick]);
            assert_eq!(pool.get_view().get_stats().counters.sealed_batches, expected);
        }
    }
}

#[test]
fn only_a_network_with_samples_verifies_broadcasts_in_longer_periods() {
    for (node_count, expected_count) in [(128, 40), (129, 11)] {
        let chain = TestChain::new(node_count, 1_000, 262_144);
        let (mut pool, mut check_count) = (chain.start_node(0, 0).machine.into_inner(), 0);
        for now in 1_000..1_450 {
            let origin = now as u32 / 10 - 90;
            let input = match now % 10 == 0 && now < 1_400 {
                true => create_broadcast(origin, &seal_batches(&chain, origin..origin + 1, 0, 1)),
                false => PoolInput::Tick,
            };
            check_count += run_checks(&mut pool, now, [input]).len();
        }
        assert_eq!(pool.get_view().get_stats().pending_payments, 40);
        assert_eq!(check_count, expected_count, "{node_count} nodes");
    }
}

/// Rejects all seals, and records the number in each check.
#[derive(Default)]
struct RecordingKeys(Mutex<Vec<usize>>);

impl BatchKeys for RecordingKeys {
    fn sign_batch(&self, _: &Hash) -> [u8; 64] {
        [0; 64]
    }

    fn verify_batch(&self, _: &NodeIdentity, _: &Hash, _: &[u8; 64]) -> bool {
        false
    }

    fn verify_batches(&self, entries: &[SignedRoot]) -> Vec<bool> {
        self.0.lock().push(entries.len());
        vec![false; entries.len()]
    }
}

#[test]
fn a_forged_seal_either_has_a_check_of_its_own_or_penalizes_its_source() {
    let (chain, keys) = (TestChain::new(4, 1_000, 262_144), Arc::new(RecordingKeys::default()));
    let mut pool = Pool::new(PoolSetup {
        sets: chain.spec.clone().into(),
        config: Default::default(),
        node: NodeIndex(0),
        state: chain.start_node(0, 0).ledger.get_reader(),
        verifier: Arc::new(|payments| vec![true; payments.len()]),
        keys: keys.clone(),
        seed: [0; 32],
    });
    let batches = seal_batches(&chain, 2..3, 0, 1);
    for expected_sizes in [&[2, 1][..], &[1]] {
        let inputs = [
            create_broadcast(1, &batches),
            PoolInput::Packet(NodeIndex(2), encode_packet(true, &batches)),
            PoolInput::Packet(NodeIndex(3), encode_packet(false, &batches)),
        ];
        run_checks(&mut pool, 0, inputs);
        assert_eq!(std::mem::take(&mut *keys.0.lock()), expected_sizes);
    }
}
