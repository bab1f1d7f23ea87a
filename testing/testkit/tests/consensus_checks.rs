//! Checks 1, 2, 4 and 5 pass a good history, and fail each kind of bad one.

use slotfin_testkit::{
    check::{Violation, check_agreement, check_durability, check_liveness, check_signatures},
    conditions::FaultWindow,
    history::{AuditEntry, BlockSample, StatusSample},
    scenario::FaultKind,
    timeline::Timeline,
};
use slotfin_types::{Hash, Height, NodeIndex, Round, Slot, SlotClock, ValidatorIndex};

fn create_root(number: u64) -> Hash {
    Hash([number as u8; 32])
}

/// Four nodes for 120 s, with one fault from 20 s to 40 s.
fn create_timeline(kind: FaultKind, nodes: &[u32]) -> Timeline {
    let nodes = nodes.iter().copied().map(NodeIndex).collect();
    create_timeline_from(vec![FaultWindow { start_ms: 20_000, end_ms: 40_000, nodes, kind }])
}

fn create_pause(node: u32, start_ms: u64, duration_ms: u64) -> FaultWindow {
    let (end_ms, nodes) = (start_ms + duration_ms, vec![NodeIndex(node)]);
    FaultWindow { start_ms, end_ms, nodes, kind: FaultKind::Pause {} }
}

/// Every 10 s, one node after another is paused for 1 ms.
fn list_short_pauses() -> Vec<FaultWindow> {
    let get_start_ms = |index: u32| u64::from(index / 4 * 10_000 + index % 4 * 10 + 20);
    (0..48).map(|index| create_pause(index % 4, get_start_ms(index), 1)).collect()
}

fn create_timeline_from(windows: Vec<FaultWindow>) -> Timeline {
    Timeline::new(
        SlotClock { genesis_time_ms: 0, timing: slotfin_types::Timing::DEFAULT },
        0..120_000,
        &[1; 4],
        windows,
    )
}

fn set_finalized(status: &mut StatusSample, slot: u64) {
    (status.finalized_slot, status.finalized_checkpoint_slot) = (Slot(slot), Slot(slot));
    (status.finalized_height, status.finalized_root) = (Height(slot), create_root(slot));
}

/// One sample each second of nodes that finalize every slot, after `edit(second, sample)`.
fn create_statuses(edit: impl Fn(u64, &mut StatusSample)) -> Vec<StatusSample> {
    let samples = (0..120 * 4).map(|index: u64| {
        let (second, slot) = (index / 4, Slot(index / 16));
        let mut status = StatusSample {
            node: NodeIndex(index as u32 % 4),
            time_ms: second * 1_000,
            is_ready: true,
            current_slot: slot,
            head_slot: slot,
            ..StatusSample::default()
        };
        set_finalized(&mut status, slot.0);
        edit(second, &mut status);
        status
    });
    samples.collect()
}

/// Node 0 reports `finalized_slot` during `seconds`.
fn create_stall(
    seconds: std::ops::Range<u64>,
    finalized_slot: u64,
    is_ready: bool,
) -> Vec<StatusSample> {
    create_statuses(|second, status| {
        if status.node.0 == 0 && seconds.contains(&second) {
            set_finalized(status, finalized_slot);
            status.is_ready = is_ready;
        }
    })
}

#[track_caller]
fn assert_violation(violations: &[Violation], expected: &str) {
    assert!(violations.iter().any(|item| item.message.contains(expected)), "{violations:?}");
}

#[test]
fn a_fork_or_a_broken_link_fails_agreement() {
    let blocks: Vec<_> = (2..8)
        .map(|index| BlockSample {
            node: NodeIndex(index as u32 % 2),
            time_ms: 0,
            height: Height(index / 2),
            slot: Slot(index / 2),
            root: create_root(index / 2),
            parent_root: create_root(index / 2 - 1),
        })
        .collect();
    let check_edited = |edit: fn(&mut [BlockSample])| {
        let mut blocks = blocks.clone();
        edit(&mut blocks);
        check_agreement(&blocks, &create_statuses(|_, _| {}))
    };
    assert_eq!(check_edited(|_| {}), []);
    assert_violation(&check_edited(|blocks| blocks[5].root = create_root(99)), "at height 3");
    assert_violation(
        &check_edited(|blocks| blocks[2].parent_root = create_root(99)),
        "parent_root",
    );
    assert_violation(&check_edited(|blocks| blocks[3].parent_root = create_root(99)), "different");
    assert_violation(&check_edited(|blocks| blocks[2].slot = Slot(1)), "not after its parent");
    let statuses =
        create_statuses(|second, status| status.finalized_root.0[0] ^= u8::from(second == 99));
    assert_violation(&check_agreement(&blocks, &statuses), "at height 24");
}

#[test]
fn a_height_may_fall_only_after_disk_loss_and_while_not_ready() {
    let check = |kind, seconds, is_ready| {
        check_durability(&create_stall(seconds, 1, is_ready), &create_timeline(kind, &[0]))
    };
    assert_eq!(check(FaultKind::Kill {}, 0..0, false), []);
    assert_eq!(check(FaultKind::Wipe {}, 40..50, false), []);
    assert_violation(&check(FaultKind::Kill {}, 40..50, false), "fell from 9 to 1");
    assert_violation(&check(FaultKind::Wipe {}, 40..50, true), "fell from 9 to 1");
    assert_violation(&check(FaultKind::Wipe {}, 60..70, false), "fell from 14 to 1");
}

#[test]
fn lag_is_limited_on_healthy_nodes_through_the_onset_of_a_fault() {
    let timeline = create_timeline(FaultKind::Kill {}, &[3]);
    let at_limit = check_liveness(&create_stall(20..32, 4, true), &timeline);
    assert_eq!((at_limit.max_lag_slots, at_limit.max_recovery_slots), (3, None));
    assert_eq!(at_limit.violations, []);
    assert_violation(
        &check_liveness(&create_stall(20..33, 4, true), &timeline).violations,
        "lag 4",
    );

    let mut frozen_head = create_stall(20..33, 4, true);
    frozen_head.iter_mut().for_each(|status| status.head_slot = status.finalized_slot);
    assert_violation(&check_liveness(&frozen_head, &timeline).violations, "lag 0 and clock lag 4");
}

#[test]
fn a_returning_node_has_four_slots_to_catch_up() {
    let timeline = create_timeline(FaultKind::Pause {}, &[0]);
    assert_eq!(check_liveness(&create_stall(20..56, 4, true), &timeline).violations, []);
    assert_violation(
        &check_liveness(&create_stall(20..57, 4, true), &timeline).violations,
        "lag 10",
    );
}

#[test]
fn a_node_is_exempt_for_no_longer_than_it_was_away() {
    let windows = [(10_000, 1), (20_000, 3_000), (24_000, 500), (40_000, 30_000), (71_000, 1)];
    let timeline = create_timeline_from(
        windows.map(|(start_ms, duration_ms)| create_pause(0, start_ms, duration_ms)).to_vec(),
    );
    let expected = [0..10_000, 10_002..20_000, 27_000..40_000, 86_002..120_000];
    assert_eq!(timeline.get_checked_spans(NodeIndex(0)), expected);
    let share = check_liveness(&create_statuses(|_, _| {}), &timeline).checked_share;
    assert_eq!((share.network, share.nodes), (1.0, 0.889));
}

/// The pattern of `proposer-cuts-masked.toml`.
#[test]
fn faults_of_one_millisecond_hide_no_stall() {
    let statuses = create_statuses(|second, status| {
        if (8..52).contains(&second) {
            set_finalized(status, 1);
        }
    });
    let liveness = check_liveness(&statuses, &create_timeline_from(list_short_pauses()));
    assert_eq!(liveness.max_lag_slots, 11);
    assert_violation(&liveness.violations, "the network reached lag 11");
    assert_violation(&liveness.violations, "node 3 reached lag 11");
}

#[test]
fn faults_of_one_millisecond_reset_no_timeout() {
    let kill = FaultWindow { kind: FaultKind::Kill {}, ..create_pause(0, 20_500, 100) };
    let timeline = create_timeline_from([list_short_pauses(), vec![kill]].concat());
    let unready = check_liveness(&create_stall(20..70, 4, false), &timeline);
    assert_violation(&unready.violations, "was not ready before 70.0 s");
    let mut statuses = create_statuses(|_, _| {});
    statuses.retain(|status| status.node.0 != 1);
    assert_violation(&check_liveness(&statuses, &timeline).violations, "node 1 gave no ready");
}

#[test]
fn the_network_is_checked_while_every_node_is_exempt() {
    let restarts = (0..4).map(|node| FaultWindow {
        kind: FaultKind::Kill {},
        ..create_pause(node, 19_100 + 100 * u64::from(node), 50)
    });
    let statuses = create_statuses(|second, status| {
        if (20..40).contains(&second) {
            set_finalized(status, 4);
            status.is_ready = false;
        }
    });
    let violations =
        check_liveness(&statuses, &create_timeline_from(restarts.collect())).violations;
    assert_eq!(violations.len(), 1, "{violations:?}");
    assert_violation(&violations, "the network reached lag 5");
}

#[test]
fn recovery_is_measured_from_the_end_of_a_window_without_a_quorum() {
    let timeline = create_timeline(FaultKind::Partition { one_way: false }, &[0, 1]);
    let in_time = check_liveness(&create_stall(20..46, 4, true), &timeline);
    assert_eq!((in_time.max_recovery_slots, in_time.violations), (Some(1.5), vec![]));
    assert_violation(
        &check_liveness(&create_stall(20..57, 4, true), &timeline).violations,
        "4.25 slots",
    );
    assert_violation(
        &check_liveness(&create_stall(20..120, 4, true), &timeline).violations,
        "20 slots",
    );
}

#[test]
fn a_node_cannot_pass_by_silence_or_by_staying_unready() {
    let timeline = create_timeline(FaultKind::Kill {}, &[0]);
    assert_eq!(check_liveness(&create_stall(20..80, 4, false), &timeline).violations, []);
    assert_violation(
        &check_liveness(&create_stall(20..81, 4, false), &timeline).violations,
        "not ready",
    );
    assert_violation(&check_liveness(&[], &timeline).violations, "node 1 gave no ready status");
}

fn create_vote(validators: &[u32], source: u64, target: u64, head: u64) -> AuditEntry {
    AuditEntry::Vote {
        validators: validators.iter().copied().map(ValidatorIndex).collect(),
        slot: Slot(target / 2),
        head: create_root(head),
        source_round: Round(source),
        source_root: create_root(source),
        target_round: Round(target),
        target_root: create_root(head),
    }
}

#[test]
fn conflicting_signatures_of_one_validator_fail() {
    let create_proposal = |slot, root| AuditEntry::Proposal {
        epoch: Default::default(),
        validators: vec![ValidatorIndex(1)],
        slot: Slot(slot),
        root: create_root(root),
    };
    let check_with = |entry| {
        let votes = [(2, 4), (4, 5), (4, 6), (6, 8)]
            .map(|(source, target)| create_vote(&[0, 1], source, target, 7));
        check_signatures(&[&[entry, create_proposal(2, 7)], &votes[..]].concat())
    };
    for entry in [
        create_vote(&[1], 2, 4, 7),
        create_vote(&[1], 6, 10, 8),
        create_vote(&[2], 0, 10, 8),
        create_proposal(2, 7),
        create_proposal(3, 8),
    ] {
        assert_eq!(check_with(entry), []);
    }
    assert_violation(&check_with(create_vote(&[1], 2, 4, 8)), "validator 1 signed a double vote");
    assert_violation(
        &check_with(create_vote(&[1], 0, 10, 7)),
        "validator 1 signed a surround vote",
    );
    assert_violation(&check_with(create_proposal(2, 8)), "two proposals for slot 2");
}

/// Node 0 returns from `kind` at 40 s and reports a recovery from loss in `flagged_seconds`. It is
/// `ready` outside `unready_seconds`, and node 1 is paused from 30 s for `pause_ms`.
fn create_flagged_run(
    kind: FaultKind,
    pause_ms: u64,
    flagged_seconds: std::ops::Range<u64>,
    unready_seconds: std::ops::Range<u64>,
) -> (Vec<StatusSample>, Timeline) {
    let mut statuses = create_statuses(|second, status| {
        if status.node.0 == 0 {
            status.is_recovering_from_loss = flagged_seconds.contains(&second);
            status.is_ready = !unready_seconds.contains(&second) && !status.is_recovering_from_loss;
        }
    });
    statuses.retain(|status| status.node.0 != 0 || !(20_000..40_000).contains(&status.time_ms));
    let loss = FaultWindow { kind, ..create_pause(0, 20_000, 20_000) };
    let timeline = create_timeline_from(vec![loss, create_pause(1, 30_000, pause_ms)]);
    let timeline = timeline.exclude_flagged_stake(&statuses);
    (statuses, timeline)
}

#[test]
fn flagged_stake_is_absent_only_from_an_injected_loss_until_its_recovery() {
    for (kind, flagged_seconds, unready_seconds, expected_end_ms) in [
        (FaultKind::Wipe {}, 40..50, 40..60, 50_000),
        (FaultKind::Wipe {}, 40..100, 40..100, 90_000),
        (FaultKind::Wipe {}, 0..0, 40..60, 40_000),
        (FaultKind::Wipe {}, 50..60, 40..45, 40_000),
        (FaultKind::Kill {}, 40..50, 40..60, 40_000),
    ] {
        let (_, timeline) = create_flagged_run(kind, 60_000, flagged_seconds, unready_seconds);
        assert_eq!(timeline.get_outages(), std::slice::from_ref(&(30_000..expected_end_ms)));
    }
}

#[test]
fn a_flagged_node_beside_an_intact_quorum_exempts_neither_the_network_nor_itself() {
    let (statuses, timeline) = create_flagged_run(FaultKind::Wipe {}, 0, 40..100, 40..100);
    assert_eq!(timeline.get_network_checked_spans(), std::slice::from_ref(&(0..120_000)));
    assert_violation(
        &check_liveness(&statuses, &timeline).violations,
        "node 0 restarted at 40.0 s",
    );
}
