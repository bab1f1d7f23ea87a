//! Plans are searched outside of `handle_input`, and only this node's votes wait for them.

use std::sync::Arc;

use slotfin_aggregation::{
    Aggregator, AggregatorInput, AggregatorOutput, PlanTask, Planner, message::Message,
};
use slotfin_types::{ChainSpec, Epoch, NodeIndex, Roster, Slot};

use crate::partials::{make_even_spec, make_vote, sign_votes};

const NODE: NodeIndex = NodeIndex(999);
const NOW: u64 = 4_000;

/// One in `divisor` of the 1,000 nodes is dead.
fn make_roster(divisor: usize) -> Roster {
    let job_time_percents =
        (0..1_000).map(|node| if node % divisor == 0 { 0 } else { 100 }).collect();
    Roster { job_time_percents, ..Roster::default() }
}

fn pass_input(aggregator: &mut Aggregator, input: AggregatorInput) -> Vec<AggregatorOutput> {
    aggregator.handle_input(NOW, input);
    std::iter::from_fn(|| aggregator.poll_output()).collect()
}

fn expect_task(outputs: Vec<AggregatorOutput>) -> PlanTask {
    match <[_; 1]>::try_from(outputs) {
        Ok([AggregatorOutput::Plan(task)]) => task,
        other => panic!("expected one PlanTask: {other:?}"),
    }
}

#[test]
fn votes_wait_for_the_search_of_their_roster_and_follow_its_plan() {
    let spec = make_even_spec(4_096, 1_000);
    let mut aggregator = Aggregator::new(spec.clone(), NODE, Default::default());
    let previous_plan = aggregator.get_report().vote_plan;
    let task =
        expect_task(pass_input(&mut aggregator, AggregatorInput::Roster(Slot(1), make_roster(4))));
    assert_eq!(aggregator.get_report().vote_plan, previous_plan);
    let votes = sign_votes(&spec, NODE.to_usize(), make_vote(Slot(1).to_vote_round(), 0));
    assert!(pass_input(&mut aggregator, AggregatorInput::OwnVotes(votes)).is_empty());
    // It follows the release, so it is searched afterwards and not adopted.
    assert!(
        pass_input(&mut aggregator, AggregatorInput::Roster(Slot(1), make_roster(5))).is_empty()
    );

    let outputs = pass_input(&mut aggregator, AggregatorInput::Planned(task.run()));
    let [AggregatorOutput::Send(outgoing), AggregatorOutput::Plan(task)] = &outputs[..] else {
        panic!("expected a submission and a PlanTask: {outputs:?}");
    };
    assert!(matches!(Message::from_packet(&outgoing.packet, 4_096), Some(Message::Submit(_))));
    assert!(pass_input(&mut aggregator, AggregatorInput::Planned(task.clone().run())).is_empty());
    let expected_plans = Planner::new(spec, Default::default()).get_plans(&make_roster(4));
    assert_eq!(aggregator.get_report().vote_plan, expected_plans.vote.to_report());
}

#[test]
fn only_the_last_of_the_rosters_that_arrive_during_a_search_is_searched() {
    let mut aggregator = Aggregator::new(make_even_spec(4_096, 1_000), NODE, Default::default());
    let first =
        expect_task(pass_input(&mut aggregator, AggregatorInput::Roster(Slot(1), make_roster(4))));
    for divisor in 5..20 {
        assert!(
            pass_input(&mut aggregator, AggregatorInput::Roster(Slot(1), make_roster(divisor)))
                .is_empty()
        );
    }
    let second = expect_task(pass_input(&mut aggregator, AggregatorInput::Planned(first.run())));
    assert!(pass_input(&mut aggregator, AggregatorInput::Planned(second.run())).is_empty());
    assert!(
        pass_input(&mut aggregator, AggregatorInput::Roster(Slot(2), make_roster(19))).is_empty()
    );
}

#[test]
fn the_plans_of_an_earlier_epoch_are_discarded() {
    let spec = make_even_spec(4_096, 1_000);
    let mut aggregator = Aggregator::new(spec.clone(), NODE, Default::default());
    let roster = AggregatorInput::Roster(Slot(1), make_roster(4));
    let task = expect_task(pass_input(&mut aggregator, roster.clone()));
    let mut next_spec = ChainSpec::clone(&spec);
    next_spec.epoch = Epoch(1);
    pass_input(&mut aggregator, AggregatorInput::EnterEpoch(Arc::new(next_spec)));
    assert!(pass_input(&mut aggregator, AggregatorInput::Planned(task.run())).is_empty());
    expect_task(pass_input(&mut aggregator, roster));
}
