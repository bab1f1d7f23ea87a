//! R12: slow provers cost bytes, not finality, and the lane serves its classes in order.

use slotfin_aggregation::{
    AggregationConfig, Aggregator, AggregatorInput, AggregatorOutput, Task, TaskResult,
};
use slotfin_types::{NodeIndex, Slot};

use crate::{
    cluster::Cluster,
    partials::{make_even_spec, make_vote, sign_votes},
};

fn drain_tasks(aggregator: &mut Aggregator) -> Vec<Task> {
    std::iter::from_fn(|| aggregator.poll_output())
        .filter_map(|output| match output {
            AggregatorOutput::Run(task) => Some(task),
            _ => None,
        })
        .collect()
}

#[test]
fn every_slot_of_an_unannounced_slowdown_is_justified_and_the_tree_returns() {
    for slowdown in [1.4, 1.7, 2.2, 3.0, 20.0] {
        for onset_ms in [0, 300, 900, 1_500, 2_200] {
            let mut cluster = Cluster::new(make_even_spec(4_096, 16), &Default::default());
            for (slot, prover_slowdown) in [(1, Some(slowdown)), (8, None)] {
                cluster.run_until(slot, onset_ms);
                for node in &mut cluster.nodes {
                    node.faults.prover_slowdown = prover_slowdown;
                }
            }
            cluster.run_until(12, 0);
            let case = format!("slowdown {slowdown} from {onset_ms} ms");
            for slot in (1..=11).map(Slot) {
                let finalized = cluster.get_worst_quorum(slot.to_confirm_round());
                assert!(finalized.time_ms <= 4_000, "{case}, slot {slot}: {finalized:?}");
            }
            let justified = cluster.get_worst_quorum(Slot(11).to_vote_round());
            assert!(justified.min_depth >= Some(1) && justified.time_ms <= 1_300, "{case}");
        }
    }
}

#[test]
fn one_slow_prover_loses_its_jobs_but_not_its_votes() {
    for slow_index in (0..15).filter(|index| index % 3 != 0) {
        let mut cluster = Cluster::new(make_even_spec(4_095, 15), &AggregationConfig::default());
        cluster.kill_nodes(&[0, 3, 6, 9, 12], 0);
        cluster.nodes[slow_index].faults.prover_slowdown = Some(20.0);
        cluster.run_until(3, 0);
        // Node 1 proposes slot 1. Its short proposal job overruns early enough for the parent to
        // merge its raw votes; the others' votes arrive later and are counted raw.
        let expected_depth = (slow_index == 1).then_some(1);
        assert_eq!(cluster.get_worst_quorum(Slot(1).to_vote_round()).min_depth, expected_depth);
        let counters = cluster.nodes[slow_index].aggregator.get_report().counters;
        assert!(counters.forwarded_unmerged.raw_votes > 0);
        assert!(cluster.get_worst_quorum(Slot(2).to_vote_round()).min_depth >= Some(1));
    }
}

#[test]
fn a_confirm_job_does_not_run_into_a_reserved_proposal() {
    for is_reserved in [false, true] {
        let spec = make_even_spec(4_096, 16);
        let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
        if is_reserved {
            aggregator.handle_input(7_000, AggregatorInput::ReserveProposal(Slot(2)));
        }
        let votes = sign_votes(&spec, 0, make_vote(Slot(1).to_confirm_round(), 0));
        aggregator.handle_input(7_560, AggregatorInput::OwnVotes(votes));
        assert_eq!(drain_tasks(&mut aggregator).is_empty(), is_reserved);
        let counters = aggregator.get_report().counters;
        assert_eq!(counters.forwarded_unmerged.raw_votes, u64::from(is_reserved));
    }
}

#[test]
fn a_pause_neither_counts_as_a_slowdown_nor_leaves_old_work() {
    let spec = make_even_spec(4_096, 16);
    let mut aggregator = Aggregator::new(spec.clone(), NodeIndex(0), Default::default());
    aggregator.handle_input(4_000, AggregatorInput::Proposed(Slot(1)));
    let votes = sign_votes(&spec, 0, make_vote(Slot(1).to_vote_round(), 0));
    aggregator.handle_input(4_080, AggregatorInput::OwnVotes(votes));
    let [Task::ProveProposal { task_id }] = drain_tasks(&mut aggregator)[..] else {
        panic!("the leaf must wait for the proposal job");
    };
    aggregator
        .handle_input(64_100, AggregatorInput::TaskDone(TaskResult { task_id, partial: None }));
    assert!(aggregator.poll_output().is_none());
    assert_eq!(aggregator.get_job_time_percent(), 100);
}

#[test]
fn a_late_confirm_round_costs_only_its_lateness() {
    let finality_times_ms = [0, 400, 800, 1_200, 1_600].map(|delay_ms| {
        let config = AggregationConfig { confirm_piece_limit: 16, ..Default::default() };
        let mut cluster = Cluster::new(make_even_spec(16_384, 64), &config);
        cluster.nodes.iter_mut().for_each(|node| node.faults.vote_delay_ms = 600 + delay_ms);
        cluster.run_until(2, 1_500);
        cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms
    });
    assert!(finality_times_ms[4] > 4_400, "{finality_times_ms:?}");
    assert!(
        finality_times_ms.is_sorted_by(|left, right| *right <= left + 420),
        "{finality_times_ms:?}"
    );
}

#[test]
fn a_late_vote_round_that_is_too_large_for_raw_votes_still_runs_its_tree() {
    let mut cluster = Cluster::new(make_even_spec(16_384, 64), &AggregationConfig::default());
    cluster.nodes.iter_mut().for_each(|node| node.faults.vote_delay_ms = 2_300);
    cluster.run_until(2, 500);
    assert_eq!(cluster.get_worst_quorum(Slot(1).to_vote_round()).min_depth, Some(1));
}
