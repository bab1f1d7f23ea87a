//! What the pool admits or retains beyond the capacity of one node.

use slotfin_mempool::PoolTime;
use slotfin_mempool::wire::BatchStream;
use slotfin_types::{NodeIndex, Payment, PeerSet};
use ssz::Encode as _;

use crate::changes::enter_epoch;
use crate::fixture::{SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

/// Whether node 3, whose intake log has `batch_count` batches of one block each, may stop by the
/// time at which its peers disconnect it after its removal.
fn may_stop_after_removal(batch_count: u64) -> bool {
    const BLOCK_SIZE: u32 = 300;
    let mut network = TestNetwork::new(4, BLOCK_SIZE);
    let mut stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(3), 0);
    for reference in 0..batch_count {
        let payments = (0..BLOCK_SIZE.into())
            .map(|sender| Payment { expiry_slot: 150, ..create_payment(sender, 1, 1, reference) });
        let batch = stream.seal_batch(&network.chain.get_keys(3), payments.collect());
        let seals = vec![(batch.seal, BLOCK_SIZE)].as_ssz_bytes();
        let pool = network.nodes[3].machine.get_mut();
        pool.restore_record(PoolTime::from_clock(0), 0, &batch.payments, &seals);
    }
    network.advance_clock(100);
    assert_eq!(network.nodes[3].pool.get_stats().batch_count as u64, batch_count);
    enter_epoch(&mut network, |set| {
        set.nodes[3] = None;
        set.validators.retain(|validator| validator.node.0 < 3);
    });
    (0..PeerSet::LEAVING_BLOCK_COUNT).for_each(|index| _ = network.run_slot(index as usize % 3));
    network.advance_clock(network.now + SLOT_MS);
    network.nodes[3].pool.get_retirement().unwrap().may_stop
}

#[test]
#[should_panic(expected = "a removed node may stop before its peers disconnect it")]
fn known_issue_a_removed_flooder_never_reports_that_it_may_stop() {
    assert!(may_stop_after_removal(1));
    assert!(may_stop_after_removal(60), "a removed node may stop before its peers disconnect it");
}

/// 11,000 payments are acknowledged. From then on, a block of over `max_finalized_count` payments
/// misses its slot. Returns the number of payments that the next 5 slots finalize.
fn count_finalized_in_time(max_finalized_count: usize) -> usize {
    let mut test = TestIntake { network: TestNetwork::new(4, 8_192) };
    for reference in 0..11 {
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, reference));
        assert!(test.send_request(payments).0.unwrap().iter().all(Result::is_ok));
    }
    let (mut network, mut finalized_count) = (test.network, 0);
    for slot in 1..=5 {
        network.advance_clock(slot * SLOT_MS);
        let proposal = network.nodes[slot as usize % 4].build_on_tip(slot);
        (0..4).for_each(|index| network.import_proposal(index, &proposal));
        if proposal.0.ids.len() <= max_finalized_count {
            network.nodes.iter_mut().for_each(|node| node.finalize_block(&proposal.0));
            finalized_count += proposal.0.ids.len();
        }
    }
    finalized_count
}

/// Three blocks of 4,000 would hold the backlog.
#[test]
#[should_panic(expected = "an acknowledged payment is finalized within 5 slots")]
fn known_issue_acknowledged_payments_are_late_after_the_capacity_halves() {
    assert_eq!(count_finalized_in_time(8_192), 11_000);
    assert_eq!(
        count_finalized_in_time(4_000),
        11_000,
        "an acknowledged payment is finalized within 5 slots"
    );
}
