//! Clients' submissions: the checks before and after signature verification.

use slotfin_ledger::{FinalizedState, PreparedPayment, prepare_payments, resolve_accounts};
use slotfin_types::{Payment, PaymentId, Slot, UnixMs};

use super::{PaymentPool, PoolParts};
use crate::admission::Backlog;
use crate::memory::Owner;
use crate::sealer::compute_batch_capacity;
use crate::store::{Batch, MAX_INDEXED_COPIES};
use crate::validity::check_submission;
use crate::{Admission, ClientId, FinalityLoss, Overload, Refusal};

impl PaymentPool {
    /// Admits or refuses each payment. An admitted one is pending at once, and is broadcast by a
    /// later tick. A refusal for load or finality costs no signature work. A pending or unexpired
    /// included id is never refused if its signature is valid.
    ///
    /// Drivers call this through [`crate::Intake`], which adds flow control and the conditions of
    /// an acknowledgement.
    pub fn submit_payments(
        &self,
        now: UnixMs,
        submissions: &[(ClientId, Payment)],
    ) -> Vec<Result<Admission, Refusal>> {
        let chain_id = &self.0.chain_id;
        let ids: Vec<_> = submissions.iter().map(|entry| entry.1.compute_id(chain_id)).collect();
        let mut results: Vec<_> = self.with_pool_and_state(|pool, state| {
            let check_entry =
                |((client, payment), id): (&(ClientId, Payment), &PaymentId)| match pool
                    .check_capacity(now, *client, payment)
                    .and_then(|()| Ok(pool.precheck_limits(now, state, payment, *id)?))
                {
                    Ok(()) => Ok(Admission { id: *id, is_included: false }),
                    Err(refusal) => pool.find_known_id(state, id).ok_or(refusal),
                };
            submissions.iter().zip(&ids).map(check_entry).collect()
        });

        let indexes: Vec<_> = (0..results.len()).filter(|index| results[*index].is_ok()).collect();
        let prepare = |index: &usize| PreparedPayment::new(submissions[*index].1, ids[*index]);
        let mut payments: Vec<_> = indexes.iter().map(prepare).collect();
        resolve_accounts(&self.0.state, &mut payments);
        let validity = self.verify_signatures(payments.iter().map(|copy| (copy.id, &copy.payment)));

        self.with_pool_and_state(|pool, state| {
            for ((index, prepared), is_valid) in indexes.into_iter().zip(payments).zip(validity) {
                results[index] = match is_valid {
                    true => pool.admit_payment(now, state, submissions[index].0, prepared),
                    false => Err(Refusal::BadSignature),
                };
            }
            let refusals = results.iter().filter(|result| result.is_err());
            pool.counters.refused_payments += refusals.count() as u64;
        });
        results
    }

    /// Refuses the `payments` whose ids are unknown, without checking a signature.
    pub(crate) fn refuse_unknown(
        &self,
        payments: &[Payment],
        overload: Overload,
    ) -> Vec<Result<Admission, Refusal>> {
        let chain_id = &self.0.chain_id;
        let ids: Vec<_> = payments.iter().map(|payment| payment.compute_id(chain_id)).collect();
        self.with_pool_and_state(|pool, state| {
            let decide_payment = |id| {
                let admission = pool.find_known_id(state, &id);
                pool.counters.refused_payments += u64::from(admission.is_none());
                admission.ok_or(overload.into())
            };
            ids.into_iter().map(decide_payment).collect()
        })
    }

    /// The number of payments for which the send window has capacity. It is unlimited while every
    /// new payment would be refused anyway.
    pub(crate) fn get_send_capacity(&self, now: UnixMs) -> usize {
        let pool = self.lock_pool();
        pool.check_finality(now).map_or(usize::MAX, |()| pool.get_send_capacity(now))
    }

    /// The time from a payment's admission in which it must be replicated.
    pub(crate) fn get_acknowledgement_timeout_ms(&self) -> u64 {
        let spec = &self.lock_pool().spec;
        let timing = spec.clock.timing;
        timing.batch_period_ms(spec.membership.node_count()) + timing.replication_timeout_ms()
    }

    /// Passes `action` a test of whether a payment is durable and replicated, or in a finalized block.
    pub(crate) fn with_replication_test<T>(
        &self,
        action: impl FnOnce(&dyn Fn(&PaymentId) -> bool) -> T,
    ) -> T {
        self.with_pool_and_state(|pool, state| {
            action(&|id| {
                pool.store.iter_copies(*id).any(|(batch, _)| {
                    batch.status.segment_number.is_some() && pool.supports_acknowledgement(batch)
                }) || state.is_included(id)
            })
        })
    }

    /// Stores verified payments for [`PoolParts::reopen_restored_batches`].
    pub(super) fn restore_unsealed(&self, payments: &[Payment]) {
        let (shared, spec) = (&self.0, self.get_spec());
        for chunk in payments.chunks(compute_batch_capacity(&spec)) {
            let mut payments = prepare_payments(&spec.chain_id, &shared.state, chunk);
            self.with_pool_and_state(|pool, state| {
                payments.retain(|copy| {
                    !pool.store.is_pending(&copy.id) && !state.is_terminal(&copy.id)
                });
                if !payments.is_empty() {
                    payments.shrink_to_fit();
                    let is_pending = vec![true; payments.len()];
                    let handle =
                        pool.store.insert_batch(Owner::Node(pool.node), payments, is_pending);
                    pool.store.get_status_mut(handle.key).needs_handover = true;
                    pool.restored_batches.push_back(handle);
                }
            });
        }
    }
}

impl PoolParts {
    pub(super) fn check_finality(&self, now: UnixMs) -> Result<(), FinalityLoss> {
        self.admission.check_finality(now, self.spec.clock.get_slot(now))
    }

    pub(super) fn get_send_capacity(&self, now: UnixMs) -> usize {
        self.window.get_capacity(now).saturating_sub(self.sealer.open_payment_count())
    }

    fn get_backlog(&self) -> Backlog {
        let owner = Owner::Node(self.node);
        Backlog {
            block_limit: (self.drain_rate.limit_block_size(self.block_limit.get_payment_count()))
                .min(self.next_max_block_payments),
            pending_count: self.store.pending_count().saturating_sub(self.unproposable_count),
            waiting_count: self.store.waiting_count().saturating_sub(self.unproposable_count),
            own_waiting_count: self.store.get_waiting_count(owner),
            own_share: owner.get_share(&self.spec.membership),
        }
    }

    /// The checks that depend on the node's condition.
    fn check_capacity(
        &self,
        now: UnixMs,
        client: ClientId,
        payment: &Payment,
    ) -> Result<(), Refusal> {
        self.check_finality(now)?;
        self.admission.check_load(&self.get_backlog(), &payment.sender, client)?;
        match self.has_memory_for(Owner::Node(self.node)) {
            true => Ok(()),
            false => Err(Overload::Memory.into()),
        }
    }

    /// Under a backlog or congestion, refuses a payment that may expire before its block.
    fn check_expiry_margin(&self, now: UnixMs, expiry_slot: Slot) -> Result<(), Overload> {
        let clock = self.spec.clock;
        if clock.get_slot_start(expiry_slot) < now + clock.timing.batch_broadcast_timeout_ms()
            && self.window.was_congested(now, 2 * clock.timing.slot_ms())
        {
            return Err(Overload::Expiry);
        }
        self.get_backlog().check_expiry_margin(clock.get_slot(now), expiry_slot)
    }

    fn find_known_id(&self, state: &FinalizedState, id: &PaymentId) -> Option<Admission> {
        let is_included = state.is_included(id);
        (is_included || self.store.is_pending(id)).then_some(Admission { id: *id, is_included })
    }

    fn admit_payment(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        client: ClientId,
        prepared: PreparedPayment,
    ) -> Result<Admission, Refusal> {
        let (PreparedPayment { payment, id, .. }, slot) =
            (&prepared, self.spec.clock.get_slot(now));
        let checks = (self.check_capacity(now, client, payment))
            .and_then(|()| check_submission(slot, state, payment))
            .and_then(|()| Ok(self.check_expiry_margin(now, id.get_expiry_slot())?));
        if let Some(admission) = self.find_known_id(state, id) {
            if checks.is_ok() && !state.is_terminal(id) && self.needs_new_copy(now, id) {
                self.sealer.append_payment(now, &mut self.store, prepared);
            }
            return Ok(admission);
        }
        checks?;
        self.charge_submission(now, state, &prepared)?;
        self.admission.record_admission(&payment.sender, client);
        self.counters.admitted_payments += 1;
        self.sealer.append_payment(now, &mut self.store, prepared);
        Ok(Admission { id: prepared.id, is_included: false })
    }

    /// Only this node's own batch does: a peer may fill its queue, or be restricted, at any time.
    fn supports_acknowledgement(&self, batch: &Batch) -> bool {
        self.is_own(batch) && self.replication.is_replicated_in_all_sets(&batch.status.holders)
    }

    /// Whether a resubmitted payment is broadcast again to obtain receipts for it: no copy supports
    /// an acknowledgement, and this node has not sent one recently.
    fn needs_new_copy(&self, now: UnixMs, id: &PaymentId) -> bool {
        let timeout_ms = self.spec.clock.timing.batch_broadcast_timeout_ms();
        let is_covered = self.store.iter_copies(*id).any(|(batch, _)| {
            let is_recent =
                batch.seal.is_some() && now.abs_diff(batch.status.arrival_time) < timeout_ms;
            self.supports_acknowledgement(batch)
                || (self.is_own(batch) && (is_recent || self.sealer.is_open(batch.handle)))
        });
        let own_copies = self.store.iter_copies(*id).filter(|(batch, _)| self.is_own(batch));
        !is_covered && own_copies.count() < MAX_INDEXED_COPIES
    }

    /// Moves restored payments into new batches as the send window allows, except those that a
    /// sealed batch holds.
    pub(super) fn reopen_restored_batches(&mut self, now: UnixMs, state: &FinalizedState) {
        while self.admission.has_quorum()
            && self.check_finality(now).is_ok()
            && self.get_send_capacity(now) > 0
            && let Some(handle) = self.restored_batches.pop_front()
        {
            let Some(batch) = self.store.get_batch(handle) else { continue };
            let mut payments = Vec::from_iter(batch.iter_pending().map(|(_, copy)| *copy));
            self.store.remove_batch(handle.key);
            payments.retain(|PreparedPayment { id, .. }| {
                let mut copies = self.store.iter_copies(*id);
                !state.is_terminal(id)
                    && !copies
                        .any(|(batch, _)| self.is_own(batch) || self.is_batch_replicated(batch))
            });
            self.counters.rebroadcast_batches += u64::from(!payments.is_empty());
            for payment in payments {
                self.sealer.append_payment(now, &mut self.store, payment);
            }
        }
    }
}
