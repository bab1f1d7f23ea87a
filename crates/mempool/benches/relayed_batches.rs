//! Measures the verification of peers' batches with real signatures, at a node that gets the batches of
//! 1,000 origins from 10 relays. The argument `unframed` has the origins seal without a nonce.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::distr::{Distribution as _, weighted::WeightedIndex};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_crypto::{
    IdentityKey, WalletKey, get_thread_cpu_time, is_framed_root, verify_entries,
    verify_identity_signatures,
};
use slotfin_ledger::{FinalizedState, Ledger};
use slotfin_mempool::wire::{BatchMessage, BatchStream, encode_batches};
use slotfin_mempool::{
    BatchKeys, Pool, PoolInput, PoolOutput, PoolSetup, PoolTime, SignedRoot, TaskClass,
};
use slotfin_types::{
    ChainSpec, Genesis, Hash, NodeIdentity, NodeIndex, Reference, RelayTree, hash_parts,
};

/// The allocator of the node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODE_COUNT: usize = 1_000;
const WALLET_COUNT: u64 = 50_000;
const SLOT_COUNT: u64 = 2;
/// From each relay to the measured node. The second hop of a tree adds up to `MAX_JITTER_MS`.
const RELAY_DELAYS_MS: [u64; 10] = [2, 2, 35, 35, 60, 60, 80, 80, 120, 120];
const MAX_JITTER_MS: u64 = 20;
/// Stands for the other threads of a node, which evict the tasks' data from the core's caches.
const EVICTED_BYTES: usize = 4 << 20;

struct OriginKeys {
    key: IdentityKey,
    uses_nonce: bool,
}

impl BatchKeys for OriginKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        self.key.sign_root(signing_root)
    }

    fn is_preferred_root(&self, signing_root: &Hash) -> bool {
        !self.uses_nonce || is_framed_root(signing_root)
    }

    fn verify_batch(&self, origin: &NodeIdentity, root: &Hash, signature: &[u8; 64]) -> bool {
        self.verify_batches(&[(*origin, *root, *signature)]) == [true]
    }

    fn verify_batches(&self, entries: &[SignedRoot]) -> Vec<bool> {
        verify_identity_signatures(entries)
    }
}

/// The identity key of node `index` is that of wallet `index`.
fn create_keys(wallets: &[WalletKey], index: usize) -> OriginKeys {
    let uses_nonce = !std::env::args().any(|argument| argument == "unframed");
    OriginKeys { key: IdentityKey::from_seed(wallets[index].get_seed()), uses_nonce }
}

fn create_ledger(wallets: &[WalletKey]) -> (Arc<ChainSpec>, Ledger) {
    let accounts =
        Vec::from_iter(wallets.iter().flat_map(|wallet| {
            wallet.get_account().0.into_iter().chain(1_000_000_u64.to_le_bytes())
        }));
    let validators = (0..NODE_COUNT as u32).map(|node| (NodeIndex(node), 1));
    let mut genesis = Genesis {
        account_count: WALLET_COUNT,
        accounts_hash: hash_parts(&[&accounts]),
        ..Genesis::without_keys(NODE_COUNT, validators)
    };
    for (node, wallet) in genesis.nodes.iter_mut().zip(wallets) {
        node.identity = NodeIdentity(wallet.get_account().0);
    }
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let state = FinalizedState::from_genesis(&spec, &accounts[..], [0; 32]).unwrap();
    (spec.clone(), Ledger::new(spec, state))
}

/// The relays' packets by their arrival times, from origins with the customer's skew.
fn generate_packets(
    spec: &ChainSpec,
    wallets: &[WalletKey],
    tps: u64,
) -> BTreeMap<u64, Vec<PoolInput>> {
    let (timing, mut rng) = (spec.clock.timing, ChaCha8Rng::seed_from_u64(1));
    let weights = WeightedIndex::new((1..NODE_COUNT).map(|rank| (rank as f64).powf(-0.7))).unwrap();
    let mut origins = Vec::from_iter((1..NODE_COUNT).map(|index| {
        let stream = BatchStream::new(spec.chain_id, NodeIndex(index as u32), 0);
        (stream, create_keys(wallets, index), Vec::new(), 0)
    }));
    let mut relay_queues: [Vec<BatchMessage>; RELAY_DELAYS_MS.len()] = Default::default();
    let mut packets = BTreeMap::<_, Vec<_>>::new();
    for now in 1..=SLOT_COUNT * timing.slot_ms() {
        for _ in 0..tps / 1_000 {
            let [sender, recipient] = [0; 2].map(|_| &wallets[rng.random_range(0..wallets.len())]);
            let (account, reference) = (recipient.get_account(), Reference(rng.random()));
            let payment = sender.sign_payment(&spec.chain_id, account, 1, 20, reference);
            origins[weights.sample(&mut rng)].2.push(payment);
        }
        for (index, (stream, keys, payments, next_seal_ms)) in origins.iter_mut().enumerate() {
            if !payments.is_empty() && *next_seal_ms <= now {
                *next_seal_ms = now + timing.relayed_batch_period_ms(NODE_COUNT);
                let batch = stream.seal_batch(keys, std::mem::take(payments));
                relay_queues[index % RELAY_DELAYS_MS.len()].push(batch);
            }
        }
        if now % timing.relay_period_ms(NODE_COUNT) != 0 {
            continue;
        }
        for (index, (queue, delay_ms)) in relay_queues.iter_mut().zip(RELAY_DELAYS_MS).enumerate() {
            let batches = queue.iter().map(|batch| (&batch.seal, batch.payments.iter()));
            let mut packet = encode_batches(spec.clock.get_slot(now), false, batches);
            let origin = NodeIndex((NODE_COUNT - 1 - index) as u32);
            let (members, spared) = Default::default();
            packet.relay = Some(
                RelayTree {
                    origin,
                    origin_fanout: 1,
                    fanout: 1,
                    rotation: 0,
                    members,
                    spared,
                    signature: None,
                }
                .into(),
            );
            let arrival_ms = now + delay_ms + rng.random_range(0..MAX_JITTER_MS);
            packets.entry(arrival_ms).or_default().push(PoolInput::Packet(origin, packet));
            queue.clear();
        }
    }
    packets
}

fn measure_reception(wallets: &[WalletKey], tps: u64) {
    let (spec, ledger) = create_ledger(wallets);
    let (mut packets, chain_id) = (generate_packets(&spec, wallets, tps), spec.chain_id);
    let mut pool = Pool::new(PoolSetup {
        sets: spec.into(),
        config: Default::default(),
        node: NodeIndex(0),
        state: ledger.get_reader(),
        verifier: Arc::new(move |payments| verify_entries(&chain_id, payments)),
        keys: Arc::new(create_keys(wallets, 0)),
        seed: [0; 32],
    });
    let (mut cpu_time, mut cache) = (Duration::ZERO, vec![0; EVICTED_BYTES]);
    let [mut group_count, mut payment_count, mut seal_count, mut excess_count] = [0; 4];
    for now in 0..packets.last_key_value().unwrap().0 + 200 {
        let mut inputs = packets.remove(&now).unwrap_or_default();
        inputs.extend((pool.get_next_wakeup() <= now).then_some(PoolInput::Tick));
        while !inputs.is_empty() {
            inputs.drain(..).for_each(|input| pool.handle_input(PoolTime::from_clock(now), input));
            while let Some(output) = pool.poll_output() {
                match output {
                    PoolOutput::Run(task) if task.get_class() != TaskClass::Upkeep => {
                        let size = task.compute_size();
                        let is_excess = task.get_class() == TaskClass::ExcessBatches;
                        group_count += 1;
                        payment_count += size.signature_count;
                        seal_count += size.seal_count;
                        excess_count += usize::from(is_excess) * size.signature_count;
                        let bytes = std::hint::black_box(&mut cache).iter_mut();
                        bytes.step_by(64).for_each(|byte| *byte ^= 1_u8);
                        let start = get_thread_cpu_time();
                        inputs.push(PoolInput::TaskDone(task.run()));
                        cpu_time += get_thread_cpu_time() - start;
                    }
                    PoolOutput::Run(task) => inputs.push(PoolInput::TaskDone(task.run())),
                    PoolOutput::Write(_) => inputs.push(PoolInput::WriteDone(0)),
                    _ => {}
                }
            }
        }
    }
    assert_eq!(pool.get_view().get_stats().pending_payments, payment_count);
    println!(
        "{tps} payments a second: {:.1?} a payment, groups of {} payments and {} seals, {}% excess",
        cpu_time / payment_count as u32,
        payment_count / group_count,
        seal_count / group_count,
        100 * excess_count / payment_count
    );
}

fn main() {
    let wallets = Vec::from_iter((0..WALLET_COUNT).map(WalletKey::derive_devnet));
    for tps in [3_000, 9_000] {
        measure_reception(&wallets, tps);
    }
}
