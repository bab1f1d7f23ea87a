//! Bounds that the aggregator exceeds.

use slotfin_aggregation::{Aggregator, AggregatorInput, Planner, encode_counted_partial};
use slotfin_types::{NodeIndex, Roster, Signatures, Slot};

use crate::{
    cluster::{list_mergers, make_cluster},
    partials::{make_even_spec, make_vote, merge_partials, sign_votes},
};

#[test]
#[should_panic(expected = "a node verified 19 partials")]
fn known_issue_a_node_verifies_at_most_18_partials_in_a_slot() {
    let mut cluster = make_cluster(4_096, 16);
    cluster.run_until(2, 0);
    for node in &cluster.nodes {
        let count = node.aggregator.get_report().counters.verification_count;
        assert!(count <= 18, "a node verified {count} partials");
    }
}

#[test]
#[should_panic(expected = "the certificate has over 16 pieces")]
fn known_issue_65536_validators_justify_on_at_most_16_pieces() {
    let mut planner = Planner::new(make_even_spec(65_536, 256), Default::default());
    let piece_count = planner.get_plans(&Roster::default()).vote.get_partial_count();
    assert!(piece_count <= 16, "the certificate has over 16 pieces: {piece_count}");
}

#[test]
#[should_panic(expected = "a confirm round that starts at 3700 ms")]
fn known_issue_a_large_confirm_round_that_cannot_end_in_the_slot_costs_nothing() {
    let spec = make_even_spec(16_384, 64);
    for (offset_ms, is_shed) in [(2_000, false), (3_700, true)] {
        let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
        let votes = sign_votes(&spec, 0, make_vote(Slot(1).to_confirm_round(), 0));
        aggregator.handle_input(4_000 + offset_ms, AggregatorInput::OwnVotes(votes));
        assert_eq!(
            aggregator.poll_output().is_none(),
            is_shed,
            "a confirm round that starts at {offset_ms} ms"
        );
    }
}

#[test]
#[should_panic(expected = "the honest root prover is blamed")]
fn known_issue_an_inflated_proof_depth_does_not_frame_the_root_prover() {
    let mut cluster = make_cluster(4_096, 16);
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    let root_prover = positions[positions.len() - 1].node.to_usize();
    let liar = (root_prover + 1) % 16;
    for slot in (1..=3).map(Slot) {
        let vote = make_vote(slot.to_vote_round(), 0);
        let votes = Vec::from_iter((0..4).map(|host| sign_votes(&cluster.spec, host, vote)));
        let mut partial = merge_partials(&votes).into_inner();
        if let Signatures::Proof(proof) = &mut partial.signatures {
            proof.depth = 200;
        }
        let packet = encode_counted_partial(slot, &partial);
        let time = cluster.spec.clock.get_slot_start(slot) + 900;
        cluster.schedule_input(
            time,
            root_prover,
            AggregatorInput::Packet(NodeIndex(liar as u32), packet),
        );
    }
    cluster.run_until(6, 0);
    let is_blamed = cluster.nodes.iter().any(|node| node.blamed_peers.contains(root_prover));
    assert!(!is_blamed, "the honest root prover is blamed");
}

#[test]
#[should_panic(expected = "the failover justifies after 2,000 ms")]
fn known_issue_backups_of_dead_mergers_justify_within_half_a_slot() {
    let mut cluster = make_cluster(16_384, 32);
    cluster.run_until(1, 900);
    cluster.kill_nodes(&list_mergers(&cluster)[..8], 0);
    cluster.run_until(2, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.time_ms <= 2_000, "the failover justifies after 2,000 ms: {justified:?}");
}
