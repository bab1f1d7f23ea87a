//! The chain is handed only to a set that can finalize, because no other set could replace it.

use std::sync::Arc;

use slotfin_chain::ChainInput;
use slotfin_types::{
    BlockHeader, ChainCommand, Change, Epoch, NodeIndex, NodeSignature, ParameterUpdate,
    SignedChange, Slot, merkle,
};

use crate::{
    harness::{Cluster, SLOT_MS},
    wire::*,
};

/// `change` with the approvals of all nodes, and the acceptances of those that stay.
pub fn sign_change(cluster: &Cluster, change: Change) -> Arc<SignedChange> {
    let change = Change { chain_id: cluster.spec.chain_id, expiry_slot: Slot(100), ..change };
    let create_signature = |node| NodeSignature { node, signature: Default::default() };
    let approvals = Vec::from_iter(cluster.spec.membership.iter_nodes().map(create_signature));
    let mut acceptances = approvals.clone();
    acceptances.retain(|signature| !change.removed_nodes.contains(&signature.node));
    Arc::new(SignedChange { change, approvals, acceptances })
}

/// Submits `change` to node 0, and returns its epoch after at most three slots.
pub fn submit_change(cluster: &mut Cluster, change: Change) -> Epoch {
    let (view, signed) = (cluster.nodes[0].get_view().clone(), sign_change(cluster, change));
    view.get_epochs().submit_change(signed, cluster.get_slot()).unwrap();
    let mut epochs = (0..3).map(|_| {
        cluster.finalize_slot(0, 0);
        view.get_epochs().get_sets().get_latest().epoch
    });
    epochs.find(|epoch| *epoch > Epoch(0)).unwrap_or(Epoch(0))
}

#[test]
fn a_proposer_holds_a_change_back_while_the_next_set_has_no_reachable_quorum() {
    let mut cluster = Cluster::new(1, 4);
    let change = Change { removed_nodes: vec![NodeIndex(1), NodeIndex(2)], ..Change::default() };
    cluster.send_command(0, ChainCommand::SetReachablePeers((1..3).collect()));
    assert_eq!(submit_change(&mut cluster, change.clone()), Epoch(0));
    cluster.send_command(0, ChainCommand::SetReachablePeers((1..4).collect()));
    assert_eq!(submit_change(&mut cluster, change), Epoch(1));
}

/// Node 1 has accepted the change and answers probes, but holds no block and receives none.
#[test]
#[should_panic(expected = "the chain was handed to a set that cannot finalize")]
fn known_issue_a_false_acceptance_hands_the_chain_to_a_set_without_a_quorum() {
    let mut cluster = Cluster::new(2, 2);
    cluster.nodes[1].partition = 1;
    let epoch = submit_change(&mut cluster, Change::default());
    assert_eq!(epoch, Epoch(0), "the chain was handed to a set that cannot finalize");
}

/// Node 0 is a faulty proposer, which serves the body of its block.
#[test]
fn a_proposed_change_is_imported_only_if_its_set_is_viable() {
    for (value, is_viable) in [(1_000, true), (1, false)] {
        let mut cluster = Cluster::new(3, 2);
        let parent_root = cluster.finalize_slot(0, 0).root;
        let name = slotfin_types::Name("max_block_payments".into());
        let parameters = vec![ParameterUpdate { name, value }];
        let signed = sign_change(&cluster, Change { parameters, ..Change::default() });
        cluster.run_for(SLOT_MS - cluster.now % SLOT_MS);
        let (header, manifest) = cluster.build_block(0, cluster.get_slot(), parent_root);
        let payments_root =
            merkle::compute_root(vec![Change::compute_leaf(&signed.change.compute_id())]);
        let header = BlockHeader { payment_count: 1, payments_root, ..header };
        let (root, height) = (header.compute_root(), header.height);
        let request = BodyRequest { root, height, ..Default::default() };
        let part = BodyPart { request, change: Some(signed), ..Default::default() };
        cluster.nodes[0].process = None;
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
        for _ in 0..100 {
            cluster.run_for(20);
            let packet = encode_message(BODY_SELECTOR, &part);
            cluster.pass_input(1, ChainInput::Packet(NodeIndex(0), packet));
        }
        assert_eq!(cluster.nodes[1].has_imported(root), is_viable, "max_block_payments {value}");
    }
}
