//! Applies the state limits to submissions, to peers' batches and to proposed blocks.

use slotfin_ledger::{ExecutedBlock, FinalizedState, Ledger, PreparedPayment};
use slotfin_types::{Payment, PaymentId, UnixMs};

use super::{PaymentPool, PoolParts};
use crate::Overload;
use crate::memory::Owner;
use crate::state_limits::{LimitContext, Origin};

impl PaymentPool {
    /// Whether an imported block grows the state by more than honest nodes would have confirmed.
    pub fn exceeds_state_limits(
        &self,
        now: UnixMs,
        ledger: &Ledger,
        executed: &ExecutedBlock,
    ) -> bool {
        let new_account_count = ledger.count_new_accounts(&executed.root) as u64;
        self.with_pool_and_state(|pool, state| {
            let parameters = &pool.spec.set.parameters;
            pool.limiter.update_state(self.0.clock.get_slot(now), state, parameters);
            !pool.limiter.admits_block(parameters, &executed.ids, new_account_count)
        })
    }
}

impl PoolParts {
    fn prepare_limit_check<'a>(
        &mut self,
        now: UnixMs,
        state: &'a FinalizedState,
        owner: Owner,
    ) -> LimitContext<'a> {
        let parameters = self.spec.set.parameters;
        self.limiter.update_state(self.spec.clock.get_slot(now), state, &parameters);
        LimitContext {
            parameters,
            state,
            pending_count: self.store.pending_count().saturating_sub(self.unproposable_count),
            origin: Origin { owner, share: owner.get_share(&self.spec.membership) },
        }
    }

    fn check_limits(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        prepared: &PreparedPayment,
    ) -> Result<(), Overload> {
        let context = self.prepare_limit_check(now, state, Owner::Node(self.node));
        self.limiter.check_submission(&context, prepared).inspect_err(|_| {
            self.counters.limited_payments += 1;
            self.limited_slot = Some(self.spec.clock.get_slot(now));
        })
    }

    /// Checks a client's payment before its signature, but only in a slot that had a refusal: the
    /// check repeats a hash and an account look-up under the pool's lock.
    pub(super) fn precheck_limits(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        payment: &Payment,
        id: PaymentId,
    ) -> Result<(), Overload> {
        match self.limited_slot == Some(self.spec.clock.get_slot(now))
            && !self.store.is_pending(&id)
        {
            true => self.check_limits(now, state, &PreparedPayment::new(*payment, id)),
            false => Ok(()),
        }
    }

    /// Checks a client's verified payment, and charges it if it passes.
    pub(super) fn charge_submission(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        prepared: &PreparedPayment,
    ) -> Result<(), Overload> {
        self.check_limits(now, state, prepared)?;
        self.limiter.record_payment(state, Owner::Node(self.node), prepared);
        Ok(())
    }

    /// Whether a batch of `owner` is within the limits. If so, it is charged, except for known
    /// payments: an origin could otherwise use up a sender's share by repeating them.
    pub(super) fn charge_batch(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        owner: Owner,
        payments: &[PreparedPayment],
        is_pending: &[bool],
    ) -> bool {
        let context = self.prepare_limit_check(now, state, owner);
        if !self.limiter.admits_batch(&context, payments) {
            self.counters.limited_batches += 1;
            return false;
        }
        for (prepared, is_pending) in payments.iter().zip(is_pending) {
            if *is_pending && !self.store.is_pending(&prepared.id) {
                self.limiter.record_payment(state, owner, prepared);
            }
        }
        true
    }
}
