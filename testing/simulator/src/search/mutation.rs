//! The random changes from one candidate to the next. A new dimension of the search is a new entry
//! of [`MUTATIONS`].

use rand::{
    Rng as _,
    seq::{IndexedMutRandom as _, IndexedRandom as _},
};
use rand_chacha::ChaCha8Rng;
use slotfin_testkit::scenario::FaultKind;

use super::{
    candidate::{Candidate, PlannedFault},
    selection::{Role, Selector},
};
use crate::random::{choose_item, draw_disk_loss};

const MAX_FAULTS: usize = 32;

type Mutation = fn(&mut Candidate, &mut ChaCha8Rng);

/// Each mutation with its weight.
const MUTATIONS: &[(u32, Mutation)] = &[
    (4, add_fault),
    (3, add_fault_in_every_slot),
    (2, add_overlapping_restart),
    (3, copy_slot),
    (2, remove_faults),
    (3, shift_start),
    (3, scale_duration),
    (1, replace_kind),
    (1, replace_selector),
];

/// A valid candidate that differs from `parent` by one mutation or a few.
pub(super) fn mutate_candidate(parent: &Candidate, rng: &mut ChaCha8Rng) -> Candidate {
    let mut child = parent.clone();
    while child == *parent || rng.random_bool(0.3) {
        let entry = MUTATIONS.choose_weighted(rng, |entry| entry.0);
        entry.expect("the weights are positive").1(&mut child, rng);
        child.faults.retain(|fault| fault.at_ms < parent.scenario.get_duration_ms());
        while child.faults.len() > MAX_FAULTS {
            child.faults.remove(rng.random_range(0..child.faults.len()));
        }
        child.faults.sort_by_key(|fault| fault.at_ms);
    }
    child
}

/// A log-uniform value from `min_ms` to `max_ms`.
fn draw_duration_ms(rng: &mut ChaCha8Rng, min_ms: f64, max_ms: f64) -> u64 {
    rng.random_range(min_ms.ln()..max_ms.ln()).exp().round() as u64
}

fn draw_nearby_time(rng: &mut ChaCha8Rng, time_ms: u64) -> u64 {
    let offset_ms = draw_duration_ms(rng, 2.0, 2_000.0);
    if rng.random() { time_ms + offset_ms } else { time_ms.saturating_sub(offset_ms) }
}

fn draw_restart(rng: &mut ChaCha8Rng) -> FaultKind {
    if rng.random_bool(0.4) { FaultKind::Kill {} } else { draw_disk_loss(rng) }
}

fn draw_kind(rng: &mut ChaCha8Rng) -> FaultKind {
    match rng.random_range(0..6) {
        0 => draw_restart(rng),
        1 => FaultKind::Pause {},
        _ => FaultKind::Partition { one_way: rng.random() },
    }
}

fn draw_selector(candidate: &Candidate, rng: &mut ChaCha8Rng) -> Selector {
    use Role::{EarlierTarget, EntryNode, Merger, Proposer, Relay, Witness};
    let node_count = candidate.scenario.network.nodes;
    let roles =
        [Proposer, Proposer, Proposer, Proposer, Merger, Relay, Witness, EntryNode, EarlierTarget];
    let [any_rank, any_count] =
        [node_count, node_count.div_ceil(3)].map(|end| rng.random_range(0..end));
    Selector {
        role: choose_item(rng, &roles),
        first_rank: choose_item(rng, &[0, 0, 0, 1, any_rank]),
        node_count: choose_item(rng, &[1, 1, 2, 1 + any_count]),
    }
}

/// Most faults start around a proposal or a vote, and end inside the slot.
fn draw_fault(candidate: &Candidate, rng: &mut ChaCha8Rng) -> PlannedFault {
    let slot_ms = candidate.scenario.network.slot_duration_ms;
    let slot_start_ms =
        rng.random_range(0..candidate.scenario.get_duration_ms()) / slot_ms * slot_ms;
    let at_ms = match rng.random_range(0..3) {
        0 => slot_start_ms.saturating_sub(rng.random_range(1..20)),
        1 => slot_start_ms + draw_duration_ms(rng, 1.0, slot_ms as f64),
        _ => slot_start_ms + rng.random_range(0..slot_ms),
    };
    let duration_ms = match rng.random_range(0..3) {
        0 => draw_duration_ms(rng, 10.0, 30_000.0),
        _ => rng.random_range(1..slot_ms / 2),
    };
    PlannedFault {
        at_ms,
        duration_ms,
        kind: draw_kind(rng),
        selector: draw_selector(candidate, rng),
    }
}

fn add_fault(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    candidate.faults.push(draw_fault(candidate, rng));
}

/// Half of the time it replaces the schedule, whose faults may have used up the fault budget.
fn add_fault_in_every_slot(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    let (fault, slot_ms) =
        (draw_fault(candidate, rng), candidate.scenario.network.slot_duration_ms);
    if rng.random() {
        candidate.faults.clear();
    }
    let times =
        (fault.at_ms % slot_ms..candidate.scenario.get_duration_ms()).step_by(slot_ms as usize);
    candidate.faults.extend(times.map(|at_ms| PlannedFault { at_ms, ..fault }));
}

/// Restarts a node just as another one returns, so that their recoveries overlap.
fn add_overlapping_restart(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    let Some(&earlier) = candidate.faults.choose(rng) else { return };
    candidate.faults.push(PlannedFault {
        at_ms: draw_nearby_time(rng, earlier.at_ms + earlier.duration_ms),
        duration_ms: draw_duration_ms(rng, 1.0, 4_000.0),
        kind: draw_restart(rng),
        selector: draw_selector(candidate, rng),
    });
}

/// Replaces the faults of a nearby slot with those of one slot, to extend a stall.
fn copy_slot(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    let timing = candidate.scenario.network.get_timing();
    let get_slot =
        |fault: &PlannedFault| ((fault.at_ms + timing.interval_ms()) / timing.slot_ms()) as i64;
    let Some(source_slot) = candidate.faults.choose(rng).map(get_slot) else { return };
    let distance = choose_item(rng, &[-2, -1, -1, 1, 1, 1, 2]);
    candidate.faults.retain(|fault| get_slot(fault) != source_slot + distance);
    let sources = candidate.faults.iter().filter(|fault| get_slot(fault) == source_slot);
    let copies = sources.filter_map(|fault| {
        let at_ms = fault.at_ms.checked_add_signed(distance * timing.slot_ms() as i64)?;
        Some(PlannedFault { at_ms, ..*fault })
    });
    candidate.faults.extend(Vec::from_iter(copies));
}

fn remove_faults(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    candidate.faults.retain(|_| rng.random_bool(0.8));
}

fn shift_start(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    if let Some(fault) = candidate.faults.choose_mut(rng) {
        fault.at_ms = draw_nearby_time(rng, fault.at_ms);
    }
}

fn scale_duration(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    if let Some(fault) = candidate.faults.choose_mut(rng) {
        let factor = rng.random_range(-1.0..1.0f64).powi(3).exp2();
        fault.duration_ms = (fault.duration_ms as f64 * factor).ceil().min(60_000.0) as u64;
    }
}

fn replace_kind(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    if let Some(fault) = candidate.faults.choose_mut(rng) {
        fault.kind = draw_kind(rng);
    }
}

fn replace_selector(candidate: &mut Candidate, rng: &mut ChaCha8Rng) {
    let selector = draw_selector(candidate, rng);
    if let Some(fault) = candidate.faults.choose_mut(rng) {
        fault.selector = selector;
    }
}
