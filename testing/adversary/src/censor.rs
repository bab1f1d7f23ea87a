//! Proposes valid blocks without payments that it should include.
//!
//! In even slots its block is empty. In odd slots it omits only the most recent batches, which is
//! about as much as it can omit unnoticed.

use slotfin_chain::ChainInput;
use slotfin_core::Effect;
use slotfin_replica::ReplicaInput;
use slotfin_types::{ChainCommand, ChainEvent, Hash, NodeIndex, Packet, SlotClock, Topic, UnixMs};

use crate::behavior::{Behavior, FaultyNode};

#[derive(Default)]
pub(crate) struct Censor {
    clock: Option<SlotClock>,
}

impl Behavior for Censor {
    fn rewrite_effect(
        &mut self,
        node: &FaultyNode,
        _now: UnixMs,
        mut effect: Effect,
    ) -> Vec<Effect> {
        self.clock = Some(node.spec.clock);
        if let Effect::Replica(ReplicaInput::Chain(ChainEvent::BlockBuilt { header, manifest })) =
            &mut effect
            && header.slot.0.is_multiple_of(2)
        {
            (header.payment_count, header.payments_root) = (0, Hash::default());
            manifest.clear();
            let import = ChainCommand::ImportProposal { header: *header, manifest: Vec::new() };
            return vec![effect, Effect::Chain(ChainInput::Command(import))];
        }
        vec![effect]
    }

    fn admit_packet(&mut self, now: UnixMs, _peer: NodeIndex, packet: &Packet) -> bool {
        let is_omitted = |clock: SlotClock| {
            let next_slot = clock.get_slot(now) + 1;
            let period_ms =
                clock.timing.inclusion_margin_ms() + clock.timing.batch_report_period_ms();
            !next_slot.0.is_multiple_of(2) && now + period_ms >= clock.get_slot_start(next_slot)
        };
        packet.topic != Topic::Payments || !self.clock.is_some_and(is_omitted)
    }
}
