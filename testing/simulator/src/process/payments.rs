//! The payment path of a process: submissions, peers' batches and the intake log.

use anyhow::Context as _;
use slotfin_chain::ChainInput;
use slotfin_core::Effect;
use slotfin_mempool::{Admission, ClientId, Refusal};
use slotfin_types::{NodeIndex, Packet, Payment, UnixMs};

use super::Process;

impl Process {
    /// Admits `payment` and saves it in the intake log, as `POST /v1/payments` does.
    pub fn submit_payment(
        &mut self,
        now: UnixMs,
        payment: Payment,
    ) -> anyhow::Result<Result<Admission, Refusal>> {
        let mut results = self.pool.submit_payments(now, &[(ClientId::default(), payment)]);
        let result = results.pop().context("the pool returned no result for a submission")?;
        if result.is_ok_and(|admission| !admission.is_included) {
            self.pool.request_seal();
            self.intake_log.append(&[payment])?;
        }
        Ok(result)
    }

    pub(super) fn handle_pool_packet(&mut self, peer: NodeIndex, packet: &Packet) {
        for answer in self.pool.handle_packet(self.time.clock_ms, peer, packet) {
            self.execute_effect(Effect::Send(answer));
        }
        self.pass_chain_input(ChainInput::BatchesArrived);
    }

    pub(super) fn tick_pool(&mut self) {
        for outgoing in self.pool.handle_tick(self.time.clock_ms) {
            self.execute_effect(Effect::Send(outgoing));
        }
    }
}
