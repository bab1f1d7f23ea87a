//! R5: a leaf may be proved before its votes are released, and nothing of it leaves until then.

use slotfin_aggregation::{Aggregator, AggregatorInput, AggregatorOutput, Task};
use slotfin_types::{NodeIndex, PartialCertificate, PreparedPartial, Round, Verified};

use crate::{
    cluster::make_cluster,
    partials::{make_even_spec, make_vote, merge_partials, sign_votes},
};

/// The rounds of slot 1.
const VOTE_ROUND: Round = Round(2);
const CONFIRM_ROUND: Round = Round(3);

fn sign_confirm_votes(fork: u8) -> Verified<PartialCertificate> {
    sign_votes(&make_even_spec(4_096, 16), 0, make_vote(CONFIRM_ROUND, fork))
}

fn pass_input(
    aggregator: &mut Aggregator,
    now: u64,
    input: AggregatorInput,
) -> Vec<AggregatorOutput> {
    aggregator.handle_input(now, input);
    std::iter::from_fn(|| aggregator.poll_output()).collect()
}

/// An aggregator that is proving its confirm leaf for fork 0, and the input that ends the job.
fn start_early_leaf() -> (Aggregator, AggregatorInput) {
    let mut aggregator =
        Aggregator::new(make_even_spec(4_096, 16), NodeIndex(0), Default::default());
    aggregator.handle_input(5_000, AggregatorInput::RoundCertified(VOTE_ROUND));
    let input = AggregatorInput::PreparedVotes(PreparedPartial::new(sign_confirm_votes(0)));
    let outputs = pass_input(&mut aggregator, 5_000, input);
    let [AggregatorOutput::Run(Task::ProvePrepared { task_id, .. })] = outputs[..] else {
        panic!("expected one early job, got {outputs:?}")
    };
    let proof = PreparedPartial::new(merge_partials(&[sign_confirm_votes(0)]));
    (aggregator, AggregatorInput::PreparedProof(task_id, Some(proof)))
}

#[test]
fn a_leaf_is_sent_once_it_is_both_proved_and_released() {
    for is_released_first in [false, true] {
        let (mut aggregator, proof) = start_early_leaf();
        let release = AggregatorInput::OwnVotes(sign_confirm_votes(0));
        let (first, second) = if is_released_first { (release, proof) } else { (proof, release) };
        assert!(pass_input(&mut aggregator, 5_400, first).is_empty());
        let outputs = pass_input(&mut aggregator, 5_460, second);
        let expected = merge_partials(&[sign_confirm_votes(0)]);
        assert!(
            matches!(&outputs[..], [AggregatorOutput::Send(_), AggregatorOutput::Send(_), AggregatorOutput::Counted(leaf)] if *leaf == expected),
            "{outputs:?}"
        );
    }
}

#[test]
fn a_leaf_for_another_block_is_discarded_and_the_released_votes_pay_for_their_own() {
    for is_released_first in [false, true] {
        let (mut aggregator, proof) = start_early_leaf();
        let release = AggregatorInput::OwnVotes(sign_confirm_votes(1));
        let (first, second) = if is_released_first { (release, proof) } else { (proof, release) };
        let mut outputs = pass_input(&mut aggregator, 5_400, first);
        outputs.extend(pass_input(&mut aggregator, 5_460, second));
        assert!(
            matches!(&outputs[..], [AggregatorOutput::Run(Task::Prove { inputs, .. })] if *inputs == [sign_confirm_votes(1)]),
            "{outputs:?}"
        );
        assert_eq!(aggregator.get_report().counters.discarded_job_count, 1);
    }
}

#[test]
fn the_confirm_round_takes_less_than_one_leaf_job() {
    for (validator_count, node_count) in [(4_096, 16), (4_096, 32), (8_192, 32)] {
        let mut cluster = make_cluster(validator_count, node_count);
        cluster.run_until(2, 0);
        let [justified, finalized] =
            [VOTE_ROUND, CONFIRM_ROUND].map(|round| cluster.get_worst_quorum(round));
        assert!(finalized.time_ms - justified.time_ms < 400, "{justified:?}, {finalized:?}");
        assert_eq!(finalized.min_depth, Some(0));
    }
}
