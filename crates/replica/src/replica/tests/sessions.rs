//! A session counts with the stake of its index only if it has that member's identity.

use slotfin_types::{ProtocolVersion, *};

use super::harness::{Harness, SLOT_START_MS};
use crate::{ReplicaInput, SigningBlocker, message::ControlMessage};

const JOINER: NodeIndex = NodeIndex(4);
const JOINER_IDENTITY: NodeIdentity = NodeIdentity([4; 32]);
const OBSERVER_IDENTITY: NodeIdentity = NodeIdentity([9; 32]);

#[derive(Clone, Copy, Debug)]
enum Step {
    Connect(NodeIdentity),
    Answer,
    Disconnect,
    /// Starts an epoch in which `JOINER` and the replica are a quorum.
    StartEpoch,
}
use Step::*;

/// Whether the replica holds a lease of `JOINER` after `steps`, and whether it counts its stake as
/// connected.
fn run_steps(steps: &[Step]) -> (bool, bool) {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS);
    let status = harness.get_peer_status().unwrap();
    harness.peer_status = None;
    for step in steps {
        let input = match *step {
            Connect(identity) => {
                ReplicaInput::PeerConnected(JOINER, identity, ProtocolVersion::LATEST)
            }
            Disconnect => ReplicaInput::PeerDisconnected(JOINER),
            Answer => {
                let probe = harness.create_probe();
                let answer = ControlMessage::Answer(harness.create_answer(probe, status));
                let context = &harness.replica.context;
                let packet = Packet::new(Topic::Control, context.slot(), &answer);
                ReplicaInput::Packet(JOINER, Packet { epoch: context.spec().epoch, ..packet })
            }
            StartEpoch => {
                let mut spec = ChainSpec::clone(harness.replica.context.spec());
                (spec.epoch, spec.anchor.round) = (Epoch(1), Epoch(1).to_anchor_round());
                let member = spec.set.nodes[0].clone().unwrap();
                spec.set.nodes.push(Some(Member { identity: JOINER_IDENTITY, ..member }));
                spec.set_membership(Membership::from_hosts(
                    5,
                    [(harness.ranking[1], 1), (JOINER, 3)],
                ));
                ReplicaInput::Chain(ChainEvent::EpochStarted(spec.into()))
            }
        };
        harness.pass_input(input);
    }
    harness.run_until(SLOT_START_MS + 200);
    let blocker = harness.replica.get_status().signing_blocker;
    (
        harness.replica.leases.holds_lease(JOINER, status.boot_id),
        blocker != Some(SigningBlocker::NoQuorumConnected),
    )
}

#[test]
fn an_observers_answers_never_count_for_the_joiner_that_gets_its_index() {
    let connect = Connect(OBSERVER_IDENTITY);
    let orders: [&[Step]; 7] = [
        &[connect, Answer, Disconnect, StartEpoch],
        &[connect, Answer, StartEpoch],
        &[connect, Answer, StartEpoch, Disconnect],
        &[connect, StartEpoch, Answer],
        &[StartEpoch, connect, Answer],
        &[StartEpoch, connect, Answer, Disconnect],
        &[connect, Answer, StartEpoch, Answer, Disconnect, Connect(JOINER_IDENTITY)],
    ];
    let failures = Vec::from_iter(orders.iter().filter(|steps| run_steps(steps) != (false, false)));
    assert!(failures.is_empty(), "the observer counts after {failures:?}");
}

#[test]
fn a_joiners_answers_count_whether_its_session_begins_before_or_after_the_epoch() {
    let (connect, connect_observer) = (Connect(JOINER_IDENTITY), Connect(OBSERVER_IDENTITY));
    let orders: [&[Step]; 5] = [
        &[connect, Answer, StartEpoch],
        &[connect, StartEpoch, Answer],
        &[StartEpoch, connect, Answer],
        &[connect_observer, Answer, Disconnect, connect, Answer, StartEpoch],
        &[connect_observer, Answer, StartEpoch, Disconnect, connect, Answer],
    ];
    for steps in orders {
        assert_eq!(run_steps(steps), (true, true), "{steps:?}");
    }
}
