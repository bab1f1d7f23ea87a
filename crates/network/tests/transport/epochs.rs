//! Sessions across a change of identities.

use std::sync::Arc;

use slotfin_types::*;

use crate::{
    handovers::{append_change, end_epoch, sign_change},
    harness::{TestNode, bind_listener, get_identity, make_spec, receive_item},
};

const ROTATED_IDENTITY: usize = 9;

/// Enters an epoch in which node 1 has `ROTATED_IDENTITY`.
fn rotate_identity(sets: &ValidatorSets, node: &TestNode) {
    let (spec, identity) = (sets.get_latest(), get_identity(ROTATED_IDENTITY));
    let update = NodeUpdate {
        node: NodeIndex(1),
        name: Name::default(),
        identity,
        operator_key: OperatorKey(identity.0),
        validators: Vec::new(),
    };
    let signed = sign_change(&spec, Change { nodes: vec![update], ..Change::default() });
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
