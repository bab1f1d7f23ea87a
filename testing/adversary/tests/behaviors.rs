//! Each behavior deviates as documented. Otherwise its scenarios would pass without testing it.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use slotfin_adversary::create_devnet_factory;
use slotfin_aggregation::message::Message;
use slotfin_consensus::PreVoteList;
use slotfin_core::{Effect, Interceptor, Work};
use slotfin_crypto::NodeSecrets;
use slotfin_replica::{
    ReplicaInput, SignRequest,
    message::{ControlMessage, Digest, DigestSection, SignedReport, Status},
};
use slotfin_types::{
    BlockHeader, BlsSignature, ChainSpec, Checkpoint, Epoch, Genesis, Hash, NodeIndex, Outgoing,
    Packet, PartialCertificate, Proposal, Roster, Round, Signatures, SignedProposal, Slot, Topic,
    ValidatorIndex, ValidatorSets, Verified, Vote, Watermarks,
};
use ssz::Decode as _;

const NODE_COUNT: usize = 9;
const SIGNATURE: BlsSignature = BlsSignature([7; 48]);

fn assign_keys(spec: &mut ChainSpec, secrets: &NodeSecrets) {
    spec.set.nodes[0].as_mut().unwrap().identity = secrets.get_identity();
    spec.set.validators[0].public_key = secrets.compute_public_keys()[0].0;
}

fn create_adversary(behavior: Option<&str>) -> Arc<dyn Interceptor> {
    let validators = (0..NODE_COUNT as u32).map(|index| (NodeIndex(index), 1));
    let mut spec = ChainSpec::new(Genesis::without_keys(NODE_COUNT, validators)).unwrap();
    assign_keys(&mut spec, &NodeSecrets::derive_devnet(NodeIndex(0), &[ValidatorIndex(0)]));
    let adversary = create_devnet_factory().0(&Arc::new(spec).into(), NodeIndex(0));
    adversary.select_behavior(behavior).unwrap();
    adversary
}

fn create_proposal() -> Proposal {
    let header = BlockHeader { slot: Slot(1), ..BlockHeader::default() };
    Proposal { header, lock: Checkpoint::default(), roster: Roster::default(), manifest: vec![] }
}

fn create_signed_votes() -> Effect {
    let target = Checkpoint { round: Round(2), root: Hash([1; 32]) };
    Effect::Replica(ReplicaInput::VotesSigned(Verified::assume_verified(PartialCertificate {
        vote: Vote { source: Checkpoint::default(), target },
        signers: (0..1).collect(),
        signatures: Signatures::Raw(vec![SIGNATURE]),
    })))
}

fn create_broadcast(topic: Topic, fanout: u32, message: &ControlMessage) -> Effect {
    let packet = Packet::new(topic, Slot(1), message);
    Effect::Send(Outgoing::to_members(NodeIndex(0), &(0..NODE_COUNT).collect(), fanout, 0, packet))
}

fn list_sent_packets(adversary: &dyn Interceptor, effect: Effect) -> Vec<Outgoing> {
    let get_outgoing =
        |effect| if let Effect::Send(outgoing) = effect { Some(outgoing) } else { None };
    adversary.rewrite_effect(0, effect).into_iter().filter_map(get_outgoing).collect()
}

#[test]
fn an_equivocator_shows_each_half_another_proposal_directly_and_over_relays() {
    for fanout in [2, 8] {
        let adversary = create_adversary(Some("equivocate"));
        let signed = SignedProposal { proposal: create_proposal(), signature: SIGNATURE };
        let verified = Box::new(Verified::assume_verified(signed.clone()));
        adversary.rewrite_effect(0, Effect::Replica(ReplicaInput::ProposalSigned(verified)));
        let broadcast = create_broadcast(Topic::Control, fanout, &ControlMessage::Proposal(signed));
        let halves = list_sent_packets(&*adversary, broadcast);
        let list_receivers = |outgoing: &Outgoing| match &outgoing.packet.relay {
            Some(tree) => tree.members.iter().collect(),
            None => Vec::from_iter(outgoing.recipients.iter().map(|node| node.to_usize())),
        };
        assert_eq!(Vec::from_iter(halves.iter().map(list_receivers)), [[2, 4, 6, 8], [1, 3, 5, 7]]);
        assert_ne!(halves[0].packet.body, halves[1].packet.body);
    }
}

#[test]
fn own_votes_cause_the_extra_broadcasts_of_each_behavior() {
    for (behavior, expected_counts) in [
        (None, [0, 0, 0]),
        (Some("equivocate"), [2, 2, 2]),
        (Some("invalid"), [1, 1, 1]),
        (Some("replay"), [0, 1, 2]),
    ] {
        let adversary = create_adversary(behavior);
        let counts = [(); 3].map(|()| list_sent_packets(&*adversary, create_signed_votes()).len());
        assert_eq!(counts, expected_counts, "{behavior:?}");
    }
}

#[test]
fn an_invalid_proposer_changes_the_state_root_and_a_withholder_does_not_propose() {
    let request_proposal = |behavior| {
        let request = SignRequest::Proposal(Box::new(create_proposal()));
        create_adversary(Some(behavior))
            .rewrite_effect(0, Effect::Run(Work::Sign(Watermarks::default(), request)))
    };
    assert!(request_proposal("withhold").is_empty());
    assert!(matches!(
        &request_proposal("invalid")[..],
        [Effect::Run(Work::Sign(_, SignRequest::Proposal(proposal)))]
            if proposal.header.parent_state_root != Hash::default()
    ));
}

#[test]
fn a_withholder_sends_control_packets_but_no_proofs_or_blocks_until_its_fault_ends() {
    let adversary = create_adversary(Some("withhold"));
    let count_packets = |topic| {
        let broadcast = create_broadcast(topic, 8, &ControlMessage::Status(Status::default()));
        list_sent_packets(&*adversary, broadcast).len()
    };
    let topics = [Topic::Control, Topic::Partials, Topic::Blocks];
    assert_eq!((topics.map(count_packets), adversary.is_relaying()), ([1, 0, 0], false));
    adversary.select_behavior(None).unwrap();
    assert_eq!((topics.map(count_packets), adversary.is_relaying()), ([1, 1, 1], true));
}

#[test]
fn a_false_status_claims_a_higher_lock() {
    let broadcast = create_broadcast(Topic::Control, 8, &ControlMessage::Status(Status::default()));
    let packets = list_sent_packets(&*create_adversary(Some("false_status")), broadcast);
    let message = ControlMessage::from_ssz_bytes(&packets[0].packet.body).unwrap();
    assert!(
        matches!(message, ControlMessage::Status(status) if status.progress.lock_round > Round(0))
    );
}

#[test]
fn a_faulty_prover_sends_the_votes_of_others_to_few_nodes_and_its_own_to_none() {
    let adversary = create_adversary(Some("faulty_prover"));
    let list_recipients = |signer: usize| {
        let target = Checkpoint { round: Round(6), root: Hash([1; 32]) };
        let packet = Message::Broadcast(PartialCertificate {
            vote: Vote { source: Checkpoint::default(), target },
            signers: [signer].into_iter().collect(),
            signatures: Signatures::Raw(vec![SIGNATURE]),
        })
        .to_packet();
        let recipients = (1..NODE_COUNT as u32).map(NodeIndex).collect();
        let sent = list_sent_packets(&*adversary, Effect::Send(Outgoing { recipients, packet }));
        Vec::from_iter(sent.into_iter().flat_map(|outgoing| outgoing.recipients))
    };
    assert_eq!(list_recipients(0), []);
    assert_eq!(list_recipients(5), [NodeIndex(5)]);
    assert!(!adversary.is_relaying());
}

#[test]
fn a_faulty_collector_drops_delays_splits_and_floods_in_turn() {
    let adversary = create_adversary(Some("faulty_collector"));
    let count_reports = |slot: u64, signers: &[u32]| {
        let sign_report = |signer: &u32| SignedReport {
            signer: NodeIndex(*signer),
            report: Default::default(),
            signature: [0; 64],
        };
        let list = PreVoteList { roots: vec![Hash([1; 32])], is_final: false };
        let sections =
            vec![DigestSection { list, reports: signers.iter().map(sign_report).collect() }];
        let message = ControlMessage::Digest(Digest { round: Round(2 * slot), sections });
        let sent = list_sent_packets(&*adversary, create_broadcast(Topic::Control, 8, &message));
        Vec::from_iter(sent.iter().map(|Outgoing { recipients, packet }| {
            let report_count = match ControlMessage::from_ssz_bytes(&packet.body).unwrap() {
                ControlMessage::Digest(digest) => {
                    digest.sections.iter().map(|it| it.reports.len()).sum()
                }
                _ => 0,
            };
            (recipients.len(), report_count)
        }))
    };
    assert_eq!(count_reports(0, &[0, 1, 2, 3]), []);
    assert_eq!(count_reports(1, &[0, 1, 2, 3]), []);
    assert_eq!(count_reports(2, &[0, 1, 2, 3]), [(4, 1), (4, 2)]);
    assert_eq!(count_reports(3, &[0]), [(8, 12), (8, 0), (8, 0)]);
    let delayed = adversary.rewrite_effect(1_000, create_signed_votes());
    assert!(matches!(&delayed[..], [Effect::Send(outgoing)] if outgoing.recipients.len() == 8));
}

#[test]
fn an_unknown_behavior_is_refused_with_the_known_names() {
    let error = format!("{:#}", create_adversary(None).select_behavior(Some("other")).unwrap_err());
    assert!(error.contains("`other`") && error.contains("`equivocate`"), "{error}");
}

#[test]
fn after_a_change_each_behavior_uses_the_new_epoch_and_the_rotated_keys() {
    let validators = (0..NODE_COUNT as u32).map(|index| (NodeIndex(index), 1));
    let mut spec = ChainSpec::new(Genesis::without_keys(NODE_COUNT, validators)).unwrap();
    let sets = ValidatorSets::from(Arc::new(spec.clone()));
    let adversary = create_devnet_factory().0(&sets, NodeIndex(0));
    let rotated = NodeSecrets::derive_devnet(NodeIndex(12), &[ValidatorIndex(14)]);
    spec.epoch = Epoch(1);
    assign_keys(&mut spec, &rotated);
    assert!(sets.append_spec(Arc::new(spec.clone())));

    for behavior in
        ["false_prevote", "false_status", "poison_proofs", "inflate_proofs", "equivocate"]
    {
        adversary.select_behavior(Some(behavior)).unwrap();
        let status =
            create_broadcast(Topic::Control, 8, &ControlMessage::Status(Status::default()));
        assert_eq!(list_sent_packets(&*adversary, status)[0].packet.epoch, Epoch(1), "{behavior}");
    }

    let lock = Checkpoint { round: Epoch(1).to_anchor_round(), ..Checkpoint::default() };
    let signed =
        SignedProposal { proposal: Proposal { lock, ..create_proposal() }, signature: SIGNATURE };
    let verified = Box::new(Verified::assume_verified(signed.clone()));
    adversary.rewrite_effect(0, Effect::Replica(ReplicaInput::ProposalSigned(verified)));
    let broadcast = create_broadcast(Topic::Control, 8, &ControlMessage::Proposal(signed));
    let body = &list_sent_packets(&*adversary, broadcast)[1].packet.body;
    let Ok(ControlMessage::Proposal(second)) = ControlMessage::from_ssz_bytes(body) else {
        panic!("the second half gets no proposal");
    };
    let expected = rotated.sign_proposal(&spec.chain_id, second.proposal.clone()).unwrap();
    assert_eq!(second.signature, expected.signature);
}
