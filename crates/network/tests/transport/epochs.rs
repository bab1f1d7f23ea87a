//! Sessions across a change of identities.

use std::sync::Arc;

use slotfin_network::ControlEvent;
use slotfin_types::*;

use crate::{
    handovers::{append_change, end_epoch, sign_change},
    harness::{
        TestNode, bind_listener, get_identity, make_packet, make_spec, receive_item, wait_until,
    },
};

const ROTATED_IDENTITY: usize = 9;

/// A change that gives node 1 `ROTATED_IDENTITY`, or a later one in a later epoch.
fn sign_rotation(sets: &ValidatorSets) -> Arc<SignedChange> {
    let spec = sets.get_latest();
    let identity = get_identity(ROTATED_IDENTITY + spec.epoch.0 as usize);
    let update = NodeUpdate {
        node: NodeIndex(1),
        name: Name::default(),
        identity,
        operator_key: OperatorKey(identity.0),
        validators: Vec::new(),
    };
    sign_change(&spec, Change { nodes: vec![update], ..Change::default() })
}

/// Enters the epoch after [`sign_rotation`].
fn rotate_identity(sets: &ValidatorSets, node: &TestNode) {
    let (spec, signed) = (sets.get_latest(), sign_rotation(sets));
    sets.append_spec(end_epoch(&spec, &append_change(&Block::default(), signed)));
    node.network.set_peer_set(PeerSet::new(sets, None, Height(0))).unwrap();
}

#[test]
fn a_rotated_key_gets_the_handover_but_no_session_until_its_successor_is_loaded() {
    let [first_sets, second_sets] = [(); 2].map(|()| ValidatorSets::from(Arc::new(make_spec(2))));
    let first =
        TestNode::start_in_epoch(first_sets.clone(), NodeIndex(0), 0, bind_listener(), Vec::new());
    let peers = vec![(get_identity(0), first.address)];
    let second =
        TestNode::start_in_epoch(second_sets.clone(), NodeIndex(1), 1, bind_listener(), peers);
    first.assert_events(&["Connected(NodeIndex(1))"]);

    rotate_identity(&first_sets, &first);
    first.assert_events(&["Disconnected(NodeIndex(1))"]);
    // Each handover ends one refused handshake.
    for _ in 0..2 {
        assert_eq!(Some(receive_item(&second.inboxes.handovers)), first_sets.get_latest().handover);
    }
    assert!(first.inboxes.control.is_empty());

    second.network.set_identity_seeds(vec![[1; 32], [ROTATED_IDENTITY as u8; 32]]).unwrap();
    rotate_identity(&second_sets, &second);
    first.assert_events(&["Connected(NodeIndex(1))"]);
}

#[test]
fn an_address_serves_the_handover_whichever_identity_it_was_configured_with() {
    for configured_identity in [1, ROTATED_IDENTITY] {
        let [rotated_sets, stale_sets] =
            [(); 2].map(|()| ValidatorSets::from(Arc::new(make_spec(2))));
        let rotated = TestNode::start_in_epoch(
            rotated_sets.clone(),
            NodeIndex(1),
            ROTATED_IDENTITY,
            bind_listener(),
            Vec::new(),
        );
        rotate_identity(&rotated_sets, &rotated);
        let peers = vec![(get_identity(configured_identity), rotated.address)];
        let stale =
            TestNode::start_in_epoch(stale_sets.clone(), NodeIndex(0), 0, bind_listener(), peers);
        assert_eq!(
            Some(receive_item(&stale.inboxes.handovers)),
            rotated_sets.get_latest().handover
        );
        assert!(stale.inboxes.control.is_empty());
        rotate_identity(&stale_sets, &stale);
        stale.assert_events(&["Connected(NodeIndex(1))"]);
    }
}

#[test]
fn a_packet_of_a_rotated_identity_is_dropped_without_ending_the_session_of_its_relay() {
    let sets = [(); 3].map(|()| ValidatorSets::from(Arc::new(make_spec(3))));
    let mut nodes = Vec::<TestNode>::new();
    for (index, sets) in sets.iter().enumerate() {
        let peers = nodes
            .iter()
            .enumerate()
            .map(|(peer, node)| (get_identity(peer), node.address))
            .collect();
        let node = NodeIndex(index as u32);
        nodes.push(TestNode::start_in_epoch(sets.clone(), node, index, bind_listener(), peers));
    }
    for node in &nodes {
        (0..2).for_each(|_| assert!(matches!(node.receive_event(), ControlEvent::Connected(..))));
    }
    rotate_identity(&sets[0], &nodes[0]);
    nodes[0].assert_events(&["Disconnected(NodeIndex(1))"]);

    let packet = make_packet(Topic::Control, 1, 100);
    let outgoing = Outgoing::to_members(NodeIndex(1), &(0..3).collect(), 1, 1, packet);
    assert_eq!(outgoing.recipients, [NodeIndex(2)], "the tree must be the path 1, 2, 0");
    let get_drop_count = || nodes[0].network.get_statistics().dropped_packets;
    let drop_count = get_drop_count();
    nodes[1].network.send(outgoing);
    wait_until(|| {
        let is_disconnection = |event| matches!(event, ControlEvent::Disconnected(_));
        assert!(!nodes[0].inboxes.control.try_iter().any(is_disconnection), "the relay is blamed");
        get_drop_count() > drop_count
    });
    nodes[2].send_packet(0, &make_packet(Topic::Control, 2, 1));
    assert_eq!(nodes[0].receive_packet(Topic::Control).slot.0, 2);
}

struct TrustingVerifier;

impl ChangeVerifier for TrustingVerifier {
    fn verify_certificate(&self, _: &Certificate) -> bool {
        true
    }

    fn verify_change_signatures(
        &self,
        _: &SignedChange,
        _: &ValidatorSet,
        _: &ValidatorSet,
        _: Parallelism,
    ) -> Result<(), ChangeError> {
        Ok(())
    }
}

#[test]
fn a_node_counts_as_rotating_from_the_approval_until_its_old_epoch_has_no_peers() {
    let sets = ValidatorSets::from(Arc::new(make_spec(3)));
    let (spec, signed) = (sets.get_latest(), sign_rotation(&sets));
    let pending =
        TrustingVerifier.verify_change(&spec, signed.clone(), Parallelism::AllCores).unwrap();
    let list_rotating = |pending, height| {
        Vec::from_iter(PeerSet::new(&sets, pending, Height(height)).rotating_nodes.iter())
    };
    assert_eq!([list_rotating(None, 0), list_rotating(Some(&pending), 0)], [vec![], vec![1]]);
    sets.append_spec(end_epoch(&spec, &append_change(&Block::default(), signed)));
    let late_height = 2 * PeerSet::LEAVING_BLOCK_COUNT;
    assert_eq!([list_rotating(None, 0), list_rotating(None, late_height)], [vec![1], vec![]]);
}

/// The refused node dials about once a second, so its catch-up takes that long for each epoch.
#[test]
#[should_panic(expected = "one refused connection delivers all missing handovers")]
fn known_issue_a_refused_node_gets_one_handover_for_each_connection() {
    let [current_sets, stale_sets] = [(); 2].map(|()| ValidatorSets::from(Arc::new(make_spec(2))));
    let current = TestNode::start_in_epoch(
        current_sets.clone(),
        NodeIndex(0),
        0,
        bind_listener(),
        Vec::new(),
    );
    let [first, second] = [(); 2].map(|()| {
        rotate_identity(&current_sets, &current);
        current_sets.get_latest().handover.clone().unwrap()
    });
    let peers = vec![(get_identity(0), current.address)];
    let stale = TestNode::start_in_epoch(stale_sets, NodeIndex(1), 1, bind_listener(), peers);
    assert_eq!(receive_item(&stale.inboxes.handovers), first);
    assert!(
        receive_item(&stale.inboxes.handovers) == second,
        "one refused connection delivers all missing handovers"
    );
}
