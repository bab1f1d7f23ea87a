//! Scenario files, fleets, targets and the timeline.

use std::path::Path;

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_testkit::{
    conditions::{Conditions, FaultWindow},
    fleet::{Distribution, Fleet},
    scenario::{FaultKind, Impairment, NetworkSettings, Scenario, ScenarioError},
    timeline::Timeline,
};
use slotfin_types::{NodeIndex, SlotClock};

fn parse_scenario(text: &str) -> Result<Scenario, ScenarioError> {
    Scenario::from_toml(&format!("\u{feff}name = 'test'\r\nseed = 1\r\nduration_s = 100\r\n{text}"))
}

fn create_window(kind: FaultKind, nodes: &[u32], start_s: u64, end_s: u64) -> FaultWindow {
    let nodes = nodes.iter().copied().map(NodeIndex).collect();
    FaultWindow { start_ms: start_s * 1_000, end_ms: end_s * 1_000, nodes, kind }
}

fn create_timeline(node_count: usize, windows: Vec<FaultWindow>) -> Timeline {
    Timeline::new(
        SlotClock { genesis_time_ms: 0, timing: slotfin_types::Timing::DEFAULT },
        0..100_000,
        &vec![1; node_count],
        windows,
    )
}

fn list_outages(timeline: &Timeline) -> Vec<(u64, u64)> {
    timeline.get_outages().iter().map(|span| (span.start / 1_000, span.end / 1_000)).collect()
}

#[test]
fn every_committed_scenario_is_valid_and_has_nonempty_targets() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths =
        walkdir::WalkDir::new(directory).into_iter().map(|entry| entry.unwrap().into_path());
    let paths: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(paths.len() >= 9);
    for path in paths {
        let scenario = Scenario::from_file(&path).unwrap();
        let epoch_stakes = scenario.list_epoch_stakes();
        for index in 0..scenario.faults.len() {
            scenario
                .resolve_target(
                    index,
                    &epoch_stakes[scenario.get_target_epoch(index).0 as usize],
                    |_| Vec::new(),
                )
                .unwrap();
        }
        assert_eq!(Scenario::from_toml(&toml::to_string(&scenario).unwrap()), Ok(scenario));
    }
}

#[test]
fn errors_name_the_key() {
    for (text, expected) in [
        ("[network]\nnode = 4", "unknown field `node`"),
        ("[network]\nvalidators = 3", "network.validators is 3, expected 16 to"),
        ("[network]\nstake = 'zipf:nan'", "zipf:nan"),
        ("[traffic]\nsender_skew = nan", "traffic.sender_skew is NaN"),
        ("load = [{ at_s = 5 }, { at_s = 4 }]", "load[1].at_s is 4"),
        ("fault = [{ kind = 'kill', target = 'nodes:16' }]", "fault[0].target node is 16"),
        ("fault = [{ kind = 'kill', target = 'nodes:' }]", "target is \"nodes:\""),
        ("fault = [{ kind = 'kill', target = 'all', skew_ms = 1 }]", "unknown field `skew_ms`"),
        ("fault = [{ kind = 'delay', target = 'all', delay = 1 }]", "unknown field `delay`"),
        ("fault = [{ kind = 'clock_skew', target = 'all' }]", "missing field `skew_ms`"),
        ("fault = [{ kind = 'kill', target = 'all', at_s = 101 }]", "fault[0].at_s is 101"),
    ] {
        let error = parse_scenario(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_mutated_file_is_refused_or_usable() {
    const CHARACTERS: &[u8] = b"0123456789-.e:,\"[]=\n x";
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2_000 {
        let mut bytes = include_bytes!("../../../scenarios/quick/degraded.toml").to_vec();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..bytes.len());
            bytes[index] = CHARACTERS[rng.random_range(0..CHARACTERS.len())];
        }
        if let Ok(Scenario { network, seed, .. }) =
            Scenario::from_toml(str::from_utf8(&bytes).unwrap())
        {
            assert_eq!(Fleet::new(&network, seed).validators.len(), network.validators);
        }
    }
}

#[test]
fn the_schedule_integrates_the_load_steps() {
    let scenario =
        parse_scenario("load = [{ at_s = 1, tps = 10 }, { at_s = 2.5, tps = 1000 }]").unwrap();
    let counts =
        [1_000, 2_000, 2_501, u64::MAX].map(|time_ms| scenario.count_scheduled_payments(time_ms));
    assert_eq!(counts, [0, 10, 16, 97_515]);
    assert_eq!(
        [999, 1_000, 2_500].map(|time_ms| scenario.get_offered_tps(time_ms)),
        [0, 10, 1_000]
    );
}

#[test]
fn every_node_hosts_a_validator_and_node_0_the_most() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for seed in 0..300 {
        let nodes = rng.random_range(1..40);
        let network = NetworkSettings {
            nodes,
            validators: rng.random_range(nodes..500),
            stake: Distribution::Zipf(rng.random_range(0.0..10.0)),
            placement: Distribution::Zipf(f64::from(rng.random_range(0..6)) / 2.0),
            ..NetworkSettings::default()
        };
        let fleet = Fleet::new(&network, seed);
        let counts: Vec<_> =
            fleet.validators.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len).collect();
        assert_eq!((counts.len(), fleet.validators.len()), (nodes, network.validators));
        assert!(counts.iter().rev().is_sorted() && fleet.validators.iter().all(|item| item.1 > 0));
    }
}

#[test]
fn targets_hold_at_most_their_share() {
    let resolve_target = |target: &str| {
        let text = format!(
            "network = {{ nodes = 5, sites = 2 }}\nfault = [{{ kind = 'kill', target = '{target}' }}]"
        );
        let duty_holders = [3, 3, 0, 9, 4].map(NodeIndex).to_vec();
        let nodes =
            parse_scenario(&text)?.resolve_target(0, &[40, 10, 25, 20, 5], |_| duty_holders)?;
        Ok::<_, ScenarioError>(nodes.iter().map(|node| node.0).collect::<Vec<_>>())
    };
    assert_eq!(resolve_target(" ALL "), Ok(vec![0, 1, 2, 3, 4]));
    assert_eq!(resolve_target("nodes: 4, 1,1"), Ok(vec![1, 4]));
    assert_eq!(resolve_target("site:1"), Ok(vec![1, 3]));
    assert_eq!(resolve_target("largest:0.33"), Ok(vec![2, 4]));
    assert_eq!(resolve_target("proposers:0.35"), Ok(vec![1, 3, 4]));
    assert_eq!(resolve_target("stake:0.05"), Ok(vec![4]));
    assert!(resolve_target("stake:0.04").unwrap_err().to_string().contains("selects no node"));
}

#[test]
fn overlapping_link_faults_add_to_the_site_delay() {
    let impairment = Impairment { delay_ms: 10, jitter_ms: 1, loss_percent: 50.0 };
    let windows = [
        create_window(FaultKind::Partition { one_way: true }, &[0], 0, 2),
        create_window(FaultKind::Delay(impairment), &[0, 1], 0, 2),
        create_window(FaultKind::Loss(impairment), &[1], 0, 1),
    ];
    let network = NetworkSettings { sites: 2, site_rtt_ms: 100, ..NetworkSettings::default() };
    let get_link = |time_ms, sender, receiver| {
        Conditions::new(&windows, time_ms).get_link(
            &network,
            NodeIndex(sender),
            NodeIndex(receiver),
        )
    };
    assert!(get_link(0, 0, 1).is_blocked && !get_link(0, 1, 0).is_blocked);
    assert_eq!(
        get_link(0, 1, 0).impairment,
        Impairment { delay_ms: 70, jitter_ms: 2, loss_percent: 75.0 }
    );
    assert_eq!(get_link(1_000, 3, 1).impairment, impairment);
    assert_eq!(get_link(0, 2, 4), Default::default());
}

#[test]
fn overlapping_partitions_make_more_sides() {
    let partition = FaultKind::Partition { one_way: false };
    let windows =
        vec![create_window(partition, &[0], 10, 40), create_window(partition, &[1], 20, 30)];
    let timeline = create_timeline(4, windows);
    assert_eq!(list_outages(&timeline), [(20, 30)]);
    let list_spans = |node| timeline.get_checked_spans(NodeIndex(node));
    assert_eq!(list_spans(0), [0..10_000, 56_000..100_000]);
    assert_eq!(list_spans(3), [0..20_000, 46_000..100_000]);
}

#[test]
fn exactly_two_thirds_is_a_quorum_that_a_restarted_node_joins() {
    let third_down = create_window(FaultKind::Kill {}, &[0], 10, 60);
    let list_with = |kind| {
        list_outages(&create_timeline(
            3,
            vec![third_down.clone(), create_window(kind, &[1], 20, 30)],
        ))
    };
    assert_eq!(list_with(FaultKind::SlowProver { slowdown: 20.0 }), []);
    assert_eq!(list_with(FaultKind::Pause {}), [(20, 30)]);
    assert_eq!(list_with(FaultKind::Kill {}), [(20, 30)]);
}
