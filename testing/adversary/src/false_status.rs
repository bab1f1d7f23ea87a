//! Reports a lock and a finalized round that do not exist.

use slotfin_core::Effect;
use slotfin_replica::message::{Answer, ControlMessage};
use slotfin_types::{Outgoing, Packet, UnixMs};

use crate::behavior::{Behavior, FaultyNode, decode_control_message};

/// How far ahead the claim is in odd slots. In even slots it is the current, plausible round.
const IMPLAUSIBLE_LEAD_SLOTS: u64 = 1_000;

pub(crate) struct FalseStatus;

impl Behavior for FalseStatus {
    fn rewrite_effect(
        &mut self,
        _node: &FaultyNode,
        _now: UnixMs,
        mut effect: Effect,
    ) -> Vec<Effect> {
        if let Effect::Send(Outgoing { packet, .. }) = &mut effect
            && let Some(mut message) = decode_control_message(packet)
            && let ControlMessage::Status(status) | ControlMessage::Answer(Answer { status, .. }) =
                &mut message
        {
            let round = packet
                .epoch
                .get_vote_round(packet.slot + packet.slot.0 % 2 * IMPLAUSIBLE_LEAD_SLOTS);
            (status.progress.lock_round, status.progress.finalized_round) = (round, round);
            *packet = Packet::new(packet.topic, packet.slot, &message);
        }
        vec![effect]
    }
}
