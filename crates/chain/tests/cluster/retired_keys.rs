//! A peer attaches proofs by the retired keys of epoch 0 to true blocks.

use std::{cell::Cell, num::NonZeroU64, rc::Rc};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_chain::{CertifiedCheckpoint, ChainInput};
use slotfin_types::{ChainCommand, Checkpoint, Height, Slot};

use crate::{
    harness::{Cluster, SLOT_MS},
    node::create_proof,
    wire::{BODY_SELECTOR, BodyPart, decode_message, encode_message, get_selector},
};

/// Node 1 syncs across a handover. Each body has a proof of a random slot up to `max_forged_slot`.
fn sync_with_forged_proofs(seed: u64, snapshot_interval: Option<NonZeroU64>, max_forged_slot: u64) {
    let mut cluster = Cluster::new(seed, 2);
    cluster.nodes[1].config.snapshot_interval_blocks = snapshot_interval;
    cluster.restart_node(1);
    cluster.finalize_slots(2, 1);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(20, 1);
    let handover = cluster.create_handover();
    let checkpoint = cluster.finalize_slots(6, 1);
    cluster.send_command(1, ChainCommand::SetReachablePeers(Default::default()));
    cluster.pass_input(1, ChainInput::Handover(handover));
    cluster.run_for(500);

    let (spec, mut rng) = (cluster.spec.clone(), ChaCha8Rng::seed_from_u64(seed));
    let forged_count = Rc::new(Cell::new(0));
    let counter = forged_count.clone();
    cluster.packet_filter = Some(Box::new(move |_, _, packet| {
        if get_selector(packet) == Some(BODY_SELECTOR) {
            let mut part: BodyPart = decode_message(packet);
            let round = Slot(rng.random_range(1..=max_forged_slot)).to_vote_round();
            let checkpoint = Checkpoint { round, root: part.request.root };
            let certificate = create_proof(&spec, checkpoint);
            part.proof = Some(CertifiedCheckpoint { checkpoint, certificate });
            *packet = encode_message(BODY_SELECTOR, &part);
            counter.set(counter.get() + 1);
        }
        true
    }));
    cluster.nodes[1].partition = 0;
    cluster.send_command(1, ChainCommand::SetReachablePeers([0].into_iter().collect()));
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(2 * SLOT_MS);

    let node = &cluster.nodes[1];
    assert!(node.has_finalized(checkpoint), "seed {seed}: {:?}", node.error);
    assert!(forged_count.get() >= 20);
    let view = node.get_view();
    for height in (1..=view.get_tip().height.0).map(Height) {
        let path = view.find_proof(height).unwrap();
        let (round, header) = (path.finality.checkpoint.round, path.headers.last().unwrap());
        let expected_epoch = view.get_epochs().get_sets().get_for_height(header.height).epoch;
        assert_eq!(round.to_epoch(), expected_epoch, "seed {seed}, height {height}");
        assert!(round.to_slot() >= header.slot, "seed {seed}, height {height}");
    }
}

#[test]
fn rounds_above_the_terminal_round_do_not_stop_a_sync() {
    (0..10).for_each(|seed| sync_with_forged_proofs(seed, None, 100));
}

#[test]
fn unordered_rounds_below_the_terminal_round_do_not_stop_a_sync() {
    (0..10).for_each(|seed| sync_with_forged_proofs(seed, None, 22));
}

#[test]
fn backfill_stores_no_proof_by_the_keys_of_another_epoch() {
    (0..10).for_each(|seed| sync_with_forged_proofs(seed, NonZeroU64::new(16), 100));
}

/// Node 1 continues epoch 0 with its retired keys. Node 2 has an empty disk and no trusted checkpoint.
#[test]
#[should_panic(expected = "the node has finalized a block of retired keys")]
fn known_issue_retired_keys_forge_no_history_for_a_node_without_a_checkpoint() {
    let mut cluster = Cluster::new(1, 3);
    cluster.nodes[0].partition = 1;
    cluster.finalize_change(Vec::new());
    let forged = cluster.finalize_slot(1, 1);
    assert!(
        !cluster.nodes[2].has_finalized(forged),
        "the node has finalized a block of retired keys"
    );
}
