//! A flood that occupies the verifying threads delays no other origin.

use slotfin_mempool::{MAX_RUNNING_TASKS, PoolInput, PoolTime, wire::BatchStream};
use slotfin_types::{NodeIndex, Slot};

use crate::fixture::{TestChain, create_payment};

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
