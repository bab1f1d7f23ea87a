//! Clients' submissions: the checks before and after signature verification.

use slotfin_ledger::{FinalizedState, PreparedPayment, prepare_payments, resolve_accounts};
use slotfin_types::{MAX_EXPIRY_SLOTS, Payment, PaymentId, Slot, UnixMs};

use super::refusal::{Admission, ClientId, Refusal};
use super::store::{Arrival, Rebroadcast};
use super::{PaymentPool, PoolState};

impl PaymentPool {
    /// Admits or refuses each payment. An admitted one is pending at once, and is broadcast by a later
    /// tick; the caller saves it in the intake log before it acknowledges it. A refusal for load
    /// or finality costs no signature work. A pending or unexpired included id is never refused
    /// if its signature is valid.
    pub fn submit_payments(
        &self,
        now: UnixMs,
        submissions: &[(ClientId, Payment)],
    ) -> Vec<Result<Admission, Refusal>> {
        let chain_id = &self.0.setup.spec.chain_id;
        let ids: Vec<_> = submissions.iter().map(|entry| entry.1.compute_id(chain_id)).collect();
        let mut results: Vec<_> = self.with_pool_and_state(|pool, state| {
            let entries = submissions.iter().zip(&ids);
            entries
                .map(|((client, payment), id)| {
                    pool.check_capacity(now, state, *client, payment, id)
                })
                .collect()
        });

        let indexes: Vec<_> = (0..results.len()).filter(|index| results[*index].is_ok()).collect();
        let prepare = |index: &usize| PreparedPayment::new(submissions[*index].1, ids[*index]);
        let mut payments: Vec<_> = indexes.iter().map(prepare).collect();
        resolve_accounts(&self.0.setup.state, &mut payments);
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

    /// The admission of `payment` if its id is pending, or included and unexpired.
    pub fn find_known_payment(&self, payment: &Payment) -> Option<Admission> {
        let id = payment.compute_id(&self.0.setup.spec.chain_id);
        self.with_pool_and_state(|pool, state| pool.find_known_id(state, &id))
    }

    /// Returns acknowledged payments from this node's intake log to the pool, without verifying
    /// them again. Those still pending when the node has caught up are broadcast.
    pub fn restore_payments(&self, payments: &[Payment]) {
        let setup = &self.0.setup;
        let rebroadcast = Some(Rebroadcast { slot: Slot(0), attempt_count: 0 });
        let arrival = Arrival { source: setup.node, rebroadcast, ..Arrival::default() };
        for chunk in payments.chunks(self.get_batch_capacity()) {
            let payments = prepare_payments(&setup.spec.chain_id, &setup.state, chunk);
            self.with_pool_and_state(|pool, state| pool.insert_unknown(state, payments, arrival));
        }
    }
}

impl PoolState {
    /// The checks that depend on the node's condition. A known id passes them.
    fn check_capacity(
        &self,
        now: UnixMs,
        state: &FinalizedState,
        client: ClientId,
        payment: &Payment,
        id: &PaymentId,
    ) -> Result<Admission, Refusal> {
        let result = self.check_finality(now).map_err(Refusal::from);
        match result.and_then(|()| Ok(self.check_load(&payment.sender, client)?)) {
            Ok(()) => Ok(Admission { id: *id, is_included: false }),
            Err(refusal) => self.find_known_id(state, id).ok_or(refusal),
        }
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
        let PreparedPayment { payment, id, .. } = &prepared;
        if let Some(admission) = self.find_known_id(state, id) {
            return Ok(admission);
        }
        let admission = self.check_capacity(now, state, client, payment, id)?;
        check_fields(self.spec.clock.get_slot(now), state, payment)?;
        self.check_expiry_margin(now, id.get_expiry_slot())?;
        self.recent.record_admission(&payment.sender, client);
        self.counters.admitted_payments += 1;
        self.append_to_open_batch(now, prepared);
        Ok(admission)
    }
}

fn check_fields(
    clock_slot: Slot,
    state: &FinalizedState,
    payment: &Payment,
) -> Result<(), Refusal> {
    let (amount, expiry_slot) = (payment.amount, Slot(payment.expiry_slot.into()));
    let max_expiry_slot = clock_slot + MAX_EXPIRY_SLOTS;
    // A slot is over for payments once its block is finalized.
    let current_slot = clock_slot.max(state.get_header().slot + 1);
    let balance = state.get_balance(&payment.sender);
    if amount == 0 {
        Err(Refusal::ZeroAmount)
    } else if expiry_slot < current_slot {
        Err(Refusal::Expired { expiry_slot, current_slot })
    } else if expiry_slot > max_expiry_slot {
        Err(Refusal::ExpiryTooFar { expiry_slot, max_expiry_slot })
    } else if amount > balance {
        Err(Refusal::InsufficientFunds { amount, balance })
    } else {
        Ok(())
    }
}
