//! Each consensus rule at its boundary.
#![expect(clippy::unwrap_used, reason = "test helpers")]

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use slotfin_consensus::*;
use slotfin_types::Epoch;
use slotfin_types::*;

/// One validator on each node.
fn build_spec(stakes: &[u64]) -> ChainSpec {
    ChainSpec::new(Genesis::without_keys(
        stakes.len(),
        (0..).map(NodeIndex).zip(stakes.iter().copied()),
    ))
    .unwrap()
}

fn build_vote(source_round: u64, target_round: u64, root: Hash) -> Vote {
    Vote {
        source: Checkpoint { round: Round(source_round), root },
        target: Checkpoint { round: Round(target_round), root },
    }
}

fn build_partial(vote: Vote, signers: &[usize]) -> Verified<PartialCertificate> {
    let signatures = Signatures::Raw(vec![BlsSignature::default(); signers.len()]);
    Verified::assume_verified(PartialCertificate {
        vote,
        signers: signers.iter().copied().collect(),
        signatures,
    })
}

fn build_child(parent: &BlockHeader, slot: u64) -> BlockHeader {
    BlockHeader {
        slot: Slot(slot),
        height: parent.height + 1,
        parent_root: parent.compute_root(),
        ..BlockHeader::default()
    }
}

const ROOT: Hash = Hash([7; 32]);

#[test]
fn guard_never_approves_a_double_or_surround_vote() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let mut guard = SigningGuard::new(Watermarks::default());
        let approved: Vec<_> = (0..200)
            .map(|_| build_vote(random.random_range(0..40), random.random_range(0..40), ROOT))
            .filter(|vote| guard.approve_vote(vote).is_ok())
            .collect();
        assert!(!approved.is_empty());
        assert!(approved.is_sorted_by(|earlier, later| earlier.source.round <= later.source.round
            && earlier.target.round < later.target.round));
    }
}

#[test]
fn guard_refuses_every_duty_of_a_skipped_slot() {
    let mut guard = SigningGuard::new(Watermarks::default());
    guard.skip_through(Epoch(0), Slot(5));
    assert_eq!(
        guard.approve_vote(&build_vote(10, 11, ROOT)),
        Err(SigningRefusal::TargetRound(Round(11)))
    );
    assert_eq!(guard.approve_proposal(Slot(5)), Err(SigningRefusal::ProposalSlot(Slot(5))));
    assert!(guard.approve_vote(&build_vote(10, 12, ROOT)).is_ok());
    assert!(guard.approve_proposal(Slot(6)).is_ok());
    assert!(guard.approve_proposal(Slot(6)).is_err());
}

#[test]
fn exactly_two_thirds_justify_and_overlaps_count_once() {
    let membership = &build_spec(&[1, 1, 1]).membership;
    let (mut tally, vote) = (Tally::default(), build_vote(0, 6, ROOT));
    assert_eq!(tally.add_partial(membership, build_partial(vote, &[0])), None);
    assert_eq!(tally.add_partial(membership, build_partial(vote, &[0])), None);
    let certificate = tally.add_partial(membership, build_partial(vote, &[2])).unwrap();
    assert_eq!(certificate.get_justified(membership), Ok(vote.target));
    assert_eq!(certificate.get_finalized(membership), None);
}

#[test]
fn only_a_successor_round_finalizes() {
    let membership = &build_spec(&[1, 1, 1]).membership;
    for (target_round, is_final) in [(3, true), (4, true), (6, false)] {
        let vote = build_vote(2, target_round, ROOT);
        let certificate =
            Tally::default().add_partial(membership, build_partial(vote, &[0, 1])).unwrap();
        assert_eq!(certificate.get_finalized(membership), is_final.then_some(vote.source));
    }
}

#[test]
fn mixed_sources_justify_but_finalize_only_with_a_quorum_for_one() {
    let membership = &build_spec(&[1, 1, 1]).membership;
    let (mut tally, vote) = (Tally::default(), build_vote(2, 4, ROOT));
    tally.add_partial(membership, build_partial(build_vote(0, 4, ROOT), &[0]));
    let mixed = tally.add_partial(membership, build_partial(vote, &[1])).unwrap();
    assert_eq!(mixed.get_finalized(membership), None);
    let uniform = tally.add_partial(membership, build_partial(vote, &[2])).unwrap();
    assert_eq!(uniform.get_finalized(membership), Some(vote.source));
}

#[test]
fn tally_finds_conflicting_votes() {
    let membership = &build_spec(&[1, 1, 1]).membership;
    let mut tally = Tally::default();
    tally.add_partial(membership, build_partial(build_vote(2, 4, ROOT), &[0]));
    let other_vote = build_vote(2, 4, Hash([8; 32]));
    assert!(tally.find_conflict(&build_partial(other_vote, &[0])).is_some());
    assert!(tally.find_conflict(&build_partial(build_vote(0, 6, ROOT), &[0])).is_some());
    assert!(tally.find_conflict(&build_partial(build_vote(2, 6, ROOT), &[0])).is_none());
    assert!(tally.find_conflict(&build_partial(other_vote, &[1])).is_none());
}

#[test]
fn ranking_covers_every_node_and_follows_stake() {
    let spec = build_spec(&[10, 20, 30, 15, 25]);
    let mut first_counts = [0u64; 5];
    for slot in 0..10_000 {
        let mut ranking = rank_proposers(&spec, Slot(slot));
        first_counts[ranking[0].to_usize()] += 1;
        ranking.sort();
        assert!(ranking.into_iter().eq(spec.membership.iter_nodes()));
    }
    for (count, expected) in first_counts.into_iter().zip([1_000, 2_000, 3_000, 1_500, 2_500]) {
        assert!(count.abs_diff(expected) < 150, "{first_counts:?}");
    }
    assert_eq!(rank_proposers(&build_spec(&[1]), Slot(1)), [NodeIndex(0)]);
}

#[test]
fn head_follows_the_latest_stake_in_any_arrival_order() {
    let spec = build_spec(&[5, 2, 2, 2]);
    let genesis = spec.genesis_header;
    let (left, right) = (build_child(&genesis, 1), build_child(&genesis, 2));
    let (first_child, second_child) = (build_child(&left, 3), build_child(&left, 4));
    let mut pieces = [
        build_partial(build_vote(0, 8, right.compute_root()), &[0]),
        build_partial(build_vote(0, 4, right.compute_root()), &[1, 2]),
        build_partial(build_vote(0, 8, first_child.compute_root()), &[1, 2, 3]),
        // Validator 3 equivocates.
        build_partial(build_vote(0, 8, second_child.compute_root()), &[3]),
    ];
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..50 {
        let mut fork_choice = ForkChoice::new(genesis);
        [left, right, first_child, second_child]
            .into_iter()
            .for_each(|header| fork_choice.add_block(header));
        pieces.shuffle(&mut random);
        pieces.iter().for_each(|partial| fork_choice.add_votes(partial));
        let find_head = |lock: &BlockHeader, max_slot| {
            fork_choice.find_head(&spec.membership, lock.compute_root(), Slot(max_slot))
        };
        assert_eq!(find_head(&genesis, 9), first_child.compute_root());
        assert_eq!(find_head(&genesis, 2), left.compute_root());
        assert_eq!(find_head(&right, 9), right.compute_root());

        fork_choice.prune_to(left);
        assert_eq!(fork_choice.get_header(&right.compute_root()), None);
        assert!(fork_choice.descends_from(second_child.compute_root(), left.compute_root()));
    }
}

#[test]
fn a_quorum_of_too_many_pieces_waits_for_a_better_piece() {
    let membership = &Membership::from_hosts(1, [(NodeIndex(0), 1); 60]);
    let (mut tally, vote) = (Tally::default(), build_vote(2, 3, ROOT));
    for signer in 0..40 {
        let proof = Proof { depth: 0, signature: Default::default(), repeats: Vec::new() };
        let piece = PartialCertificate {
            signatures: Signatures::Proof(proof),
            ..build_partial(vote, &[signer]).into_inner()
        };
        assert_eq!(tally.add_partial(membership, Verified::assume_verified(piece)), None);
    }
    let certificate = tally.add_partial(membership, build_partial(vote, &Vec::from_iter(0..20)));
    assert_eq!(certificate.unwrap().get_finalized(membership), Some(vote.source));
}

#[test]
fn large_validators_with_invented_sources_do_not_block_an_honest_quorum() {
    // Nodes 0 and 1 are faulty. They hold 128 of the stake of 408, in validators of twice the size.
    let faulty_hosts = (0..64).map(|index| (NodeIndex(index / 32), 2));
    let honest_hosts = (0..280).map(|index| (NodeIndex(2 + index / 40), 1));
    let membership = &Membership::from_hosts(9, faulty_hosts.chain(honest_hosts));
    let (mut tally, vote) = (Tally::default(), build_vote(2, 8, ROOT));
    for signer in 0..64 {
        let source = Checkpoint { root: Hash([100 + signer as u8; 32]), ..vote.source };
        tally.add_partial(membership, build_partial(Vote { source, ..vote }, &[signer]));
    }
    let certificate = (Vec::from_iter(64..344).chunks(40))
        .find_map(|signers| tally.add_partial(membership, build_partial(vote, signers)));
    assert_eq!(certificate.unwrap().get_justified(membership), Ok(vote.target));
}
