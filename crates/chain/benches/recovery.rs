//! Times the recovery paths at 2 million wallets: catch-up, snapshot sync, restart and a long fork.
//!
//! Two nodes run on real disks and on one thread, without a network and with fake signatures. Each
//! figure is thus the sum of both sides' work, which a real node overlaps.

#[path = "../tests/cluster/batch_keys.rs"]
mod batch_keys;
#[path = "../tests/cluster/verifier.rs"]
mod verifier;

use std::{error::Error, path::Path, sync::Arc, time::Instant};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_chain::{ChainInput, ChainOutput, ChainSetup, OpenedChain, open_chain};
use slotfin_ledger::FinalizedState;
use slotfin_mempool::{PoolInput, PoolTime};
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::{
    AccountKey, Certificate, ChainCommand, ChainEvent, ChainSpec, Checkpoint, Genesis, Hash,
    NodeIndex, PartialCertificate, Payment, Reference, Signatures, Slot, Timing, UnixMs, Vote,
    hash_parts,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const SLOT_MS: u64 = Timing::DEFAULT.slot_ms();
/// The tick period of a core that has work in progress.
const TICK_MS: u64 = 25;
const WALLET_COUNT: u64 = 2_000_000;
/// One slot at 9,000 payments a second.
const BLOCK_PAYMENT_COUNT: usize = 36_000;

fn derive_account(index: u64) -> AccountKey {
    AccountKey(hash_parts(&[&index.to_le_bytes()]).0)
}

struct Pair {
    spec: Arc<ChainSpec>,
    accounts: Vec<u8>,
    nodes: Vec<OpenedChain>,
    now: UnixMs,
    rng: ChaCha8Rng,
}

impl Pair {
    fn open_node(&mut self, index: u32, path: &Path) -> Result<()> {
        let seed = self.rng.random();
        std::fs::create_dir_all(path)?;
        let setup = ChainSetup {
            sets: self.spec.clone().into(),
            config: Default::default(),
            node: NodeIndex(index),
            directory: DataDirectory::open(Arc::new(RealDisk::new(path)), &self.spec)?,
            seed,
            pool_config: Default::default(),
            batch_keys: Arc::new(crate::batch_keys::UncheckedBatchKeys),
            verify_payments: Arc::new(|payments| vec![true; payments.len()]),
            prover: Arc::new(verifier::RefusingProver),
            verifier: Arc::new(verifier::PredicateVerifier(|_: &_| true)),
        };
        let load_state = || {
            FinalizedState::from_genesis(&self.spec, &self.accounts[..], seed)
                .map_err(|error| error.to_string())
        };
        let mut node = open_chain(setup, load_state)?;
        let peers = [1 - index as usize].into_iter().collect();
        node.chain
            .handle_input(self.now, ChainInput::Command(ChainCommand::SetReachablePeers(peers)));
        self.nodes.push(node);
        Ok(())
    }

    /// Runs both nodes until neither has work. Returns the root and the time in milliseconds of the
    /// last block that was imported or finalized.
    fn run_command(&mut self, index: usize, command: ChainCommand) -> Result<(Hash, u128)> {
        let (start, mut last_block) = (Instant::now(), None);
        let mut inputs = std::collections::VecDeque::from([(index, ChainInput::Command(command))]);
        // The ticks refill the serving quota, whose waits are not timed.
        while !inputs.is_empty()
            || self.nodes.iter().any(|node| node.chain.get_next_wakeup(0) <= TICK_MS)
        {
            self.now += TICK_MS;
            inputs.extend((0..self.nodes.len()).map(|index| (index, ChainInput::Tick)));
            while let Some((index, input)) = inputs.pop_front() {
                let OpenedChain { chain, executor, pool, .. } = &mut self.nodes[index];
                chain.handle_input(self.now, input);
                while let Some(output) = chain.poll_output() {
                    match output {
                        ChainOutput::Run(job) => {
                            inputs.push_back((index, ChainInput::JobDone(executor.run_job(job))))
                        }
                        ChainOutput::Send(outgoing) => inputs.push_back((
                            1 - index,
                            ChainInput::Packet(NodeIndex(index as u32), outgoing.packet),
                        )),
                        ChainOutput::Event(
                            ChainEvent::BlockImported(header)
                            | ChainEvent::Finalized { header, .. },
                        ) => {
                            last_block = Some((header.compute_root(), start.elapsed().as_millis()));
                        }
                        ChainOutput::Pool(event) => {
                            pool.run_inline(
                                PoolTime::from_clock(self.now),
                                PoolInput::Block(event),
                            );
                        }
                        ChainOutput::Event(_) => {}
                        ChainOutput::SetPeers(_) => {}
                        ChainOutput::Fatal(error) => return Err(error.into()),
                    }
                }
            }
        }
        Ok(last_block.ok_or("the command imported and finalized no block")?)
    }

    /// Finalizes `root` at the vote round of `slot` on node `index`. Returns the time in milliseconds.
    fn finalize_block(&mut self, index: usize, slot: Slot, root: Hash) -> Result<u128> {
        let source = Checkpoint { round: slot.to_vote_round(), root };
        let vote = Vote { source, target: Checkpoint { round: source.round + 1, root } };
        let signatures = Signatures::Raw(vec![Default::default(); 2]);
        let proof = Arc::new(Certificate {
            pieces: vec![PartialCertificate { vote, signers: (0..2).collect(), signatures }],
        });
        let command =
            ChainCommand::Finalize { checkpoint: source, proof, holders: vec![NodeIndex(0)] };
        let (finalized_root, duration_ms) = self.run_command(index, command)?;
        assert_eq!(finalized_root, root);
        Ok(duration_ms)
    }

    /// Node 0 finalizes `block_count` full blocks. Returns the slot and the root of the last.
    fn extend_chain(&mut self, block_count: u64) -> Result<(Slot, Hash)> {
        for _ in 0..block_count {
            let tip = self.nodes[0].view.get_tip();
            let (slot, rng) = (tip.slot + 1, &mut self.rng);
            self.now = slot.0 * SLOT_MS;
            let create_payment = |_| Payment {
                sender: derive_account(rng.random_range(0..WALLET_COUNT)),
                // Log-uniform, so a few recipients get most payments.
                recipient: derive_account((WALLET_COUNT as f64).powf(rng.random()) as u64 - 1),
                amount: 1,
                expiry_slot: slot.0 as u32 + 15,
                reference: Reference(rng.random()),
                ..Payment::default()
            };
            let payments = (0..BLOCK_PAYMENT_COUNT).map(create_payment);
            let pool = &mut self.nodes[0].pool;
            pool.admit_payments(PoolTime::from_clock(self.now), payments.collect());
            pool.run_inline(PoolTime::from_clock(self.now + 25), PoolInput::Tick);
            let (root, _) = self.run_command(
                0,
                ChainCommand::BuildBlock { slot, parent_root: tip.compute_root() },
            )?;
            self.finalize_block(0, slot, root)?;
            assert_eq!(self.nodes[0].view.get_tip().payment_count as usize, BLOCK_PAYMENT_COUNT);
        }
        let tip = self.nodes[0].view.get_tip();
        Ok((tip.slot, tip.compute_root()))
    }
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let encode_record =
        |index| [&derive_account(index).0[..], &1_000_000u64.to_le_bytes()].concat();
    let accounts: Vec<_> = (0..WALLET_COUNT).flat_map(encode_record).collect();
    let spec = Arc::new(ChainSpec::new(Genesis {
        account_count: WALLET_COUNT,
        accounts_hash: hash_parts(&[&accounts]),
        ..Genesis::without_keys(2, [(NodeIndex(0), 1), (NodeIndex(1), 1)])
    })?);
    let mut pair =
        Pair { spec, accounts, nodes: Vec::new(), now: 0, rng: ChaCha8Rng::seed_from_u64(1) };
    pair.open_node(0, &directory.path().join("server"))?;
    pair.open_node(1, &directory.path().join("paused"))?;

    let (slot, root) = pair.extend_chain(15)?;
    println!("catch up 15 blocks of 36,000 payments: {} ms", pair.finalize_block(1, slot, root)?);

    // The worst case: one block short of the second snapshot.
    let (tip_slot, mut root) = pair.extend_chain(40)?;
    pair.nodes.pop();
    pair.open_node(1, &directory.path().join("wiped"))?;
    println!("sync a wiped node over 55 blocks: {} ms", pair.finalize_block(1, tip_slot, root)?);

    pair.nodes.pop();
    let start = Instant::now();
    pair.open_node(1, &directory.path().join("wiped"))?;
    println!("restart after that sync: {} ms", start.elapsed().as_millis());
    pair.nodes.remove(0);
    let start = Instant::now();
    pair.open_node(0, &directory.path().join("server"))?;
    println!("restart from a snapshot and 27 blocks: {} ms", start.elapsed().as_millis());
    pair.nodes.reverse();

    for slot in (1..=1_000).map(|offset| tip_slot + offset) {
        pair.now = slot.0 * SLOT_MS;
        (root, _) = pair.run_command(0, ChainCommand::BuildBlock { slot, parent_root: root })?;
    }
    let fetch = ChainCommand::FetchBlock { root, holders: vec![NodeIndex(0)], is_justified: false };
    let (imported_root, duration_ms) = pair.run_command(1, fetch)?;
    assert_eq!(imported_root, root);
    println!("import a fork of 1,000 empty blocks: {duration_ms} ms");
    println!(
        "write and finalize that fork: {} ms",
        pair.finalize_block(1, tip_slot + 1_000, root)?
    );
    Ok(())
}
