//! The schedules in which only leases prevent a fork. Independent faults almost never form one.
//!
//! Some nodes miss a part of the chain. The nodes that know it then lose it or go away, and the
//! others are left alone with each other. Both known forks were such schedules.

use rand::{Rng as _, SeedableRng as _, seq::SliceRandom as _};
use rand_chacha::ChaCha8Rng;
use slotfin_adversary::Misbehavior;
use slotfin_testkit::{
    fleet::Distribution,
    scenario::{
        Fault, FaultKind, Impairment, NetworkSettings, Scenario, ScenarioChange, SecondDisk, Target,
    },
};
use slotfin_types::NodeIndex;

use crate::{
    Overrides,
    random::{FaultGenerator, choose_item, draw_seconds},
};

/// The start of a change that adds nodes, and the start of its terminal block's slot without faults.
const GROWTH_START_S: f64 = 4.0;
const TERMINAL_SLOT_START_S: f64 = 16.0;

/// Disjoint sets, by what happens to them.
struct Roles {
    /// They stop first, and return with what they knew.
    stale: Vec<NodeIndex>,
    /// They keep their disks, and go away as `stale` return.
    informed: Vec<NodeIndex>,
    /// They lose their disks then, with the flag.
    flagged: Vec<NodeIndex>,
    /// They forget without the flag, or lie. They hold less than a third of stake.
    faulty: Vec<NodeIndex>,
}

fn create_fault(span_s: [f64; 2], nodes: &[NodeIndex], kind: FaultKind) -> Option<Fault> {
    let mut nodes = nodes.to_vec();
    nodes.sort_unstable();
    let [at_s, duration_s] =
        [span_s[0], span_s[1] - span_s[0]].map(|time| (time * 1e3).round() / 1e3);
    (!nodes.is_empty()).then_some(Fault { at_s, duration_s, target: Target::Nodes(nodes), kind })
}

fn draw_duplicate(rng: &mut ChaCha8Rng, second_s: f64) -> FaultKind {
    let disk = choose_item(rng, &[SecondDisk::Empty, SecondDisk::Copy, SecondDisk::Snapshot]);
    FaultKind::Duplicate { disk, second_s }
}

fn draw_absence(rng: &mut ChaCha8Rng) -> FaultKind {
    choose_item(
        rng,
        &[FaultKind::Kill {}, FaultKind::Pause {}, FaultKind::Partition { one_way: false }],
    )
}

fn draw_roles(generator: &mut FaultGenerator) -> Roles {
    let mut flagged = generator.list_nodes();
    let [faulty, stale, mut informed] = [false, true, true].map(|may_equal_third| {
        let minority = generator.draw_minority_of(flagged.clone(), may_equal_third);
        flagged.retain(|node| !minority.contains(node));
        minority
    });
    if flagged.is_empty() || generator.rng.random_bool(0.3) {
        flagged.extend(informed.split_off(informed.len() / 2));
    }
    Roles { stale, informed, flagged, faulty }
}

/// Makes `scenario` a small set that grows, so that the new set needs no quorum of the old one, which
/// is `stale`.
fn draw_growth(rng: &mut ChaCha8Rng, scenario: &mut Scenario) -> Roles {
    let (founder_count, stale_count) = (4, 3);
    let node_count = 3 * stale_count + rng.random_range(0..=3);
    scenario.network = NetworkSettings {
        nodes: founder_count,
        validators: 4 * founder_count,
        wallets: scenario.network.wallets,
        stake: Distribution::Uniform,
        sites: founder_count,
        site_rtt_ms: 200,
        ..NetworkSettings::default()
    };
    let add_nodes = node_count - founder_count;
    scenario.changes =
        vec![ScenarioChange { at_s: GROWTH_START_S, add_nodes, ..ScenarioChange::default() }];
    let mut nodes = Vec::from_iter((0..node_count as u32).map(NodeIndex));
    nodes[..founder_count].shuffle(rng);
    let flagged = nodes.split_off(founder_count + rng.random_range(0..=1));
    let informed = nodes.split_off(stale_count);
    Roles { stale: nodes, informed, flagged, faulty: Vec::new() }
}

/// The faults of `roles`, whose `stale` nodes have `stale_kind` from `stop_s`.
fn draw_losses(
    rng: &mut ChaCha8Rng,
    roles: &Roles,
    stop_s: f64,
    stale_kind: FaultKind,
) -> Vec<Fault> {
    let loss_s = stop_s + 12.0 + draw_seconds(rng, 14.0);
    let return_s = loss_s + draw_seconds(rng, 2.0);
    let end_s = return_s + 20.0 + draw_seconds(rng, 25.0);
    let rollback_s = (loss_s - stop_s + draw_seconds(rng, 8.0)).round();
    let flagged_kind = choose_item(
        rng,
        &[
            FaultKind::Wipe {},
            FaultKind::Wipe {},
            FaultKind::Rollback { rollback_s, detected: true },
        ],
    );
    let mut faults = vec![
        create_fault([stop_s, return_s], &roles.stale, stale_kind),
        create_fault([loss_s, end_s], &roles.informed, draw_absence(rng)),
        create_fault([loss_s, return_s], &roles.flagged, flagged_kind),
    ];
    let replacement_s = (stop_s - 12.0).max(0.0);
    match rng.random_range(0..5) {
        0..2 => faults.push(create_fault(
            [loss_s, return_s],
            &roles.faulty,
            FaultKind::Rollback { rollback_s, detected: false },
        )),
        // The replaced process or directory returns once its replacement has ended.
        2..4 => faults.extend([
            create_fault([replacement_s, return_s], &roles.faulty, draw_absence(rng)),
            create_fault(
                [replacement_s, end_s],
                &roles.faulty,
                draw_duplicate(rng, (loss_s - replacement_s).round()),
            ),
        ]),
        _ => {
            let behavior = choose_item(rng, &[Misbehavior::FalseStatus, Misbehavior::Equivocate]);
            faults.push(create_fault(
                [stop_s, end_s],
                &roles.faulty,
                FaultKind::Byzantine { behavior },
            ));
        }
    }
    if rng.random_bool(0.6) {
        // For the returning nodes, the old chain is current again.
        let skew_s = return_s - stop_s + 8.0 + draw_seconds(rng, 8.0);
        let nodes = [&roles.stale[..], &roles.flagged, &roles.faulty].concat();
        let kind = FaultKind::ClockSkew { skew_ms: -(skew_s * 1e3) as i64 };
        faults.push(create_fault([loss_s, return_s + 16.0 + draw_seconds(rng, 4.0)], &nodes, kind));
    }
    faults.into_iter().flatten().collect()
}

/// Replaces some unmarked rollbacks by a second process. A partition may give each process its peers.
fn convert_rollbacks(generator: &mut FaultGenerator, faults: &mut Vec<Fault>) {
    let mut partitions = Vec::new();
    for fault in faults.iter_mut() {
        let (FaultKind::Rollback { detected: false, .. }, Target::Nodes(nodes)) =
            (fault.kind, &fault.target)
        else {
            continue;
        };
        if generator.rng.random_bool(0.5) {
            continue;
        }
        let mut side = generator.list_nodes();
        side.retain(|node| nodes.contains(node) || generator.rng.random_bool(0.4));
        let span_s =
            [fault.at_s, fault.at_s + draw_seconds(&mut generator.rng, fault.duration_s + 0.002)];
        partitions.extend(create_fault(span_s, &side, FaultKind::Partition { one_way: false }));
        let second_s = draw_seconds(&mut generator.rng, 2.0 * fault.duration_s + 0.002);
        fault.kind = draw_duplicate(&mut generator.rng, second_s);
    }
    faults.append(&mut partitions);
}

/// Gives one seed in eight such a schedule instead of its faults, and some others a second process.
pub(crate) fn add_losses(scenario: &mut Scenario, overrides: &Overrides) {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(u64::MAX - 1);
    let mut generator = FaultGenerator::new(rng, scenario);
    if generator.rng.random_bool(7.0 / 8.0) {
        return convert_rollbacks(&mut generator, &mut scenario.faults);
    }
    let is_fleet_drawn = overrides.nodes.is_none() && overrides.validators.is_none();
    if overrides.has_changes && is_fleet_drawn && generator.rng.random_bool(0.5) {
        let rng = &mut generator.rng;
        let roles = draw_growth(rng, scenario);
        // The old quorum may have confirmed the terminal block without seeing its finality. Its
        // delays add up, so it sees that later than the other founder.
        let (delay_s, stop_s) =
            (TERMINAL_SLOT_START_S + 0.8, TERMINAL_SLOT_START_S + 1.9 + draw_seconds(rng, 0.8));
        let delay = FaultKind::Delay(Impairment { delay_ms: 200, ..Impairment::default() });
        scenario.load_steps.truncate(1);
        scenario.load_steps[0].tps = 5;
        scenario.faults = draw_losses(rng, &roles, stop_s, FaultKind::Kill {});
        scenario.faults.extend(
            roles.stale.iter().filter_map(|node| create_fault([delay_s, stop_s], &[*node], delay)),
        );
    } else {
        let roles = draw_roles(&mut generator);
        let rng = &mut generator.rng;
        let (stop_s, stale_kind) = (4.0 + draw_seconds(rng, 24.0), draw_absence(rng));
        scenario.faults = draw_losses(rng, &roles, stop_s, stale_kind);
    }
}
