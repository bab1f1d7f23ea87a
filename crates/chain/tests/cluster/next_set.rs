//! The chain is handed only to a set that can finalize, because no other set could replace it.

use std::sync::Arc;

use slotfin_chain::{ChainInput, ChangeRefusal};
use slotfin_types::{
    ApprovedChange, BlockHeader, ChainCommand, Change, Epoch, Name, NodeIdentity, NodeIndex,
    NodeSignature, NodeUpdate, ParameterUpdate, SignedChange, Slot, ValidatorEntry, merkle,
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

/// The block of a node without a quorum can be finalized when the others return.
#[test]
fn a_proposer_without_a_current_quorum_holds_a_change_back_too() {
    let mut cluster = Cluster::new(1, 4);
    let change = Change { removed_nodes: vec![NodeIndex(1), NodeIndex(2)], ..Change::default() };
    cluster.send_command(0, ChainCommand::SetReachablePeers((1..2).collect()));
    assert_eq!(submit_change(&mut cluster, change), Epoch(0));
}

/// Node 3 has accepted, and has then lost its disk.
#[test]
fn a_proposer_holds_a_change_back_while_a_needed_node_reports_that_it_cannot_sign() {
    let mut cluster = Cluster::new(1, 4);
    let change = Change { removed_nodes: vec![NodeIndex(1), NodeIndex(2)], ..Change::default() };
    cluster.send_command(0, ChainCommand::SetNonSigningPeers((3..4).collect()));
    assert_eq!(submit_change(&mut cluster, change.clone()), Epoch(0));
    cluster.send_command(0, ChainCommand::SetNonSigningPeers(Default::default()));
    assert_eq!(submit_change(&mut cluster, change), Epoch(1));
}

/// Submits `signed` to node `index`.
fn submit_signed(
    cluster: &Cluster,
    index: usize,
    signed: SignedChange,
) -> Result<Arc<ApprovedChange>, ChangeRefusal> {
    cluster.nodes[index].get_view().get_epochs().submit_change(signed.into(), cluster.get_slot())
}

/// The epoch of node 0 after it has proposed in at most four slots.
fn propose_blocks(cluster: &mut Cluster) -> Epoch {
    let sets = cluster.nodes[0].get_view().get_epochs().get_sets().clone();
    for _ in 0..4 {
        if sets.get_latest().epoch == Epoch(0) {
            cluster.finalize_slot(0, 0);
        }
    }
    sets.get_latest().epoch
}

/// A change that gives node 3 a new identity or new validator keys, signed by all nodes.
fn sign_rotation(cluster: &Cluster, has_new_identity: bool) -> SignedChange {
    let (node, set) = (NodeIndex(3), &cluster.spec.set);
    let member = set.get_member(node).unwrap();
    let validators = set.validators.iter().filter(|validator| validator.node == node);
    let validators = validators.map(|validator| {
        let mut public_key = validator.public_key;
        public_key.0[40] ^= u8::from(!has_new_identity);
        ValidatorEntry {
            public_key,
            proof_of_possession: Default::default(),
            stake: validator.stake,
        }
    });
    let update = NodeUpdate {
        node,
        name: Name(member.name.clone()),
        identity: if has_new_identity { NodeIdentity([7; 32]) } else { member.identity },
        operator_key: member.operator_key,
        validators: validators.collect(),
    };
    Arc::unwrap_or_clone(sign_change(cluster, Change { nodes: vec![update], ..Change::default() }))
}

/// Node 2 has crashed, so the next set needs node 3. Its acceptance reaches only node 1.
#[test]
fn a_node_with_new_keys_counts_only_once_it_has_accepted() {
    for has_new_identity in [true, false] {
        let mut cluster = Cluster::new(1, 4);
        cluster.send_command(0, ChainCommand::SetReachablePeers([1, 3].into_iter().collect()));
        let complete = sign_rotation(&cluster, has_new_identity);
        let acceptances = complete.acceptances.clone();
        let first = SignedChange { acceptances: acceptances[..3].into(), ..complete.clone() };
        submit_signed(&cluster, 0, first).unwrap();
        assert_eq!(propose_blocks(&mut cluster), Epoch(0));

        let second = SignedChange { acceptances: acceptances[1..].into(), ..complete };
        assert_eq!(submit_signed(&cluster, 1, second).unwrap().signed.acceptances, acceptances);
        assert_eq!(propose_blocks(&mut cluster), Epoch(1));
    }
}

#[test]
fn an_approved_change_with_a_later_expiry_ends_a_deferred_one() {
    let mut cluster = Cluster::new(1, 4);
    let change = Change { removed_nodes: vec![NodeIndex(1), NodeIndex(2)], ..Change::default() };
    cluster.send_command(0, ChainCommand::SetReachablePeers((1..3).collect()));
    assert_eq!(submit_change(&mut cluster, change.clone()), Epoch(0));

    let mut accepted = Arc::unwrap_or_clone(sign_change(&cluster, Change::default()));
    accepted.change.expiry_slot.0 += 1;
    let approved = SignedChange { acceptances: Vec::new(), ..accepted.clone() };
    let id = submit_signed(&cluster, 1, approved).unwrap().id;
    cluster.run_for(SLOT_MS);
    // The set of the first change has a quorum now.
    cluster.send_command(0, ChainCommand::SetReachablePeers((1..4).collect()));
    assert_eq!(propose_blocks(&mut cluster), Epoch(0));
    let first = Arc::unwrap_or_clone(sign_change(&cluster, change));
    let refusal = submit_signed(&cluster, 0, first).unwrap_err();
    assert!(matches!(refusal, ChangeRefusal::Superseded(pending_id, _) if pending_id == id));

    submit_signed(&cluster, 0, accepted).unwrap();
    assert_eq!(propose_blocks(&mut cluster), Epoch(1));
    let spec = cluster.nodes[0].get_view().get_epochs().get_sets().get_latest();
    assert_eq!(spec.set.iter_members().count(), 4);
}

#[test]
fn the_block_of_a_replaced_change_is_imported_and_deferred() {
    for is_replaced in [true, false] {
        let mut cluster = Cluster::new(1, 2);
        let mut signed = Arc::unwrap_or_clone(sign_change(&cluster, Change::default()));
        submit_signed(&cluster, 0, signed.clone()).unwrap();
        let parent_root = cluster.finalize_slot(1, 0).root;
        cluster.run_for(SLOT_MS - cluster.now % SLOT_MS);
        let (header, manifest) = cluster.build_block(0, cluster.get_slot(), parent_root);
        assert_eq!(header.payment_count, 1);
        if is_replaced {
            (signed.change.expiry_slot, signed.acceptances) = (Slot(101), Vec::new());
            submit_signed(&cluster, 1, signed).unwrap();
        }
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
        cluster.run_for(500);
        let root = header.compute_root();
        assert!(cluster.nodes[1].has_imported(root));
        assert_eq!(cluster.nodes[1].has_deferred(root), is_replaced);
    }
}

#[test]
fn a_session_query_ends_only_once_the_node_has_the_change_that_a_peer_had() {
    let mut cluster = Cluster::new(1, 2);
    let signed = Arc::unwrap_or_clone(sign_change(&cluster, Change::default()));
    submit_signed(&cluster, 1, signed).unwrap();
    let (sender, mut answers) = tokio::sync::mpsc::unbounded_channel();
    cluster.pass_input(0, ChainInput::QuerySessions(sender));
    let has_answer = (0..SLOT_MS).any(|_| {
        cluster.run_for(1);
        answers.try_recv().is_ok()
    });
    let epochs = cluster.nodes[0].get_view().get_epochs();
    assert!(has_answer && epochs.get_pending_change(cluster.get_slot()).is_some());
}

#[test]
fn of_two_session_queries_the_later_one_sees_the_other_until_its_notice_ends() {
    for (delay_ms, expected) in
        [(0, [true, true]), (SLOT_MS / 2, [false, true]), (SLOT_MS, [false, false])]
    {
        let mut cluster = Cluster::new(1, 2);
        let receivers = [0, 1].map(|index| {
            let (sender, answers) = tokio::sync::mpsc::unbounded_channel();
            cluster.pass_input(index, ChainInput::QuerySessions(sender));
            cluster.run_for(delay_ms);
            answers
        });
        cluster.run_for(SLOT_MS);
        let actual = receivers.map(|mut answers| answers.try_recv().unwrap().may_be_stopping);
        assert_eq!(actual, expected, "delay_ms is {delay_ms}");
    }
}

/// Node 0 has passed its stop check, and is stopped only after node 1 has asked a slot later.
#[test]
#[should_panic(expected = "the check of node 1 counts on a node that may stop")]
fn known_issue_a_stop_check_protects_a_stop_that_comes_a_slot_later() {
    let mut cluster = Cluster::new(1, 2);
    let [_, answer] = [0, 1].map(|index| {
        let (sender, mut answers) = tokio::sync::mpsc::unbounded_channel();
        cluster.pass_input(index, ChainInput::QuerySessions(sender));
        cluster.run_for(SLOT_MS);
        answers.try_recv().unwrap()
    });
    assert!(answer.may_be_stopping, "the check of node 1 counts on a node that may stop");
}

#[test]
fn a_node_that_shuts_down_answers_no_session_query() {
    let mut cluster = Cluster::new(1, 3);
    cluster.pass_input(1, ChainInput::BeginShutdown);
    let (sender, mut answers) = tokio::sync::mpsc::unbounded_channel();
    cluster.pass_input(0, ChainInput::QuerySessions(sender));
    cluster.run_for(SLOT_MS);
    let peers = std::iter::from_fn(|| Some(answers.try_recv().ok()?.peer));
    assert_eq!(Vec::from_iter(peers), [NodeIndex(2)]);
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
        let name = Name("max_block_payments".into());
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
