//! Peers' receipts, reports and requests.

use std::collections::BTreeMap;

use slotfin_types::{NodeIndex, Outgoing, Packet, Slot, UnixMs};

use super::reception::is_recent_packet;
use super::{PaymentPool, PoolParts};
use crate::repair::Claim;
use crate::store::{Batch, SealedBatch};
use crate::wire::{
    BatchRange, ControlMessage, MAX_BATCH_PAYMENTS, Position, Report, ReportedRange, decode_message,
};

const MAX_REQUESTED_POSITIONS: usize = 4_096;
/// The number of positions that one report may make this node look up.
const MAX_CLAIMED_POSITIONS: usize = 16_384;
/// The number of conflicting batches at one position that are served.
const MAX_SERVED_VERSIONS: usize = 4;

impl PaymentPool {
    /// Handles a packet of `Topic::PaymentControl`, and returns the answers. It verifies no
    /// signature, so a driver can call it on a thread that never waits behind batches.
    pub fn handle_control_packet(
        &self,
        now: UnixMs,
        sender: NodeIndex,
        packet: &Packet,
    ) -> Vec<Outgoing> {
        let slot = self.0.clock.get_slot(now);
        let is_usable = is_recent_packet(slot, packet) && !packet.is_relayed_by(sender);
        let message = is_usable.then(|| decode_message(packet)).flatten();
        let (mut pool, mut requested) = (self.lock_pool(), Vec::new());
        match message {
            Some(ControlMessage::Receipt(ids)) => {
                for id in ids {
                    if let Some(key) = pool.store.find_batch(&id).map(|batch| batch.handle.key) {
                        pool.add_holder(now, key, sender);
                    }
                }
            }
            Some(ControlMessage::Report(report))
                if pool.quotas.charge_message(slot, sender)
                    && report
                        .ranges
                        .is_sorted_by(|left, right| left.range.is_before(&right.range)) =>
            {
                pool.handle_report(now, sender, &report);
            }
            Some(ControlMessage::Request(positions))
                if pool.quotas.charge_message(slot, sender) =>
            {
                requested = pool.find_requested_batches(sender, &positions);
            }
            _ => pool.counters.dropped_packets += 1,
        }
        drop(pool);
        let packets =
            requested.iter().map(|batch| batch.to_message().to_packet(slot).into_answer());
        packets.map(|packet| Outgoing::to_node(sender, packet)).collect()
    }
}

impl PoolParts {
    /// Adds `peer` as a holder of the batches of `range`. Returns the part that is not resolved.
    fn add_range_holder(
        &mut self,
        now: UnixMs,
        peer: NodeIndex,
        range: BatchRange,
    ) -> Option<BatchRange> {
        let (keys, remainder) = self.store.resolve_range(range);
        keys.into_iter().rev().for_each(|key| self.add_holder(now, key, peer));
        remainder
    }

    fn handle_report(&mut self, now: UnixMs, reporter: NodeIndex, report: &Report) {
        let is_scheduled = self.availability.record_report(now, reporter, report.period_index);
        let mut lookup_budget = MAX_CLAIMED_POSITIONS;
        let mut remainders = Vec::new();
        for ReportedRange { range, mean_payment_count } in &report.ranges {
            let Some(remainder) = self.add_range_holder(now, reporter, *range) else { continue };
            remainders.push(remainder);
            if range.last.origin == reporter {
                self.links.record_report(now, range.last);
            }
            if !self.find_owner(range.last.origin).is_some_and(|owner| self.has_memory_for(owner)) {
                continue;
            }
            let payment_count = usize::from(*mean_payment_count).clamp(1, MAX_BATCH_PAYMENTS);
            let claim = Claim { reporter, time: now, payment_count, is_scheduled };
            for position in remainder.iter_positions().take(lookup_budget) {
                lookup_budget -= 1;
                if self.is_position_vacant(position) {
                    self.reported.add_claim(position, claim);
                }
            }
        }
        if is_scheduled {
            self.availability.defer_ranges(now, reporter, remainders);
        }
    }

    /// Applies the reported ranges whose batches were still in transit.
    pub(super) fn retry_unresolved_ranges(&mut self, now: UnixMs) {
        for (time, reporter, ranges) in self.availability.take_deferred_ranges(now) {
            let remainders =
                ranges.into_iter().filter_map(|range| self.add_range_holder(now, reporter, range));
            let remainders = remainders.collect();
            self.availability.defer_ranges(time, reporter, remainders);
        }
    }

    /// The answer is in descending order, in which the receiver can check the ids of a range.
    fn find_requested_batches(
        &mut self,
        peer: NodeIndex,
        positions: &[Position],
    ) -> Vec<SealedBatch> {
        (positions.iter().take(MAX_REQUESTED_POSITIONS).rev())
            .flat_map(|position| self.store.iter_at(*position).take(MAX_SERVED_VERSIONS))
            .filter_map(Batch::share_contents)
            .filter(|batch| self.quotas.charge_answer(peer, batch.seal.id, batch.payments.len()))
            .collect()
    }

    /// Groups `requests` into packets.
    pub(super) fn address_requests(
        &mut self,
        slot: Slot,
        requests: Vec<(Position, NodeIndex)>,
    ) -> Vec<Outgoing> {
        self.counters.requested_batches += requests.len() as u64;
        let mut peer_positions = BTreeMap::<NodeIndex, Vec<Position>>::new();
        for (position, peer) in requests {
            peer_positions.entry(peer).or_default().push(position);
        }
        Vec::from_iter(peer_positions.iter().flat_map(|(peer, positions)| {
            positions.chunks(MAX_REQUESTED_POSITIONS).map(|chunk| {
                Outgoing::to_node(*peer, ControlMessage::Request(chunk.to_vec()).to_packet(slot))
            })
        }))
    }
}
