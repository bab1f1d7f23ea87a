//! Malformed, stale and invalid packets cost bounded work and never cause a panic.

use rand::{Rng as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;
use slotfin_aggregation::{
    AggregationConfig, Aggregator, AggregatorInput, AggregatorOutput, encode_counted_partial,
};
use slotfin_types::{NodeIndex, Packet, Slot};

use crate::{
    cluster::Cluster,
    partials::{make_even_spec, make_invalid_proof, make_vote, sign_votes},
};

#[test]
fn stale_and_replayed_partials_start_no_task() {
    let spec = make_even_spec(64, 4);
    let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
    for slot in (1..=15).chain([19, u64::MAX / 2]).map(Slot) {
        let votes = sign_votes(&spec, 1, make_vote(slot.to_vote_round(), 0));
        for header_slot in [slot, Slot(17)] {
            let packet = encode_counted_partial(header_slot, &votes);
            aggregator.handle_input(17 * 4_000, AggregatorInput::Packet(NodeIndex(1), packet));
        }
        assert!(matches!(
            aggregator.poll_output(),
            Some(AggregatorOutput::PeerFault(NodeIndex(1)))
        ));
        assert!(aggregator.poll_output().is_none());
    }
    let counters = aggregator.get_report().counters;
    assert_eq!((counters.stale_packet_count, counters.refused_packet_count), (17, 17));
}

#[test]
fn invalid_proofs_cost_few_verifications_and_name_their_sender() {
    let mut cluster = Cluster::new(make_even_spec(4_096, 16), &AggregationConfig::default());
    let vote = make_vote(Slot(1).to_vote_round(), 0);
    for variant in 1..=255 {
        let partial = make_invalid_proof(vote, (usize::from(variant)..2_800).collect(), variant);
        let input =
            AggregatorInput::Packet(NodeIndex(5), encode_counted_partial(Slot(1), &partial));
        cluster.schedule_input(4_990 + u64::from(variant) / 8, 0, input);
    }
    cluster.run_until(2, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.time_ms <= 1_300, "{justified:?}");
    assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms <= 1_600);
    assert_eq!(cluster.nodes[0].blamed_peers, [5].into_iter().collect());
    assert!(cluster.nodes[0].aggregator.get_report().counters.verification_count <= 21);
}

#[test]
fn mutated_and_random_packets_cause_no_panic() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut source = Cluster::new(make_even_spec(96, 24), &AggregationConfig::default());
        source.nodes.iter_mut().step_by(2).for_each(|node| node.faults.is_not_relaying = true);
        source.run_until(2, 0);
        let mut cluster = Cluster::new(source.spec.clone(), &AggregationConfig::default());
        for _ in 0..2_000 {
            let packet = source.sent_packets.choose(&mut random).unwrap();
            let mut body = packet.body.to_vec();
            let offset = random.random_range(0..body.len());
            match random.random_range(0..4) {
                0 => body.truncate(offset),
                1 => random.fill(&mut body[offset..]),
                _ => body[offset] ^= 1 << random.random_range(0..8),
            }
            let packet = Packet { body: body.into(), ..packet.clone() };
            let input = AggregatorInput::Packet(NodeIndex(random.random_range(12..26)), packet);
            cluster.schedule_input(
                random.random_range(0..8_000),
                random.random_range(0..12),
                input,
            );
        }
        cluster.run_until(4, 0);
        assert!(cluster.sum_counter(|counters| counters.refused_packet_count) > 0);
        assert!(cluster.get_worst_quorum(Slot(3).to_vote_round()).min_depth.is_some());
    }
}

#[test]
fn clock_steps_leave_no_distant_wakeup() {
    let spec = make_even_spec(64, 4);
    let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
    for now in [40_000, 14_440_000, 30_000, 4_000] {
        let votes = sign_votes(&spec, 0, make_vote(Slot(now / 4_000).to_vote_round(), 0));
        aggregator.handle_input(now, AggregatorInput::OwnVotes(votes));
        assert!((now + 1..=now + 800).contains(&aggregator.get_next_wakeup(now)));
    }
}
