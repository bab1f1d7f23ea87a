//! Measures a proposer whose pool holds more payments than its block, so that it selects batches.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

#[path = "../../ledger/tests/it/fixture.rs"]
mod fixture;

use std::time::Instant;

use fixture::{SLOT_MS, TestChain, create_payment};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_mempool::PoolInput;
use slotfin_types::Slot;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const WALLET_COUNT: u64 = 2_000_000;
const BLOCK_PAYMENTS: usize = 800_000;
const BATCH_PAYMENTS: usize = 250;
const PENDING_PAYMENTS: usize = 1_200_000;

fn main() {
    let mut node = TestChain::new(1, WALLET_COUNT, BLOCK_PAYMENTS as u32).start_node(0, 0);
    let (mut rng, mut pending_count) = (ChaCha8Rng::seed_from_u64(1), 0);
    node.pass_input(0, PoolInput::BlockExecuted { payment_count: BLOCK_PAYMENTS, duration_ms: 1 });
    for slot in 1..=7 {
        for step in 0..(PENDING_PAYMENTS - pending_count) / BATCH_PAYMENTS {
            let payments = (0..BATCH_PAYMENTS).map(|_| {
                let [sender, recipient] = [0; 2].map(|_| rng.random_range(0..WALLET_COUNT));
                create_payment(sender, recipient, 1, rng.random())
            });
            let now = (slot - 1) * SLOT_MS + step as u64 / 2;
            pending_count += node.submit_payments(now, payments).iter().flatten().count();
        }
        node.handle_tick(slot * SLOT_MS);
        let (parent_root, start) = (node.get_tip_root(), Instant::now());
        let built =
            node.port.build_block(slot * SLOT_MS, &mut node.ledger, Slot(slot), parent_root);
        let (duration, block) = (start.elapsed(), built.unwrap().0);
        println!("{} of {pending_count} payments: {} ms", block.ids.len(), duration.as_millis());
        pending_count -= block.ids.len();
        node.finalize_block(&block);
        node.ledger.compute_state_root(&block.root);
    }
}
