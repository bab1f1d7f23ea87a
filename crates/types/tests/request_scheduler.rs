//! Timeouts, back-off and peer choice of the request scheduler.

use slotfin_types::{NodeIndex, RequestScheduler, RetryPolicy};

const POLICY: RetryPolicy =
    RetryPolicy { initial_timeout_ms: 100, max_timeout_ms: 300, initial_fanout: 1, max_fanout: 2 };

fn add_holders(scheduler: &mut RequestScheduler<u8>, key: u8, holder_count: u32) {
    (0..holder_count).for_each(|peer| scheduler.add_holder(key, NodeIndex(peer), 0));
}

fn poll_peers(scheduler: &mut RequestScheduler<u8>, now: u64) -> Vec<u32> {
    scheduler.poll_requests(now, &POLICY, |_, _| true).iter().map(|(_, peer)| peer.0).collect()
}

#[test]
fn timeout_and_fanout_double_up_to_their_maximum() {
    let mut scheduler = RequestScheduler::default();
    add_holders(&mut scheduler, 0, 4);
    let attempts = (0..700).map(|now| (now, poll_peers(&mut scheduler, now)));
    let attempts: Vec<_> = attempts.filter(|(_, peers)| !peers.is_empty()).collect();
    assert_eq!(attempts, [(0, vec![0]), (100, vec![1, 2]), (300, vec![3, 0]), (600, vec![1, 2])]);
    assert_eq!(scheduler.get_next_wakeup(700), Some(900));
}

#[test]
fn a_silent_peer_is_asked_last_for_other_items() {
    let mut scheduler = RequestScheduler::default();
    add_holders(&mut scheduler, 0, 2);
    assert_eq!(poll_peers(&mut scheduler, 0), [0]);
    assert_eq!(poll_peers(&mut scheduler, 100), [1, 0]);
    scheduler.complete_item(&0, NodeIndex(1));
    add_holders(&mut scheduler, 1, 2);
    assert_eq!(poll_peers(&mut scheduler, 110), [1]);
}

#[test]
fn a_refusal_moves_the_request_without_a_timeout() {
    let mut scheduler = RequestScheduler::default();
    add_holders(&mut scheduler, 0, 2);
    assert_eq!(poll_peers(&mut scheduler, 0), [0]);
    assert!(!scheduler.is_requested_from(&0, NodeIndex(1)));
    scheduler.record_failure(10, &0, NodeIndex(0));
    assert_eq!(poll_peers(&mut scheduler, 10), [1]);
}

#[test]
fn a_request_that_is_not_admitted_stays_due() {
    let mut scheduler = RequestScheduler::default();
    add_holders(&mut scheduler, 0, 1);
    assert_eq!(scheduler.poll_requests(0, &POLICY, |_, _| false), []);
    assert_eq!(poll_peers(&mut scheduler, 1), [0]);
}

#[test]
fn a_clock_step_back_delays_a_retry_by_at_most_the_maximum_timeout() {
    let mut scheduler = RequestScheduler::default();
    add_holders(&mut scheduler, 0, 1);
    assert_eq!(poll_peers(&mut scheduler, 60_000), [0]);
    assert!(poll_peers(&mut scheduler, 1_000).is_empty());
    assert_eq!(poll_peers(&mut scheduler, 1_300), [0]);
}
