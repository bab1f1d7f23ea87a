//! Decides when to request a missing item and from whom: timeouts, back-off and peer choice.
//!
//! The caller sends the requests and checks the answers. Failures are remembered across items, so
//! a silent or lying peer costs one timeout and is then asked last.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap};

use crate::{NodeIndex, UnixMs};

/// The time for which a peer is asked last after a timeout or a wrong answer.
const PENALTY_MS: u64 = 30_000;

/// The timeout and the number of peers both double with each attempt, up to their maximum.
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// The time from the first attempt to the second.
    pub initial_timeout_ms: u64,
    /// The longest time between two attempts.
    pub max_timeout_ms: u64,
    /// The number of holders that the first attempt asks.
    pub initial_fanout: usize,
    /// The largest number of holders that one attempt asks.
    pub max_fanout: usize,
}

impl RetryPolicy {
    /// The timeout of the attempt with the index `attempt`.
    pub fn get_timeout_ms(&self, attempt: u32) -> u64 {
        self.initial_timeout_ms.saturating_mul(1 << attempt.min(16)).min(self.max_timeout_ms)
    }

    fn get_fanout(&self, attempt: u32) -> usize {
        self.initial_fanout.saturating_mul(1 << attempt.min(16)).min(self.max_fanout)
    }
}

/// The peers that recently timed out or gave a wrong answer.
#[derive(Debug, Default)]
pub struct PeerPenalties(BTreeMap<NodeIndex, UnixMs>);

impl PeerPenalties {
    /// Starts the penalty of `peer`.
    pub fn record_failure(&mut self, now: UnixMs, peer: NodeIndex) {
        self.0.insert(peer, now);
    }

    /// Ends the penalty of `peer`.
    pub fn record_success(&mut self, peer: NodeIndex) {
        self.0.remove(&peer);
    }

    /// Whether `peer` is asked last.
    pub fn is_penalized(&self, now: UnixMs, peer: NodeIndex) -> bool {
        self.0.get(&peer).is_some_and(|time| now.abs_diff(*time) < PENALTY_MS)
    }
}

#[derive(Debug)]
struct Holder {
    peer: NodeIndex,
    request_count: u32,
    is_awaited: bool,
}

/// An item of a [`RequestScheduler`].
#[derive(Debug)]
pub struct MissingItem<V> {
    /// What the caller records about the item.
    pub value: V,
    /// In the order in which they were added, which is the order of preference.
    holders: Vec<Holder>,
    attempt_count: u32,
    due_time: UnixMs,
}

impl<V> MissingItem<V> {
    /// See [`RequestScheduler::add_holder`].
    pub fn add_holder(&mut self, peer: NodeIndex, due_time: UnixMs) {
        if self.attempt_count == 0 {
            self.due_time = self.due_time.min(due_time);
        }
        if self.holders.iter().all(|holder| holder.peer != peer) {
            self.holders.push(Holder { peer, request_count: 0, is_awaited: false });
        }
    }

    /// Whether any peer was asked for the item.
    pub fn is_requested(&self) -> bool {
        self.attempt_count > 0
    }

    /// Whether `peer` was asked for the item.
    pub fn is_requested_from(&self, peer: NodeIndex) -> bool {
        self.holders.iter().any(|holder| holder.peer == peer && holder.request_count > 0)
    }
}

/// The open requests for items with keys of type `K`. The caller bounds their number.
#[derive(Debug)]
pub struct RequestScheduler<K, V = ()> {
    items: BTreeMap<K, MissingItem<V>>,
    penalties: PeerPenalties,
}

impl<K, V> Default for RequestScheduler<K, V> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), penalties: PeerPenalties::default() }
    }
}

impl<K: Ord + Clone> RequestScheduler<K> {
    /// Records that `peer` holds the missing item `key`. The first attempt is made at the earliest
    /// `due_time` of its holders.
    pub fn add_holder(&mut self, key: K, peer: NodeIndex, due_time: UnixMs) {
        if let Some(item) = self.get_or_insert_item(key, || Some(())) {
            item.add_holder(peer, due_time);
        }
    }
}

impl<K: Ord + Clone, V> RequestScheduler<K, V> {
    /// The keys of the missing items, in ascending order.
    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.items.keys()
    }

    /// The item `key`, if it is missing.
    pub fn get_item(&self, key: &K) -> Option<&MissingItem<V>> {
        self.items.get(key)
    }

    /// The item `key`. If it is new, it is added without holders, unless `create_value` returns `None`.
    pub fn get_or_insert_item(
        &mut self,
        key: K,
        create_value: impl FnOnce() -> Option<V>,
    ) -> Option<&mut MissingItem<V>> {
        Some(match self.items.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(MissingItem {
                value: create_value()?,
                holders: Vec::new(),
                attempt_count: 0,
                due_time: UnixMs::MAX,
            }),
        })
    }

    /// The number of missing items.
    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    /// Whether `key` is missing, and `peer` was asked for it.
    pub fn is_requested_from(&self, key: &K, peer: NodeIndex) -> bool {
        self.items.get(key).is_some_and(|item| item.is_requested_from(peer))
    }

    /// Removes `key`, which `peer` has delivered, and returns its value.
    pub fn complete_item(&mut self, key: &K, peer: NodeIndex) -> Option<V> {
        let item = self.items.remove(key)?;
        if item.is_requested_from(peer) {
            self.penalties.record_success(peer);
        }
        Some(item.value)
    }

    /// Removes `peer` as a holder of `key` after a refusal or a wrong answer. The next attempt is
    /// due at once if no other answer is awaited.
    pub fn record_failure(&mut self, now: UnixMs, key: &K, peer: NodeIndex) {
        self.penalties.record_failure(now, peer);
        let Some(item) = self.items.get_mut(key) else { return };
        item.holders.retain(|holder| holder.peer != peer);
        if !item.holders.iter().any(|holder| holder.is_awaited) {
            item.due_time = item.due_time.min(now);
        }
    }

    /// Removes the items that are no longer needed.
    pub fn retain_items(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.retain_values(|key, _| is_needed(key));
    }

    /// Like [`Self::retain_items`], with each item's value. It visits them in the order of their keys.
    pub fn retain_values(&mut self, mut is_needed: impl FnMut(&K, &V) -> bool) {
        self.items.retain(|key, item| is_needed(key, &item.value));
    }

    /// Returns the requests to send at `now`, in the order of their keys.
    ///
    /// `admit_request` is called for each candidate, best first, and a request that it admits is
    /// returned, so it can test reachability and charge a budget. An item without an admitted
    /// request stays due.
    pub fn poll_requests(
        &mut self,
        now: UnixMs,
        policy: &RetryPolicy,
        mut admit_request: impl FnMut(&K, NodeIndex) -> bool,
    ) -> Vec<(K, NodeIndex)> {
        self.poll_selected_requests(
            now,
            policy,
            |_, _| true,
            |key, _, peer| admit_request(key, peer),
        )
    }

    /// Like [`Self::poll_requests`], but ranks no holders of an item unless `is_selected` holds.
    pub fn poll_selected_requests(
        &mut self,
        now: UnixMs,
        policy: &RetryPolicy,
        is_selected: impl Fn(&K, &V) -> bool,
        mut admit_request: impl FnMut(&K, &V, NodeIndex) -> bool,
    ) -> Vec<(K, NodeIndex)> {
        let (mut requests, mut candidates) = (Vec::new(), BinaryHeap::new());
        for (key, item) in &mut self.items {
            if item.attempt_count > 0 {
                // The clock may have stepped back.
                item.due_time = item.due_time.min(now + policy.max_timeout_ms);
            }
            if now < item.due_time {
                continue;
            }
            for holder in item.holders.iter_mut().filter(|holder| holder.is_awaited) {
                holder.is_awaited = false;
                self.penalties.record_failure(now, holder.peer);
            }
            if !is_selected(key, &item.value) {
                continue;
            }
            // An item may have hundreds of holders, so a penalty is looked up only for the best one.
            candidates.clear();
            let holders = item.holders.iter().enumerate();
            candidates.extend(
                holders.map(|(index, holder)| Reverse((holder.request_count, false, index))),
            );
            let earlier_count = requests.len();
            while requests.len() - earlier_count < policy.get_fanout(item.attempt_count)
                && let Some(Reverse((request_count, is_penalized, index))) = candidates.pop()
            {
                let holder = &mut item.holders[index];
                if !is_penalized && self.penalties.is_penalized(now, holder.peer) {
                    candidates.push(Reverse((request_count, true, index)));
                } else if admit_request(key, &item.value, holder.peer) {
                    (holder.request_count, holder.is_awaited) = (request_count + 1, true);
                    requests.push((key.clone(), holder.peer));
                }
            }
            if requests.len() > earlier_count {
                item.due_time = now + policy.get_timeout_ms(item.attempt_count);
                item.attempt_count += 1;
            }
        }
        requests
    }

    /// The earliest time after `now` at which an attempt is due.
    pub fn get_next_wakeup(&self, now: UnixMs) -> Option<UnixMs> {
        self.items.values().map(|item| item.due_time).filter(|time| *time > now).min()
    }
}
