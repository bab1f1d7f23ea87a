//! A Byzantine node can neither spend the quotas of honest nodes nor make them lose votes.

use std::sync::Arc;

use slotfin_aggregation::{
    Aggregator, AggregatorInput, AggregatorOutput, Task, TaskResult, encode_counted_partial,
};
use slotfin_types::{
    Bitfield, BlsSignature, NodeIndex, Packet, PartialCertificate, Proof, RelayTree, Repeat, Round,
    Signatures, Slot, Topic, ValidatorIndex, Verified, hash_parts,
};
use ssz::Encode as _;

use crate::{
    cluster::{Cluster, list_mergers, make_cluster},
    partials::{make_even_spec, make_invalid_proof, make_vote, merge_partials, sign_votes},
};

/// The vote round of slot 1.
pub const ROUND: Round = Round(2);

pub fn make_single_vote(signer: usize, fork: u8) -> Verified<PartialCertificate> {
    Verified::assume_verified(PartialCertificate {
        vote: make_vote(ROUND, fork),
        signers: [signer].into_iter().collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default()]),
    })
}

pub fn encode_broadcast(partial: &PartialCertificate) -> Packet {
    encode_counted_partial(Slot(1), partial)
}

/// A broadcast as the last node of a relay tree receives it.
fn encode_relayed_broadcast(origin: usize, partial: &PartialCertificate) -> Packet {
    let origin = NodeIndex(origin as u32);
    let tree = RelayTree {
        origin,
        origin_fanout: 8,
        fanout: 8,
        rotation: 0,
        spared: Bitfield::default(),
        members: Bitfield::default(),
        signature: None,
    };
    Packet { relay: Some(Arc::new(tree)), ..encode_broadcast(partial) }
}

/// A `Submit` message for a plan that no node knows.
pub fn encode_submission(partial: &PartialCertificate) -> Packet {
    encode_addressed_submission((0, 0, 0), partial)
}

/// A `Submit` message for one input of one position of a plan.
pub fn encode_addressed_submission(
    (plan_id, position_index, input_index): (u64, u32, u32),
    partial: &PartialCertificate,
) -> Packet {
    let address = (plan_id, position_index, input_index, true);
    let addressed_partial = (address, partial.clone()).as_ssz_bytes();
    Packet { body: [&[0], &addressed_partial[..]].concat().into(), ..encode_broadcast(partial) }
}

pub fn send_packet(
    cluster: &mut Cluster,
    time: u64,
    sender: usize,
    recipient: usize,
    packet: Packet,
) {
    let input = AggregatorInput::Packet(NodeIndex(sender as u32), packet);
    cluster.schedule_input(time, recipient, input);
}

/// Stops `merger_count` mergers of slot 1, which the other nodes still consider live.
fn silence_mergers(cluster: &mut Cluster, merger_count: usize) -> Vec<usize> {
    cluster.run_until(1, 10);
    let mergers = list_mergers(cluster)[..merger_count].to_vec();
    mergers.iter().for_each(|index| cluster.nodes[*index].faults.is_down = true);
    mergers
}

#[test]
fn relayed_partials_do_not_spend_the_quota_for_the_partials_of_the_relay() {
    for node_count in [16, 24] {
        let mut cluster = make_cluster(4_096, node_count);
        for variant in 1..=25 {
            let partial = make_invalid_proof(make_vote(ROUND, 0), (0..100).collect(), variant);
            let packet = encode_relayed_broadcast(0, &partial);
            for relay in 1..node_count {
                for recipient in (1..node_count).filter(|recipient| *recipient != relay) {
                    send_packet(&mut cluster, 100, relay, recipient, packet.clone());
                }
            }
        }
        cluster.run_until(2, 0);
        let quorum = cluster.get_worst_quorum(ROUND);
        assert!(quorum.time_ms <= 3_200, "{node_count} nodes: {quorum:?}");
    }
}

#[test]
fn forwarded_partials_do_not_spend_the_quota_for_the_partials_of_the_forwarder() {
    let mut cluster = make_cluster(2_100, 4);
    cluster.nodes[3].faults.is_down = true;
    for (index, signer) in (3..2_100).step_by(4).enumerate() {
        let vote = make_single_vote(signer, 0);
        let partial = if index < 24 { merge_partials(&[vote]) } else { vote };
        for recipient in 0..3 {
            send_packet(&mut cluster, 100, 3, recipient, encode_submission(&partial));
        }
    }
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 3_200);
    assert_eq!(cluster.sum_counter(|counters| counters.refused_packet_count), 0);
}

#[test]
fn a_proof_that_only_its_signers_receive_reaches_all_nodes() {
    let mut cluster = make_cluster(4_095, 15);
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    for merger in silence_mergers(&mut cluster, 5) {
        let children = positions.iter().filter(|position| {
            position.parent.is_some_and(|parent| positions[parent].node.to_usize() == merger)
        });
        for child in children.filter(|child| !child.is_top).map(|child| child.node.to_usize()) {
            let leaf = merge_partials(&[sign_votes(&cluster.spec, child, make_vote(ROUND, 0))]);
            let packet = encode_broadcast(&merge_partials(&[leaf]));
            send_packet(&mut cluster, 5_100, merger, child, packet);
        }
    }
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 3_200);
}

/// Node 1 rebroadcasts `leaf` of node 2, which waits unverified for better partials. Node 2 sends
/// `origin_packet`, and node 1 gets blocked. Returns the aggregator at the cut-off time.
fn block_first_sender(leaf: &PartialCertificate, origin_packet: Packet) -> Aggregator {
    let mut aggregator =
        Aggregator::new(make_even_spec(4_096, 24), NodeIndex(0), Default::default());
    let invalid = make_invalid_proof(leaf.vote, (0..4_096).collect(), 1);
    let packets =
        [(1, encode_broadcast(leaf)), (2, origin_packet), (1, encode_broadcast(&invalid))];
    for (sender, packet) in packets {
        aggregator.handle_input(4_500, AggregatorInput::Packet(NodeIndex(sender), packet));
    }
    let [task_id] = list_verification_ids(&mut aggregator)[..] else { panic!("expected one task") };
    aggregator
        .handle_input(7_200, AggregatorInput::TaskDone(TaskResult { task_id, partial: None }));
    aggregator
}

#[test]
fn a_partial_survives_the_blocking_of_its_first_sender() {
    let leaf = merge_partials(&[make_single_vote(2, 0)]);
    let packet = encode_broadcast(&leaf);
    assert_eq!(list_verification_ids(&mut block_first_sender(&leaf, packet.clone())).len(), 1);

    let announcement = (2u8, (ROUND, hash_parts(&[&packet.body])), false, 150u16);
    let mut aggregator =
        block_first_sender(&leaf, Packet::new(Topic::PartialControl, Slot(1), &announcement));
    assert_eq!(aggregator.get_report().counters.pull_count, 1);
    aggregator.handle_input(7_210, AggregatorInput::Packet(NodeIndex(2), packet));
    assert_eq!(list_verification_ids(&mut aggregator).len(), 1);
}

fn list_verification_ids(aggregator: &mut Aggregator) -> Vec<u64> {
    std::iter::from_fn(|| aggregator.poll_output())
        .filter_map(|output| match output {
            AggregatorOutput::Run(Task::Verify { task_id, .. }) => Some(task_id),
            _ => None,
        })
        .collect()
}

#[test]
fn a_burst_of_invalid_inputs_costs_two_verifications() {
    let mut aggregator = Aggregator::new(make_even_spec(64, 4), NodeIndex(0), Default::default());
    for variant in 1..=24 {
        let partial = make_invalid_proof(make_vote(ROUND, 0), (0..8).collect(), variant);
        let input = AggregatorInput::Packet(NodeIndex(1), encode_submission(&partial));
        aggregator.handle_input(4_000, input);
    }
    let task_ids = list_verification_ids(&mut aggregator);
    assert_eq!(task_ids.len(), 2);
    for task_id in task_ids {
        let result = TaskResult { task_id, partial: None };
        aggregator.handle_input(4_040, AggregatorInput::TaskDone(result));
    }
    assert!(list_verification_ids(&mut aggregator).is_empty());
}

#[test]
fn duplicates_from_a_relay_do_not_spend_the_quota_of_the_origin() {
    let mut aggregator = Aggregator::new(make_even_spec(96, 24), NodeIndex(0), Default::default());
    for signer in std::iter::repeat_n(2, 100).chain([26]) {
        let packet = encode_relayed_broadcast(2, &merge_partials(&[make_single_vote(signer, 0)]));
        aggregator.handle_input(4_000, AggregatorInput::Packet(NodeIndex(1), packet));
    }
    assert_eq!(aggregator.get_report().counters.refused_packet_count, 0);
}

#[test]
fn a_peer_may_send_32_vote_messages_in_a_round() {
    let mut aggregator = Aggregator::new(make_even_spec(64, 4), NodeIndex(0), Default::default());
    for fork in 0..100 {
        let packet = encode_broadcast(&make_single_vote(1, fork));
        aggregator.handle_input(4_000, AggregatorInput::Packet(NodeIndex(1), packet));
    }
    assert_eq!(aggregator.get_report().counters.refused_packet_count, 100 - 32);
}

#[test]
fn one_invalid_partial_blocks_its_origin_on_every_relay() {
    let mut cluster = make_cluster(4_096, 64);
    for relay in 1..64 {
        for variant in 1..=8 {
            let signers = (relay..2_000 + relay).collect();
            let partial = make_invalid_proof(make_vote(ROUND, 0), signers, variant);
            let packet = encode_relayed_broadcast(0, &partial);
            for recipient in (1..64).filter(|recipient| *recipient != relay) {
                send_packet(&mut cluster, 4_000, relay, recipient, packet.clone());
            }
        }
    }
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 3_200);
    for node in &cluster.nodes[1..] {
        let verification_count = node.aggregator.get_report().counters.verification_count;
        assert!(verification_count <= 50, "{verification_count} verifications");
        assert_eq!(node.blamed_peers, [0].into_iter().collect());
    }
}

#[test]
fn unrequested_raw_votes_do_not_displace_a_tree_before_its_cutoff_time() {
    for slowdown in [1.0, 1.45] {
        let mut cluster = make_cluster(4_096, 16);
        cluster.nodes.iter_mut().for_each(|node| node.faults.prover_slowdown = Some(slowdown));
        for sender in 11..16 {
            let packet = encode_broadcast(&sign_votes(&cluster.spec, sender, make_vote(ROUND, 0)));
            for recipient in (0..16).filter(|recipient| *recipient != sender) {
                send_packet(&mut cluster, 4_100, sender, recipient, packet.clone());
            }
        }
        cluster.run_until(2, 0);
        assert_eq!(cluster.get_worst_quorum(ROUND).min_depth, Some(1));
        assert_eq!(cluster.sum_counter(|counters| counters.counted.raw_votes), 0);
    }
}

#[test]
fn the_check_for_double_votes_counts_no_raw_votes_into_the_certificate() {
    let mut cluster = make_cluster(4_096, 16);
    // The votes are in all top proofs, so the first of those makes both messages suspect.
    for fork in [0, 1] {
        let packet = encode_broadcast(&PartialCertificate {
            vote: make_vote(ROUND, fork),
            signers: (0..4_096).filter(|index| [0, 3, 6, 9, 12].contains(&(index % 16))).collect(),
            signatures: Signatures::Raw(vec![BlsSignature::default(); 1_280]),
        });
        (1..16)
            .for_each(|recipient| send_packet(&mut cluster, 4_100, 0, recipient, packet.clone()));
    }
    for merger in list_mergers(&cluster).split_off(2) {
        cluster.nodes[merger].faults.prover_slowdown = Some(1.3);
    }
    cluster.run_until(2, 0);
    assert_eq!(cluster.get_worst_quorum(ROUND).min_depth, Some(1));
    let conflicting_target = make_vote(ROUND, 1).target;
    assert!(cluster.nodes[1..].iter().all(|node| node.counted.contains_key(&conflicting_target)));
}

#[test]
fn a_quorum_that_exceeds_the_certificate_limits_does_not_end_verification() {
    let mut aggregator = Aggregator::new(make_even_spec(96, 12), NodeIndex(0), Default::default());
    let mut count_proof = |sender: u32, signers: std::ops::Range<usize>| {
        let votes = Vec::from_iter(signers.map(|signer| make_single_vote(signer, 0)));
        let packet = encode_broadcast(&merge_partials(&votes));
        aggregator.handle_input(7_900, AggregatorInput::Packet(NodeIndex(sender), packet));
        let mut counted_count = 0;
        while let Some(output) = aggregator.poll_output() {
            counted_count += usize::from(matches!(output, AggregatorOutput::Counted(_)));
            if let AggregatorOutput::Run(Task::Verify { task_id, partial }) = output {
                let partial = Some(Verified::assume_verified(partial));
                aggregator.handle_input(
                    7_900,
                    AggregatorInput::TaskDone(TaskResult { task_id, partial }),
                );
            }
        }
        counted_count
    };
    // 64 pieces of one signer each are a quorum, and the limit is 56.
    let counts = (0..64).map(|signer| count_proof(1 + signer as u32 % 3, signer..signer + 1));
    assert_eq!(counts.sum::<usize>(), 64);
    assert_eq!([count_proof(4, 64..72), count_proof(5, 0..8)], [1, 1]);
}

pub fn make_proof(
    round: Round,
    signers: impl Iterator<Item = usize>,
    depth: u8,
) -> PartialCertificate {
    let proof = Proof { depth, signature: BlsSignature::default(), repeats: Vec::new() };
    let (vote, signers) = (make_vote(round, 0), signers.collect());
    PartialCertificate { vote, signers, signatures: Signatures::Proof(proof) }
}

fn send_to_all(cluster: &mut Cluster, time: u64, sender: usize, partial: &PartialCertificate) {
    for recipient in (0..cluster.nodes.len()).filter(|recipient| *recipient != sender) {
        send_packet(cluster, time, sender, recipient, encode_broadcast(partial));
    }
}

/// For each choice of the faulty node: in three slots, it sends the proofs of `make_proofs` to the
/// root prover alone.
fn check_root_prover(make_proofs: fn(Round, usize) -> Vec<PartialCertificate>) {
    for offset in 1..16 {
        let mut cluster = make_cluster(4_096, 16);
        let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
        let root_prover = positions[positions.len() - 1].node.to_usize();
        let sender = (root_prover + offset) % 16;
        for slot in (1..=3).map(Slot) {
            let time = cluster.spec.clock.get_slot_start(slot) + 400;
            for proof in make_proofs(slot.to_vote_round(), sender) {
                let packet = encode_counted_partial(slot, &proof);
                send_packet(&mut cluster, time, sender, root_prover, packet);
            }
        }
        cluster.run_until(6, 0);
        let is_blamed = cluster.nodes.iter().any(|node| node.blamed_peers.contains(root_prover));
        assert!(!is_blamed, "the honest root prover is blamed");
        assert!((1..=3).all(|slot| cluster.get_root_time_ms(Slot(slot)) <= 4_100));
    }
}

#[test]
fn an_inflated_proof_depth_does_not_frame_the_root_prover() {
    check_root_prover(|round, _| {
        vec![make_proof(round, (0..4_096).filter(|signer| signer % 16 < 4), 200)]
    });
}

#[test]
fn many_small_proofs_do_not_frame_the_root_prover() {
    check_root_prover(|round, sender| {
        let signers = (sender..4_096).step_by(16);
        (0..24).map(|index| make_proof(round, signers.clone().skip(8 * index).take(8), 1)).collect()
    });
}

#[test]
fn top_proofs_with_an_inflated_depth_do_not_frame_the_root_prover() {
    let mut cluster = make_cluster(4_096, 16);
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    let root_prover = positions[positions.len() - 1].node.to_usize();
    for merger in list_mergers(&cluster).into_iter().filter(|node| *node != root_prover).take(2) {
        cluster.nodes[merger].faults.claimed_depth = Some(200);
    }
    cluster.run_until(6, 0);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 3_200);
    assert!(cluster.nodes.iter().all(|node| !node.blamed_peers.contains(root_prover)));
}

#[test]
fn proofs_that_add_one_signer_do_not_delay_the_verification_of_leaves() {
    let mut cluster = make_cluster(4_096, 16);
    for sender in 11..16 {
        for signer in (sender..4_096).step_by(16).take(24) {
            let shared_signers = (2_048..4_096).filter(|signer| signer % 16 >= 11);
            let proof = make_proof(ROUND + 1, shared_signers.chain([signer]), 1);
            send_to_all(&mut cluster, 5_250, sender, &proof);
        }
    }
    cluster.run_until(2, 0);
    let finalized = cluster.get_worst_quorum(ROUND + 1);
    assert!(finalized.time_ms <= 2_000, "{finalized:?}");
}

#[test]
fn a_quorum_of_too_many_proofs_does_not_suppress_the_fallback() {
    let mut cluster = make_cluster(4_096, 16);
    let senders = list_mergers(&cluster)[..5].to_vec();
    let honest_signers = (0..4_096).filter(|signer| !senders.contains(&(signer % 16)));
    for index in 0..120 {
        let proof = make_proof(ROUND, honest_signers.clone().skip(index).step_by(120), 1);
        send_to_all(&mut cluster, 100, senders[index % 5], &proof);
    }
    assert_eq!(silence_mergers(&mut cluster, 5), senders);
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 3_200);
}

#[test]
fn proofs_with_repeats_do_not_suppress_the_fallback() {
    let spec = make_even_spec(1_200, 12);
    let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
    let own_votes = sign_votes(&spec, 0, make_vote(ROUND, 0));
    aggregator.handle_input(4_100, AggregatorInput::OwnVotes(own_votes.clone()));
    // A quorum needs all 5 proofs, whose 3,000 repeats exceed the limit of 2,400.
    for index in 0..5 {
        let is_added = |signer: usize| signer % 24 == [17, 6, 18, 7, 19][index];
        let is_signer = |signer: &usize| signer % 12 < 5 || signer % 24 == 5 || is_added(*signer);
        let mut partial = make_proof(ROUND, (0..1_200).filter(is_signer), 1);
        if let Signatures::Proof(proof) = &mut partial.signatures {
            let validators = partial.signers.iter().map(|signer| ValidatorIndex(signer as u32));
            proof.repeats.extend(validators.map(|validator| Repeat { validator, extra_count: 1 }));
        }
        let packet = encode_broadcast(&partial);
        aggregator.handle_input(4_100, AggregatorInput::Packet(NodeIndex(1), packet));
    }
    let mut are_own_votes_counted = false;
    for time in (4_100..7_900).step_by(100) {
        aggregator.handle_input(time, AggregatorInput::Tick);
        while let Some(output) = aggregator.poll_output() {
            match output {
                AggregatorOutput::Run(Task::Verify { task_id, partial }) => {
                    let partial = Some(Verified::assume_verified(partial));
                    let result = TaskResult { task_id, partial };
                    aggregator.handle_input(time, AggregatorInput::TaskDone(result));
                }
                AggregatorOutput::Counted(partial) => are_own_votes_counted |= partial == own_votes,
                _ => {}
            }
        }
    }
    assert!(are_own_votes_counted, "the node did not broadcast its votes");
}

/// Stops the provers and further nodes, a third in total, which the others still consider live.
/// Returns the stopped and the running nodes.
pub fn silence_third(cluster: &mut Cluster) -> (Vec<usize>, Vec<usize>) {
    cluster.run_until(1, 10);
    let node_count = cluster.nodes.len();
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    let mut faulty_nodes = Bitfield::from_iter(positions.iter().map(|job| job.node.to_usize()));
    assert!((1..=node_count / 3).contains(&faulty_nodes.len()));
    for node in (0..node_count).step_by(3) {
        if faulty_nodes.len() < node_count / 3 {
            faulty_nodes.insert(node);
        }
    }
    faulty_nodes.iter().for_each(|node| cluster.nodes[node].faults.is_down = true);
    (0..node_count).partition(|node| faulty_nodes.contains(*node))
}

/// A third of `node_count` nodes, with all provers, is faulty. For two honest hosts, which the
/// quorum needs, one of them sends the proofs that `make_proofs` builds from the
/// host's signers to the nodes of its group of collectors, and to the host if `is_sent_to_host`.
/// Returns whether a node counts a quorum within the slot; the others then pull its certificate.
pub fn has_quorum_of_collected_votes(
    node_count: usize,
    is_sent_to_host: bool,
    make_proofs: fn(Vec<usize>) -> Vec<PartialCertificate>,
) -> bool {
    let mut cluster = make_cluster(4 * node_count, node_count);
    let (faulty_nodes, honest_nodes) = silence_third(&mut cluster);
    for host in [honest_nodes[0], honest_nodes[honest_nodes.len() - 1]] {
        let group_size = node_count / 16;
        let group = (0..node_count).filter(|node| node / group_size == host / group_size);
        for recipient in group.filter(|node| is_sent_to_host || *node != host) {
            for proof in make_proofs((host..4 * node_count).step_by(node_count).collect()) {
                send_packet(
                    &mut cluster,
                    4_400,
                    faulty_nodes[0],
                    recipient,
                    encode_broadcast(&proof),
                );
            }
        }
    }
    cluster.run_until(2, 0);
    cluster.iter_running().any(|node| node.quorums.contains_key(&ROUND))
}

#[test]
fn a_proof_that_only_one_group_receives_does_not_suppress_collected_votes() {
    assert!(has_quorum_of_collected_votes(96, true, |signers| {
        vec![make_proof(ROUND, signers.into_iter(), 1)]
    }));
}

#[test]
fn a_proof_with_repeats_does_not_suppress_collected_votes() {
    assert!(has_quorum_of_collected_votes(96, true, |signers| {
        let repeat = Repeat { validator: ValidatorIndex(signers[0] as u32), extra_count: 1 };
        let mut partial = make_proof(ROUND, signers.into_iter(), 1);
        if let Signatures::Proof(proof) = &mut partial.signatures {
            proof.repeats.push(repeat);
        }
        vec![partial]
    }));
}

#[test]
fn proofs_that_divide_the_votes_of_a_host_do_not_suppress_collected_votes() {
    assert!(has_quorum_of_collected_votes(96, true, |signers| {
        signers.chunks(2).map(|chunk| make_proof(ROUND, chunk.iter().copied(), 1)).collect()
    }));
}
