//! R15 on slow nodes: block size and admission follow the measured processing time.

use slotfin_chain::PaymentStatus;
use slotfin_types::{ChainCommand, ChainEvent, Slot};

use crate::{
    harness::{Cluster, SLOT_MS},
    node::VALID_SIGNATURE,
};

const MAX_BLOCK_PAYMENTS: u32 = 32_768;
/// Makes a full block take 3.2 s to store, and one of 16,000 payments 1.6 s.
const JOB_SLOWDOWN: f64 = 200.0;

fn get_block_limit(cluster: &Cluster, index: usize) -> usize {
    cluster.nodes[index].process.as_ref().unwrap().pool.get_view().get_stats().block_limit
}

#[test]
fn slow_nodes_refuse_payments_and_finalize_smaller_blocks_in_time() {
    let mut cluster = Cluster::with_block_size(1, 2, MAX_BLOCK_PAYMENTS);
    (cluster.job_slowdown, cluster.max_amount) = (JOB_SLOWDOWN, 1);
    for slot in 1..=12 {
        let ids = cluster.submit_payments(0, 30_000, VALID_SIGNATURE);
        cluster.finalize_slot(slot % 2, 0);
        let tip = cluster.nodes[0].get_view().get_tip();
        if slot > 2 {
            assert!(ids.len() <= 24_000, "slot {slot} admitted {} payments", ids.len());
            assert_eq!(tip.slot, Slot(slot as u64), "expected finality within 2 s");
            assert!((8_000..=16_000).contains(&tip.payment_count), "{tip:?}");
        }
        cluster.run_for(1_900);
    }

    cluster.job_slowdown = 1.0;
    cluster.finalize_slots(8, 0);
    assert_eq!(get_block_limit(&cluster, 0), MAX_BLOCK_PAYMENTS as usize);
    let ids = cluster.submit_payments(0, 20_000, VALID_SIGNATURE);
    cluster.finalize_slot(0, 0);
    let status = cluster.nodes[1].get_view().find_payment(ids.last().unwrap());
    assert!(matches!(status, Ok(PaymentStatus::Included(_))), "{status:?}");
}

/// Full blocks from every backup exceeded the cap on forks, which evicted the replica's head.
#[test]
fn the_blocks_of_all_backup_proposers_fit_under_the_cap_on_forks() {
    check_backup_blocks(MAX_BLOCK_PAYMENTS);
    check_backup_blocks(slotfin_types::Genesis::DEFAULT_MAX_BLOCK_PAYMENTS);
}

fn check_backup_blocks(block_size: u32) {
    let mut cluster = Cluster::with_block_size(2, 6, block_size);
    cluster.submit_payments(0, block_size as usize, VALID_SIGNATURE);
    let (genesis_root, mut roots) = (cluster.spec.genesis_header.compute_root(), Vec::new());
    for (proposer, delay_ms) in [0, 320, 470, 620, 770, 920].into_iter().enumerate() {
        cluster.run_for(SLOT_MS + delay_ms - cluster.now);
        let (header, manifest) = cluster.build_block(proposer, Slot(1), genesis_root);
        cluster.send_command(0, ChainCommand::ImportProposal { header, manifest });
        roots.push(header.compute_root());
    }
    assert!(roots.iter().all(|root| cluster.nodes[0].has_imported(*root)));
    let mut events = cluster.nodes[0].events.iter();
    assert!(!events.any(|event| matches!(event, ChainEvent::BlockEvicted(_))));
    cluster.run_for(2 * SLOT_MS - cluster.now);
    cluster.build_block(0, Slot(2), roots[0]);
}

#[test]
fn a_node_with_a_stalled_disk_imports_a_bounded_number_of_blocks_and_catches_up() {
    const STALLED_SLOT_COUNT: u64 = 12;
    let mut cluster = Cluster::with_block_size(3, 3, MAX_BLOCK_PAYMENTS);
    cluster.max_amount = 1;
    cluster.finalize_slots(2, 100);
    cluster.nodes[2].store_idle_time = cluster.now + (STALLED_SLOT_COUNT + 1) * SLOT_MS;
    let mut roots = Vec::new();
    for _ in 0..STALLED_SLOT_COUNT {
        roots.push(cluster.finalize_slot(0, 25_000).root);
        cluster.send_fetch(2, roots[roots.len() - 1], 0, true);
    }
    let imported_count = roots.iter().filter(|root| cluster.nodes[2].has_imported(**root)).count();
    assert!(imported_count <= 6, "the stalled node holds {imported_count} blocks");

    cluster.finalize_slots(5, 100);
    cluster.assert_same_history(2, 0);
}
