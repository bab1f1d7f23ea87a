//! Flow control for the members outside the fastest quorum, which the next fault may make needed.
//!
//! A member confirms a batch once it has received, verified and written it. While its confirmations are
//! late, an origin keeps at most as many payments outstanding there as the member confirms in the target
//! delay. A faulty member can delay them at will, so the [`RateFloor`] is admitted regardless.
//! `journal/overload-on-uneven-machines.md` has the measurements.

use std::collections::VecDeque;
use std::sync::Arc;

use slotfin_types::{Bitfield, ChainSpec, NodeIndex};

use super::rate_floor::{RateEstimate, RateFloor};
use crate::routes::is_sampled_network;
use crate::wire::Position;

/// The target delay exceeds the quorum's delay limit by this. A member that is further behind at the
/// start of a slot downloads the block, and then verifies its payments twice.
const EXTRA_DELAY_MS: u64 = 300;
/// A window begins to apply at this multiple of the target delay, so that a preemption limits nothing.
const ONSET_FACTOR: u64 = 2;
/// A window that keeps no confirmation within the target delay for this long needs the onset delay again.
const ON_TARGET_SLOTS: u64 = 2;
/// A member drops an older batch, so that is no longer outstanding.
const OUTSTANDING_SLOTS: u64 = 2;
/// A shorter loss of reachability may be an effect of the member's load.
const ABSENCE_TIMEOUT_MS: u64 = 1_000;
/// After a longer one, the member has this long to catch up before it counts.
const RECOVERY_SLOTS: u64 = 2;
/// A member whose window stays closed for this long is slower than the floor, and counts as faulty.
const MAX_CLOSED_SLOTS: u64 = 4;

struct SentBatch {
    position: Position,
    send_ms: u64,
    payment_count: usize,
}

#[derive(Default)]
struct MemberWindow {
    /// Oldest first.
    outstanding: VecDeque<SentBatch>,
    outstanding_count: usize,
    confirmation_rate: RateEstimate,
    /// The target delay at the last confirmation.
    target_ms: u64,
    /// The window applies until this uptime. Silence shows no backlog, so only a confirmation extends it.
    late_end_ms: u64,
    /// Until this uptime, a recent confirmation shows that the member can meet the target delay.
    on_target_end_ms: u64,
    /// The last uptime at which the member kept up.
    progress_ms: u64,
    /// The uptime since which the member is unreachable.
    absence_ms: Option<u64>,
    /// Batches that are sent before this uptime do not count.
    start_ms: u64,
}

impl MemberWindow {
    fn get_capacity(&self, uptime_ms: u64) -> usize {
        let size = self.confirmation_rate.get_per_ms(uptime_ms) * self.target_ms as f64;
        (size as usize).saturating_sub(self.outstanding_count)
    }

    fn is_absent(&self, uptime_ms: u64) -> bool {
        self.absence_ms.is_some_and(|absence_ms| uptime_ms >= absence_ms + ABSENCE_TIMEOUT_MS)
    }

    fn is_late(&self, uptime_ms: u64) -> bool {
        uptime_ms < self.late_end_ms && !self.is_absent(uptime_ms)
    }

    fn expire_batches(&mut self, uptime_ms: u64, timeout_ms: u64) {
        let is_expired = |batch: &mut SentBatch| batch.send_ms + timeout_ms <= uptime_ms;
        while let Some(batch) = self.outstanding.pop_front_if(is_expired) {
            self.outstanding_count -= batch.payment_count;
        }
    }

    fn record_confirmation(
        &mut self,
        uptime_ms: u64,
        slot_ms: u64,
        target_ms: u64,
        position: Position,
    ) {
        self.expire_batches(uptime_ms, OUTSTANDING_SLOTS * slot_ms);
        let max_delay_ms = self.outstanding.front().map_or(0, |batch| uptime_ms - batch.send_ms);
        let index = self.outstanding.iter().position(|batch| batch.position == position);
        let Some(batch) = index.and_then(|index| self.outstanding.remove(index)) else { return };
        self.outstanding_count -= batch.payment_count;
        self.confirmation_rate.add_count(uptime_ms, batch.payment_count);
        self.target_ms = target_ms;
        let delay_ms = uptime_ms - batch.send_ms;
        if delay_ms <= target_ms {
            self.on_target_end_ms = uptime_ms + ON_TARGET_SLOTS * slot_ms;
        }
        let is_timely = delay_ms <= ONSET_FACTOR * target_ms;
        if is_timely {
            // The member has got the payments of much older batches from a block.
            self.expire_batches(uptime_ms, slot_ms);
        }
        let is_faulty = uptime_ms > self.progress_ms + MAX_CLOSED_SLOTS * slot_ms;
        if max_delay_ms <= target_ms
            || (!is_faulty && (is_timely || self.get_capacity(uptime_ms) > 0))
        {
            self.progress_ms = uptime_ms;
        }
        // No window shortens a round trip above the target, so such a delay must not prolong it.
        let is_window_effective = uptime_ms < self.late_end_ms.min(self.on_target_end_ms);
        let factor = if is_window_effective { 1 } else { ONSET_FACTOR };
        if is_faulty {
            self.late_end_ms = 0;
        } else if max_delay_ms > factor * target_ms {
            // A slow disk confirms in groups, as far apart as its delay.
            self.late_end_ms = uptime_ms + slot_ms + max_delay_ms;
        }
    }
}

pub(crate) struct MemberWindows {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    /// By node index. It is empty in a network with samples, where few members confirm each batch.
    members: Vec<MemberWindow>,
    floor: RateFloor,
}

impl MemberWindows {
    /// Assumes that all members are reachable.
    pub fn new(spec: Arc<ChainSpec>, node: NodeIndex, default_block_size: usize) -> Self {
        let floor = RateFloor::new(node, default_block_size);
        let mut windows = Self { spec: spec.clone(), node, members: Vec::new(), floor };
        windows.set_peers(&spec, 0, &(0..spec.membership.node_count()).collect());
        windows
    }

    /// Enters the epoch of `spec`, in which `peers` are reachable.
    pub fn set_peers(&mut self, spec: &Arc<ChainSpec>, uptime_ms: u64, peers: &Bitfield) {
        self.spec = spec.clone();
        let node_count = if is_sampled_network(spec) { 0 } else { spec.membership.node_count() };
        self.members.resize_with(node_count, Default::default);
        self.floor.set_node_count(node_count);
        for (node, member) in spec.membership.iter_nodes().zip(&mut self.members) {
            if !peers.contains(node.to_usize()) || spec.membership.get_node_stake(node).0 == 0 {
                member.absence_ms.get_or_insert(uptime_ms);
            } else if member.is_absent(uptime_ms) {
                let start_ms = uptime_ms + RECOVERY_SLOTS * spec.clock.timing.slot_ms();
                *member = MemberWindow { start_ms, ..Default::default() };
            } else {
                member.absence_ms = None;
            }
        }
    }

    fn iter_late_members(
        &self,
        uptime_ms: u64,
    ) -> impl Iterator<Item = (NodeIndex, &MemberWindow)> {
        (0..).map(NodeIndex).zip(&self.members).filter(move |(_, member)| member.is_late(uptime_ms))
    }

    fn find_min_capacity(&self, uptime_ms: u64) -> usize {
        let members = self.iter_late_members(uptime_ms);
        members.map(|(_, member)| member.get_capacity(uptime_ms)).fold(usize::MAX, usize::min)
    }

    /// The number of further payments that may be sent at `uptime_ms`.
    pub fn get_capacity(&self, uptime_ms: u64) -> usize {
        self.find_min_capacity(uptime_ms).max(self.floor.get_capacity(uptime_ms))
    }

    fn update_floor(&mut self, uptime_ms: u64) {
        let members = self.iter_late_members(uptime_ms);
        let late_stake = members.map(|(node, _)| self.spec.membership.get_node_stake(node)).sum();
        self.floor.update_rate(&self.spec, uptime_ms, late_stake);
    }

    /// Records a verified batch of another origin.
    pub fn record_peer_batch(&mut self, uptime_ms: u64, origin: NodeIndex, payment_count: usize) {
        self.floor.record_peer_batch(uptime_ms, origin, payment_count);
    }

    /// Records this node's batch at `position`.
    pub fn record_send(&mut self, uptime_ms: u64, position: Position, payment_count: usize) {
        self.update_floor(uptime_ms);
        self.floor.charge_payments(payment_count.saturating_sub(self.find_min_capacity(uptime_ms)));
        let timeout_ms = OUTSTANDING_SLOTS * self.spec.clock.timing.slot_ms();
        for (node, member) in (0..).map(NodeIndex).zip(&mut self.members) {
            member.expire_batches(uptime_ms, timeout_ms);
            if node != self.node && uptime_ms >= member.start_ms {
                if member.outstanding.is_empty() {
                    member.progress_ms = uptime_ms;
                }
                member.outstanding.push_back(SentBatch {
                    position,
                    send_ms: uptime_ms,
                    payment_count,
                });
                member.outstanding_count += payment_count;
            }
        }
    }

    /// Records that `holder` has the batch at `position` on its disk. `delay_limit_ms` is that of the
    /// send window, which allows for the network's round trips.
    pub fn record_confirmation(
        &mut self,
        uptime_ms: u64,
        delay_limit_ms: u64,
        holder: NodeIndex,
        position: Position,
    ) {
        let Some(member) = self.members.get_mut(holder.to_usize()) else { return };
        let (was_late, slot_ms) = (member.is_late(uptime_ms), self.spec.clock.timing.slot_ms());
        member.record_confirmation(uptime_ms, slot_ms, delay_limit_ms + EXTRA_DELAY_MS, position);
        if member.is_late(uptime_ms) != was_late {
            if !was_late {
                tracing::info!(peer = %holder, "peer confirms batches late, and may limit admission");
            }
            self.update_floor(uptime_ms);
        }
    }
}
