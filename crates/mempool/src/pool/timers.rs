//! The pool's periodic work: sealing, retransmission, reports and background repair.

use slotfin_types::{NodeIndex, Outgoing, UnixMs};

use super::{PaymentPool, PoolParts};
use crate::availability::Availability;
use crate::sealer::get_remaining_slot_ms;
use crate::store::{Batch, BatchKey};
use crate::wire::{ControlMessage, Report};

/// A batch is urgent in this last part of a slot.
const URGENT_PERIOD_MS: u64 = 400;
/// Reports are sent this long before the end of their period, so that a proposer has recent ones.
const REPORT_LEAD_MS: u64 = 100;

impl PaymentPool {
    /// Does the work that is due. Returns the packets to send.
    pub fn handle_tick(&self, now: UnixMs) -> Vec<Outgoing> {
        let (mut pool, mut output) = (self.lock_pool(), Vec::new());
        let period_index = pool.get_report_period(now).0;
        if std::mem::replace(&mut pool.report_period_index, period_index) != period_index {
            pool.reopen_restored_batches(now, &self.0.state.lock_state());
            pool.hand_over_batches(now, &self.0.state.lock_state());
            pool.run_report_period(now, &mut output);
        }
        pool.send_due_batches(now, &mut output);
        pool.retransmit_batches(now, &mut output);
        output
    }

    /// When [`Self::handle_tick`] is next due. Only a submission or a receipt can make it earlier.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let pool = self.lock_pool();
        let timeouts_ms =
            [pool.sealer.get_timeout_ms(now), pool.get_retransmission_timeout_ms(now)];
        let (period_index, remaining_ms) = pool.get_report_period(now);
        let report_timeout_ms =
            if period_index == pool.report_period_index { remaining_ms } else { 0 };
        now + timeouts_ms.into_iter().flatten().fold(report_timeout_ms, u64::min)
    }
}

impl PoolParts {
    /// The index of the last period whose report is due at `now`, and the time until the next.
    fn get_report_period(&self, now: UnixMs) -> (u64, u64) {
        let period_ms = self.spec.clock.timing.batch_report_period_ms();
        let phase_ms = (self.spec.genesis.genesis_time_ms + period_ms - REPORT_LEAD_MS) % period_ms;
        let elapsed_ms = now + period_ms - phase_ms;
        ((elapsed_ms / period_ms).saturating_sub(1), period_ms - elapsed_ms % period_ms)
    }

    fn address_batch(&mut self, now: UnixMs, key: BatchKey) -> Option<Outgoing> {
        let message = self.store[key].share_contents()?.to_message();
        let is_urgent = get_remaining_slot_ms(&self.spec, now) <= URGENT_PERIOD_MS;
        let packet = message.to_packet(self.spec.clock.get_slot(now));
        self.peers.address_batch(&mut self.rng, packet, is_urgent)
    }

    fn send_due_batches(&mut self, now: UnixMs, output: &mut Vec<Outgoing>) {
        for handle in self.sealer.seal_due_batches(now, &mut self.store, &mut self.rng) {
            self.counters.sealed_batches += 1;
            self.store.get_status_mut(handle.key).arrival_time = now;
            self.window.record_send(now, handle, self.store[handle.key].payments.len());
            self.commit.push_batch(handle);
            let outgoing = self.address_batch(now, handle.key);
            if outgoing.as_ref().is_some_and(|outgoing| outgoing.packet.relay.is_some()) {
                self.relayed_batches.push_back((now, handle));
            }
            output.extend(outgoing);
        }
    }

    fn get_retransmission_timeout_ms(&self, now: UnixMs) -> Option<u64> {
        let (send_time, _) = self.relayed_batches.front()?;
        Some(self.window.get_delay_limit_ms().saturating_sub(now.abs_diff(*send_time)))
    }

    /// Sends an unreplicated batch over a second tree, which bypasses most failed relays. A full
    /// send window indicates congestion, which that would worsen.
    fn retransmit_batches(&mut self, now: UnixMs, output: &mut Vec<Outgoing>) {
        while self.get_retransmission_timeout_ms(now) == Some(0)
            && let Some((_, handle)) = self.relayed_batches.pop_front()
        {
            if self.store.get_batch(handle).is_some_and(|batch| {
                !self.replication.is_replicated_in_all_sets(&batch.status.holders)
            }) && self.window.get_capacity(now) > 0
            {
                self.counters.rebroadcast_batches += 1;
                output.extend(self.address_batch(now, handle.key));
            }
        }
    }

    fn run_report_period(&mut self, now: UnixMs, output: &mut Vec<Outgoing>) {
        let slot = self.spec.clock.get_slot(now);
        self.admission.decay_counts(slot);
        if self.admission.is_at_lag_limit(slot) {
            let proposed_count = self.store.pending_count() - self.store.waiting_count();
            self.block_limit.record_lag(slot, proposed_count);
        }
        self.proposed.expire_requests(slot - 2);
        self.retry_unresolved_ranges(now);
        self.assess_batches(now);
        output.extend(self.create_report(now));
        let requests =
            self.reported.poll_requests(now, &mut self.rng, |position, peer: NodeIndex| {
                (self.peers.contains(peer) || self.spec.membership.get_node_stake(peer).0 == 0)
                    && !self.quotas.is_banned(slot, peer)
                    && !self.links.is_request_futile(now, position, peer)
            });
        output.extend(self.address_requests(slot, requests));
    }

    fn assess_batches(&mut self, now: UnixMs) {
        // Peers stop reporting a batch once a block holds it.
        let waiting = self.store.iter_retained().filter(|batch| batch.proposed_slot.is_none());
        let keys = Vec::from_iter(waiting.map(|batch| batch.handle.key));
        self.unproposable_count = 0;
        for key in keys {
            let Batch { status, pending_count, owner, .. } = &self.store[key];
            let availability = self.availability.assess_batch(now, status);
            if status.has_unknown_sender
                || availability == Availability::Stalled
                || self.penalties.is_faulty(*owner)
            {
                self.unproposable_count += pending_count;
            }
            self.store.get_status_mut(key).availability = availability;
        }
    }

    fn create_report(&self, now: UnixMs) -> Option<Outgoing> {
        let period_index = self.report_period_index;
        // A peer in the previous epoch would count a removed node as a holder.
        let batches = self.store.iter_retained().filter(|batch| {
            !self.is_retired() || batch.status.needs_handover || self.is_own(batch)
        });
        let ranges = self.availability.create_ranges(now, batches);
        if ranges.is_empty() {
            return None;
        }
        let mut recipients = self.availability.list_recipients(self.node, period_index);
        recipients.retain(|peer| self.peers.contains(*peer));
        let message = ControlMessage::Report(Report { period_index, ranges });
        let packet = message.to_packet(self.spec.clock.get_slot(now));
        (!recipients.is_empty()).then_some(Outgoing { recipients, packet })
    }
}
