//! Transactions in downloaded bodies, in state differences, in backfill and after a restart.

use slotfin_chain::{ChainInput, PaymentStatus};
use slotfin_mempool::PoolTime;
use slotfin_types::*;

use crate::{
    harness::{Cluster, SLOT_MS},
    next_set::submit_change,
    node::{VALID_SIGNATURE, create_spec, derive_account},
    versions::create_activation,
};

/// A transaction has 60 entries, so the one at this index spans the first two parts of a body.
const SPANNING_INDEX: usize = 2_048 / 60;
const ROW_COUNT: u64 = 58;
const LANE: LaneId = LaneId([1; 16]);

fn create_cluster(node_count: usize) -> Cluster {
    let genesis = create_spec(node_count, Genesis::DEFAULT_MAX_BLOCK_PAYMENTS).genesis.clone();
    let genesis = Genesis { protocol_version: ProtocolVersion::TRANSACTIONS, ..genesis };
    Cluster::from_spec(1, ChainSpec::new(genesis).unwrap().into())
}

/// Submits a transaction with each of `signatures` to node 0. They continue the lane from `record`.
fn submit_transactions(
    cluster: &mut Cluster,
    record: &mut LaneRecord,
    signatures: impl IntoIterator<Item = PaymentSignature>,
) {
    let (chain_id, sender) = (cluster.spec.chain_id, derive_account(0));
    let entries = Vec::from_iter(signatures.into_iter().flat_map(|signature| {
        let create_row = |index| Operation::Transfer {
            recipient: derive_account(1 + index),
            amount: 1,
            reference: Reference::default(),
        };
        let transaction = Transaction {
            sender,
            expiry_slot: cluster.get_slot().0 as u32 + 5,
            lane: LANE,
            lane_count: record.count,
            lane_digest: record.digest,
            signers: vec![sender],
            operations: (0..ROW_COUNT).map(create_row).collect(),
        };
        *record = transaction.compute_next_lane(transaction.compute_id(&chain_id));
        SignedTransaction { transaction, signatures: vec![signature] }.encode_entries(&chain_id)
    }));
    let pool = &mut cluster.nodes[0].process.as_mut().unwrap().pool;
    for result in pool.admit_payments(PoolTime::from_clock(cluster.now), entries) {
        result.unwrap();
    }
    cluster.nodes[0].wakeup_time = cluster.now;
}

#[test]
fn a_downloaded_body_has_each_signature_checked_also_across_its_parts() {
    for forged_index in [None, Some(0), Some(SPANNING_INDEX), Some(SPANNING_INDEX + 1)] {
        let mut cluster = create_cluster(2);
        (cluster.drops_batches, cluster.nodes[0].skips_verification) = (true, true);
        cluster.restart_node(0);
        let select_signature = |index| match Some(index) == forged_index {
            true => PaymentSignature([2; 64]),
            false => VALID_SIGNATURE,
        };
        submit_transactions(
            &mut cluster,
            &mut LaneRecord::default(),
            (0..40).map(select_signature),
        );
        cluster.run_for(SLOT_MS);
        let (header, _) = cluster.build_block(0, Slot(1), cluster.spec.anchor.root);
        assert_eq!(header.payment_count, 40 * 60);
        let root = header.compute_root();
        cluster.send_fetch(1, root, 0, false);
        cluster.run_for(1_000);
        let verdicts = [cluster.nodes[1].has_imported(root), cluster.nodes[1].has_rejected(root)];
        assert_eq!(verdicts, [forged_index.is_none(), forged_index.is_some()], "{forged_index:?}");
    }
}

#[test]
fn a_lane_and_its_rows_reach_a_node_by_state_difference_and_survive_restarts() {
    let (mut cluster, mut record) = (create_cluster(2), LaneRecord::default());
    cluster.nodes[1].partition = 1;
    let mut checkpoint = Checkpoint::default();
    for _ in 0..12 {
        submit_transactions(&mut cluster, &mut record, [VALID_SIGNATURE; 120]);
        checkpoint = cluster.finalize_slot(0, 10);
    }
    cluster.nodes[1].partition = 0;
    cluster.send_finalize(1, checkpoint);
    while !cluster.nodes[1].has_finalized(checkpoint) {
        assert!(cluster.get_slot() < Slot(20), "the sync did not end");
        cluster.run_for(1);
    }
    assert!(cluster.nodes[1].get_view().get_progress().missing_block_count > 0);
    cluster.run_for(5 * SLOT_MS);
    for restarted_index in [None, Some(0), Some(1)] {
        restarted_index.into_iter().for_each(|index| cluster.restart_node(index));
        cluster.assert_same_history(1, 0);
        for view in cluster.nodes.iter().map(|node| node.get_view()) {
            assert_eq!(
                view.read_state(|state| state.get_lane(&derive_account(0), &LANE)),
                Ok(record)
            );
            let status = view.find_payment(&record.last_transaction_id.derive_entry_id(1));
            assert!(
                matches!(status, Ok(PaymentStatus::Included(found)) if found.outcome == Outcome::Paid)
            );
        }
    }
}

#[test]
fn a_node_from_before_the_activation_syncs_the_records_and_backfills_both_versions() {
    let (mut cluster, mut record) = (Cluster::new(1, 2), LaneRecord::default());
    cluster.send_command(0, ChainCommand::ResetPeer(NodeIndex(1), ProtocolVersion::TRANSACTIONS));
    cluster.finalize_slots(2, 10);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(3, 10);
    assert_eq!(submit_change(&mut cluster, create_activation()), Epoch(1));
    let spec = cluster.nodes[0].get_view().get_epochs().get_sets().get_latest();
    let handover = spec.handover.clone().unwrap();
    let mut checkpoint = Checkpoint::default();
    for _ in 0..12 {
        submit_transactions(&mut cluster, &mut record, [VALID_SIGNATURE; 120]);
        checkpoint = cluster.finalize_slot(0, 10);
    }
    cluster.nodes[1].partition = 0;
    cluster.pass_input(1, ChainInput::Handover(handover));
    cluster.send_finalize(1, checkpoint);
    while !cluster.nodes[1].has_finalized(checkpoint) {
        assert!(cluster.get_slot() < Slot(30), "the sync did not end");
        cluster.run_for(1);
    }
    assert!(
        cluster.nodes[1].get_view().read_block(Height(3)).is_err(),
        "no gap spans the activation"
    );
    cluster.run_for(5 * SLOT_MS);
    for _ in 0..2 {
        cluster.assert_same_history(1, 0);
        let view = cluster.nodes[1].get_view();
        assert_eq!(view.read_state(|state| state.get_lane(&derive_account(0), &LANE)), Ok(record));
        cluster.restart_node(1);
    }
}
