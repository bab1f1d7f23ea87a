//! Hubs: an entry node forwards its payments to a hub, which seals them into a batch of its own.
//! The entry node then surveys the holders of the hub's batch.

use std::sync::Arc;

use slotfin_types::{NodeIndex, Outgoing};

use super::Pool;
use crate::PoolOutput;
use crate::peers::Penalty;
use crate::replication::Survey;
use crate::routes::is_direct_network;
use crate::store::SealedBatch;
use crate::wire::{BatchName, ControlMessage, encode_sealed_batches};

pub(super) struct ForwardedBatch {
    batch: Arc<SealedBatch>,
    /// `None` after the one failover.
    hub: Option<NodeIndex>,
    send_ms: u64,
    /// The hub's batch that holds the payments, once it has arrived.
    hub_batch: Option<(BatchName, Survey)>,
}

#[derive(Default)]
pub(super) struct Hubs {
    forwarded: Vec<ForwardedBatch>,
    /// Whether the open batch holds payments of other entry nodes.
    has_foreign_payments: bool,
}

impl Pool {
    fn choose_hub(&mut self) -> NodeIndex {
        let get_failure_ms =
            |hub| self.peers.find_penalty_end(self.time.uptime_ms, hub, Penalty::Avoided);
        self.routes.choose_relay(self.slot, get_failure_ms)
    }

    fn send_to_hub(&mut self, hub: NodeIndex, batch: &Arc<SealedBatch>) {
        let packet = encode_sealed_batches(self.slot, true, std::slice::from_ref(batch));
        self.outputs
            .extend((hub != self.node).then(|| PoolOutput::Send(Outgoing::to_node(hub, packet))));
    }

    /// Returns false if this node is the hub for `batch`.
    pub(super) fn forward_batch(&mut self, batch: &Arc<SealedBatch>) -> bool {
        let (hub, send_ms) = (self.choose_hub(), self.time.uptime_ms);
        if std::mem::take(&mut self.hubs.has_foreign_payments)
            || is_direct_network(&self.spec)
            || hub == self.node
            || batch.payments.len() > crate::routes::MAX_RELAYED_PAYMENTS
        {
            return false;
        }
        self.window.record_send(send_ms, batch.seal.header.position.sequence, batch.payments.len());
        self.send_to_hub(hub, batch);
        self.hubs.forwarded.push(ForwardedBatch {
            batch: batch.clone(),
            hub: Some(hub),
            send_ms,
            hub_batch: None,
        });
        true
    }

    pub(super) fn adopt_payments(&mut self, batch: &SealedBatch) {
        for payment in &batch.payments {
            self.hubs.has_foreign_payments = true;
            self.append_payment(*payment);
        }
    }

    pub(super) fn run_hub_stage(&mut self) {
        let mut forwarded = std::mem::take(&mut self.hubs.forwarded);
        forwarded.retain_mut(|forwarded| self.advance_forwarded(forwarded));
        self.hubs.forwarded = forwarded;
    }

    /// Returns whether `forwarded` is still waiting.
    fn advance_forwarded(&mut self, forwarded: &mut ForwardedBatch) -> bool {
        let (uptime_ms, position) = (self.time.uptime_ms, forwarded.batch.seal.header.position);
        let is_late = uptime_ms >= forwarded.send_ms + self.window.get_delay_limit_ms();
        let failed_hub = forwarded.hub.take_if(|_| is_late);
        let mut needs_query = failed_hub.is_some();
        if forwarded.hub_batch.is_none() {
            let index = self.shared.index.read();
            let copy = index.iter_copies(forwarded.batch.payments[0].id).next();
            forwarded.hub_batch = copy.map(|(batch, _)| (batch.seal.get_name(), Survey::default()));
            needs_query = true;
        }
        if let Some((name, survey)) = &mut forwarded.hub_batch {
            if needs_query {
                let peers = self
                    .replication
                    .extend_survey(survey, &mut self.rng, |node| self.routes.is_reachable(node));
                let peers = peers.into_iter().filter(|peer| *peer != self.node).collect();
                self.send_message(peers, &ControlMessage::Query(*name));
            }
            if self.store.get_batch(*name).is_none_or(|batch| {
                batch.status.segment_number.is_some()
                    && self.replication.is_replicated_in_all_sets(&batch.status.holders, survey)
            }) {
                self.window.record_confirmation(uptime_ms, &position.sequence);
                self.sending.confirm_position(position);
                return false;
            }
        } else if let Some(hub) = failed_hub {
            self.peers.penalize_peer(uptime_ms, hub, Penalty::Avoided);
            self.counters.rebroadcast_batches += 1;
            let hub = self.choose_hub();
            self.send_to_hub(hub, &forwarded.batch);
        }
        let is_waiting = uptime_ms < forwarded.send_ms + self.spec.clock.timing.answer_timeout_ms();
        if !is_waiting {
            self.window.release_batch(&position.sequence);
        }
        is_waiting
    }
}
