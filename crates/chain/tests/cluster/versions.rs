//! The activation of a protocol version (R21), among nodes of which some do not support it.

use std::{ops::Range, sync::Arc};

use slotfin_chain::{ChainError, ChainInput};
use slotfin_types::{
    Certificate, ChainCommand, ChainEvent, Change, Checkpoint, Epoch, Handover, Name, NodeIndex,
    ParameterUpdate, ProtocolVersion,
};

use crate::{
    harness::{Cluster, SLOT_MS},
    next_set::{sign_change, submit_change},
    node::Node,
};

pub fn create_activation() -> Change {
    let parameters = vec![ParameterUpdate { name: Name("protocol_version".into()), value: 6 }];
    Change { parameters, ..Change::default() }
}

fn set_sessions(cluster: &mut Cluster, index: usize, peers: Range<u32>, version: u32) {
    for peer in peers.map(NodeIndex) {
        cluster.send_command(index, ChainCommand::ResetPeer(peer, ProtocolVersion(version)));
    }
}

fn downgrade_node(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].config.max_protocol_version = ProtocolVersion(5);
    cluster.restart_node(index);
}

fn has_stored_activation(node: &Node) -> bool {
    node.disk
        .list_paths()
        .iter()
        .any(|path| path.starts_with("format-5") || path.ends_with(".handover"))
}

/// Two nodes, of which node 0 believes that both support version 6, and has the accepted change.
/// Returns the checkpoint of its terminal block, which node 1 has been asked to import.
fn propose_activation(cluster: &mut Cluster) -> Checkpoint {
    set_sessions(cluster, 0, 1..2, 6);
    cluster.finalize_slot(0, 0);
    let (view, signed) =
        (cluster.nodes[0].get_view().clone(), sign_change(cluster, create_activation()));
    view.get_epochs().submit_change(signed, cluster.get_slot()).unwrap();
    cluster.run_for(2 * SLOT_MS - cluster.now % SLOT_MS);
    let (header, manifest) =
        cluster.build_block(0, cluster.get_slot(), view.get_tip().compute_root());
    assert_eq!(header.payment_count, 1, "the block does not hold the change");
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    cluster.run_for(1_000);
    Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() }
}

#[test]
fn a_proposer_needs_over_two_thirds_with_support_and_at_most_a_sixth_live_without() {
    // Of 12 nodes, the others are down.
    for (supporting_count, lacking_count, is_activated) in [
        (12, 0, true),
        (10, 2, true),
        (9, 3, false),
        (9, 2, true),
        (9, 0, true),
        (8, 0, false),
        (8, 2, false),
    ] {
        let (mut cluster, live_count) = (Cluster::new(1, 12), supporting_count + lacking_count);
        set_sessions(&mut cluster, 0, 1..12, 5);
        set_sessions(&mut cluster, 0, 1..supporting_count, 6);
        cluster
            .send_command(0, ChainCommand::SetReachablePeers((1..live_count as usize).collect()));
        let epoch = submit_change(&mut cluster, create_activation());
        assert_eq!(epoch == Epoch(1), is_activated, "{supporting_count} and {lacking_count}");
    }
}

#[test]
fn a_rival_change_replaces_a_deferred_activation() {
    let mut cluster = Cluster::new(1, 2);
    set_sessions(&mut cluster, 0, 1..2, 5);
    assert_eq!(submit_change(&mut cluster, create_activation()), Epoch(0));
    let mut rival = sign_change(&cluster, Change::default());
    Arc::make_mut(&mut rival).change.expiry_slot.0 += 1;
    let view = cluster.nodes[0].get_view().clone();
    view.get_epochs().submit_change(rival, cluster.get_slot()).unwrap();
    for _ in 0..3 {
        if view.get_epochs().get_sets().get_latest().epoch == Epoch(0) {
            cluster.finalize_slot(0, 0);
        }
    }
    let spec = view.get_epochs().get_sets().get_latest();
    assert_eq!((spec.epoch, spec.get_protocol_version()), (Epoch(1), ProtocolVersion(5)));
    assert!(
        !cluster
            .nodes
            .iter()
            .any(|node| node.list_files("").iter().any(|path| path.starts_with("format-5")))
    );
}

#[test]
fn the_pre_vote_passes_over_an_early_activation_and_only_a_vote_stores_it() {
    for (session_version, is_early) in [(5, true), (6, false)] {
        let mut cluster = Cluster::new(1, 2);
        set_sessions(&mut cluster, 1, 0..1, session_version);
        let root = propose_activation(&mut cluster).root;
        let is_passed_over = |event: &ChainEvent| matches!(event, ChainEvent::BlockOmitsPayments(found) if *found == root);
        assert!(cluster.nodes[1].has_imported(root));
        assert_eq!(cluster.nodes[1].events.iter().any(is_passed_over), is_early);
        assert_eq!(cluster.nodes[1].has_deferred(root), is_early);
        assert!(!cluster.nodes.iter().any(has_stored_activation));
        cluster.send_command(1, ChainCommand::StageBlock(root));
        cluster.run_for(1_000);
        assert!(has_stored_activation(&cluster.nodes[1]));
    }
}

/// The vote may complete a certificate of which the node never hears.
#[test]
#[should_panic(expected = "the previous release refuses data_dir")]
fn known_issue_a_node_can_roll_back_until_an_activation_is_finalized() {
    let mut cluster = Cluster::new(1, 2);
    set_sessions(&mut cluster, 1, 0..1, 6);
    let root = propose_activation(&mut cluster).root;
    cluster.send_command(1, ChainCommand::StageBlock(root));
    cluster.run_for(1_000);
    assert!(!has_stored_activation(&cluster.nodes[1]), "the previous release refuses data_dir");
}

#[test]
fn a_node_without_support_rejects_the_block_and_exits_on_its_finality_proof() {
    let mut cluster = Cluster::new(1, 2);
    downgrade_node(&mut cluster, 1);
    let checkpoint = propose_activation(&mut cluster);
    cluster.send_fetch(1, checkpoint.root, 0, true);
    cluster.run_for(1_000);
    let node = &cluster.nodes[1];
    assert!(node.has_rejected(checkpoint.root) && !node.has_imported(checkpoint.root));
    assert!(node.error.is_none());

    cluster.send_finalize(1, checkpoint);
    cluster.run_for(SLOT_MS);
    let node = &cluster.nodes[1];
    assert!(matches!(node.error, Some(ChainError::UnsupportedVersion { .. })), "{:?}", node.error);
    assert!(!has_stored_activation(node));
}

#[test]
fn only_a_verified_handover_ends_a_node_without_support() {
    let mut cluster = Cluster::new(1, 2);
    downgrade_node(&mut cluster, 1);
    cluster.nodes[1].partition = 1;
    let checkpoint = propose_activation(&mut cluster);
    cluster.send_finalize(0, checkpoint);
    cluster.run_for(1_000);
    let handover =
        cluster.nodes[0].get_view().get_epochs().get_sets().get_latest().handover.clone().unwrap();

    let mut pieces = handover.finality_proof.pieces.clone();
    pieces[0].signatures = slotfin_types::Signatures::Raw(vec![Default::default(); 2]);
    let forged = Handover { finality_proof: Certificate { pieces }, ..(*handover).clone() };
    cluster.pass_input(1, ChainInput::Handover(Arc::new(forged)));
    cluster.run_for(1_000);
    assert!(cluster.nodes[1].error.is_none());

    cluster.pass_input(1, ChainInput::Handover(handover));
    cluster.run_for(1_000);
    let node = &cluster.nodes[1];
    assert!(matches!(node.error, Some(ChainError::UnsupportedVersion { .. })), "{:?}", node.error);
    assert!(!has_stored_activation(node));
}
