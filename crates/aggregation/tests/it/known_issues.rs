//! Bounds that the aggregator exceeds.

use slotfin_aggregation::{Aggregator, AggregatorInput, Planner, encode_counted_partial};
use slotfin_types::{NodeIndex, Roster, Slot};

use crate::{
    cluster::{list_mergers, make_cluster},
    partials::{make_even_spec, make_vote, sign_votes},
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
#[should_panic(expected = "the failover justifies after 2,000 ms")]
fn known_issue_backups_of_dead_mergers_justify_within_half_a_slot() {
    let mut cluster = make_cluster(16_384, 32);
    cluster.run_until(1, 900);
    cluster.kill_nodes(&list_mergers(&cluster)[..8], 0);
    cluster.run_until(2, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.time_ms <= 2_000, "the failover justifies after 2,000 ms: {justified:?}");
}

#[test]
#[should_panic(expected = "a withholder keeps its duties")]
fn known_issue_a_withholder_that_broadcasts_one_vote_is_excluded() {
    let mut cluster = make_cluster(4_095, 15);
    let withholders = list_mergers(&cluster)[..5].to_vec();
    let honest_nodes = Vec::from_iter((0..15).filter(|index| !withholders.contains(index)));
    for &sender in &withholders {
        cluster.nodes[sender].faults.is_withholding = true;
        for slot in (1..=4).map(Slot) {
            for round in [slot.to_vote_round(), slot.to_confirm_round()] {
                let votes = sign_votes(&cluster.spec, sender, make_vote(round, 0));
                let vote = votes.select_signers(&[sender].into_iter().collect()).unwrap();
                let time = cluster.spec.clock.get_slot_start(slot) + 100;
                for &recipient in &honest_nodes {
                    let packet = encode_counted_partial(slot, &vote);
                    let input = AggregatorInput::Packet(NodeIndex(sender as u32), packet);
                    cluster.schedule_input(time, recipient, input);
                }
            }
        }
    }
    cluster.run_until(5, 0);
    for slot in (1..=4).map(Slot) {
        assert!(cluster.get_worst_quorum(slot.to_confirm_round()).time_ms <= 4_000);
    }
    let blamed_peers = &cluster.nodes[honest_nodes[0]].blamed_peers;
    let are_blamed = withholders.iter().all(|index| blamed_peers.contains(*index));
    assert!(are_blamed, "a withholder keeps its duties");
}
