//! Faulty provers, collectors and relays cannot keep honest votes from a quorum. Each test first shows
//! that its property holds without the attack.

use slotfin_aggregation::{AggregatorInput, JobClass, message::Message};
use slotfin_types::{ChainSpec, Membership, Packet, Slot, Topic, hash_parts};

use crate::{
    byzantine::{
        ROUND, encode_addressed_submission, encode_broadcast, encode_submission,
        has_quorum_of_collected_votes, make_proof, make_single_vote, send_packet, silence_third,
    },
    cluster::{Cluster, list_mergers, make_cluster},
    known_attacks::{get_root_prover, is_blamed},
    partials::{make_spec, make_vote, sign_votes},
};

/// A cluster whose nodes handle only the packets that the test injects.
fn make_cluster_without_votes(validator_count: usize, node_count: usize) -> Cluster {
    let mut cluster = make_cluster(validator_count, node_count);
    cluster.nodes.iter_mut().for_each(|node| node.faults.is_not_voting = true);
    cluster
}

#[test]
fn a_faulty_node_cannot_spend_the_backup_jobs_of_a_peer() {
    let mut healthy_cluster = make_cluster(4_096, 16);
    healthy_cluster.run_until(1, 700);
    let is_submission = |packet: &&Packet| packet.topic == Topic::Partials && packet.body[0] == 0;
    let submission = healthy_cluster.sent_packets.iter().find(is_submission).unwrap();
    let plan_id = u64::from_le_bytes(submission.body[1..9].try_into().unwrap());
    let positions = healthy_cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    let (backup, faulty_node, honest_node) = (get_root_prover(&healthy_cluster), 0, 4);

    let is_leaf_proved = |is_attacked: bool| {
        let mut cluster = make_cluster_without_votes(4_096, 16);
        // The backup accepts only the addresses of the sender's leaf and of its parent.
        for position_index in (0..positions.len() as u32).filter(|_| is_attacked) {
            for input_index in 0..2 {
                let address = (plan_id, position_index, input_index);
                let packet =
                    encode_addressed_submission(address, &make_single_vote(faulty_node, 0));
                send_packet(&mut cluster, 4_100, faulty_node, backup, packet);
            }
        }
        // The backup is the only live candidate for the honest node's leaf.
        let live_nodes = AggregatorInput::LiveNodes([backup].into_iter().collect());
        cluster.schedule_input(5_400, backup, live_nodes);
        let leaf_index = positions.iter().position(|leaf| leaf.node.to_usize() == honest_node);
        let votes = sign_votes(&cluster.spec, honest_node, make_vote(ROUND, 0));
        let packet = encode_addressed_submission((plan_id, leaf_index.unwrap() as u32, 0), &votes);
        send_packet(&mut cluster, 5_500, honest_node, backup, packet);
        cluster.run_until(2, 0);
        let jobs = cluster.nodes[backup].aggregator.get_report().recent_jobs;
        jobs.iter().any(|job| job.class == JobClass::VoteRound && job.shape.raw_votes == 256)
    };
    assert!(is_leaf_proved(false));
    assert!(is_leaf_proved(true), "a faulty node has spent the backup jobs");
}

#[test]
fn a_faulty_node_cannot_spend_the_forwarding_quota_of_a_peer() {
    let is_leaf_forwarded = |faulty_proof_count: usize| {
        let mut cluster = make_cluster_without_votes(4_096, 16);
        for signer in (1..4_096).step_by(16).take(faulty_proof_count) {
            let proof = make_proof(ROUND, [signer].into_iter(), 0);
            send_packet(&mut cluster, 4_100, 1, 0, encode_submission(&proof));
        }
        let leaf = make_proof(ROUND, (2..4_096).step_by(16), 0);
        send_packet(&mut cluster, 4_600, 2, 0, encode_submission(&leaf));
        cluster.run_until(2, 0);
        cluster.nodes[3].counted[&leaf.vote.target].contains(&leaf)
    };
    assert!(is_leaf_forwarded(0));
    assert!(is_leaf_forwarded(6), "a faulty node has spent the quota for forwarding");
}

#[test]
fn faulty_nodes_cannot_spend_the_pulls_of_a_proof() {
    let count_holders = |faulty_node_count: usize| {
        let mut cluster = make_cluster_without_votes(400, 100);
        cluster.nodes.iter_mut().for_each(|node| node.faults.is_not_relaying = true);
        // Node 0 broadcasts the proof, because it does not know the plan of the submission.
        let proof = make_proof(ROUND, (1..400).step_by(100), 1);
        send_packet(&mut cluster, 4_100, 1, 0, encode_submission(&proof));
        let digest = hash_parts(&[&encode_broadcast(&proof).body]);
        let pull = Packet::new(Topic::PartialControl, Slot(1), &(3u8, (ROUND, digest)));
        for sender in (2..100).take(faulty_node_count) {
            cluster.nodes[sender].faults.is_down = true;
            send_packet(&mut cluster, 4_500, sender, 0, pull.clone());
        }
        // A node without votes takes part in a round once it has received a partial.
        for node in 0..100 {
            send_packet(&mut cluster, 4_100, 1, node, encode_broadcast(&make_single_vote(0, 0)));
        }
        cluster.run_until(2, 0);
        cluster
            .iter_running()
            .filter(|node| node.counted[&proof.vote.target].contains(&proof))
            .count()
    };
    assert_eq!(count_holders(0), 100);
    assert_eq!(count_holders(32), 68, "faulty nodes have spent the pulls of a proof");
}

#[test]
fn mergers_that_omit_the_root_prover_do_not_frame_it() {
    let is_root_prover_blamed = |faulty_merger_count: usize| {
        let mut cluster = make_cluster(4_096, 16);
        let root_prover = get_root_prover(&cluster);
        let mergers = list_mergers(&cluster).into_iter().filter(|node| *node != root_prover);
        for merger in mergers.take(faulty_merger_count) {
            cluster.nodes[merger].faults.skipped_recipient = Some(root_prover);
        }
        cluster.run_until(5, 0);
        is_blamed(&cluster, root_prover)
    };
    assert!(!is_root_prover_blamed(1));
    assert!(!is_root_prover_blamed(2), "the honest root prover is blamed");
}

#[test]
fn a_merger_that_ignores_pulls_is_blamed_however_many_nodes_were_removed() {
    for node_count in [16, 24, 40] {
        let validators = (0..4_096).map(|index| (index % 16, 1));
        let mut spec = ChainSpec::clone(&make_spec(node_count, validators, Default::default()));
        spec.set.nodes[16..].fill(None);
        spec.set_membership(Membership::new(&spec.set));
        let mut cluster = Cluster::new(spec.into(), &Default::default());
        cluster.kill_nodes(&Vec::from_iter(16..node_count), 0);
        cluster.run_until(1, 10);
        let root_prover = get_root_prover(&cluster);
        let merger = list_mergers(&cluster).into_iter().find(|node| *node != root_prover).unwrap();
        cluster.nodes[merger].faults.is_withholding = true;
        cluster.run_until(5, 0);
        assert!(is_blamed(&cluster, merger), "{node_count} node indexes");
    }
}

#[test]
fn a_proof_that_only_collectors_receive_does_not_suppress_collected_votes() {
    // A group has 18 nodes, so a host need not be among its own 14 collectors.
    assert!(has_quorum_of_collected_votes(288, false, |_| Vec::new()));
    let has_quorum = has_quorum_of_collected_votes(288, false, |signers| {
        vec![make_proof(ROUND, signers.into_iter(), 1)]
    });
    assert!(has_quorum, "no node has a quorum");
}

#[test]
fn faulty_signers_in_a_proof_do_not_limit_its_offers() {
    let has_quorum = |faulty_signer_count: usize| {
        let mut cluster = make_cluster(1_260, 60);
        let (faulty_nodes, honest_nodes) = silence_third(&mut cluster);
        // If each of a proof's 21 hosts told every third node of it, no node would get both proofs.
        let get_first_recipient =
            |host: usize| faulty_nodes.partition_point(|node| *node < host) % 3;
        for [first_recipient, other_recipient] in [[0, 1], [1, 0]] {
            let is_match = |host: &usize| {
                get_first_recipient(*host) == first_recipient && host % 3 != other_recipient
            };
            let host = honest_nodes.iter().copied().find(is_match).unwrap();
            let faulty_signers = faulty_nodes[..faulty_signer_count].iter().copied();
            let proof = make_proof(ROUND, (host..1_260).step_by(60).chain(faulty_signers), 1);
            send_packet(&mut cluster, 4_400, faulty_nodes[0], host, encode_broadcast(&proof));
        }
        cluster.run_until(2, 0);
        cluster.iter_running().any(|node| node.quorums.contains_key(&ROUND))
    };
    assert!(has_quorum(0));
    assert!(has_quorum(20), "no node has a quorum");
}

#[test]
fn every_node_of_a_bare_quorum_counts_it_although_the_others_relay_nothing() {
    let mut cluster = make_cluster(1_200, 300);
    silence_third(&mut cluster);
    cluster.run_until(2, 1_000);
    assert!(cluster.get_worst_quorum(ROUND).time_ms <= 4_000);
}

#[test]
fn a_healthy_round_has_no_subscriptions() {
    let mut cluster = make_cluster(4_096, 64);
    cluster.run_until(4, 0);
    let is_subscription =
        |packet| matches!(Message::from_packet(packet, 4_096), Some(Message::Subscribe(_)));
    assert!(!cluster.sent_packets.iter().any(is_subscription));
}
