//! Answers probes, but proposes nothing, relays nothing, and sends no partials, certificates or
//! blocks.

use slotfin_core::{Effect, Work};
use slotfin_replica::SignRequest;
use slotfin_types::{Topic, UnixMs};

use crate::behavior::{Behavior, FaultyNode};

const WITHHELD_TOPICS: [Topic; 5] =
    [Topic::PartialControl, Topic::Partials, Topic::Certificates, Topic::Blocks, Topic::Sync];

pub(crate) struct Withhold;

impl Behavior for Withhold {
    fn rewrite_effect(&mut self, _node: &FaultyNode, _now: UnixMs, effect: Effect) -> Vec<Effect> {
        match &effect {
            Effect::Send(outgoing) if WITHHELD_TOPICS.contains(&outgoing.packet.topic) => vec![],
            Effect::Run(Work::Sign(_, SignRequest::Proposal(_))) => vec![],
            _ => vec![effect],
        }
    }

    fn is_relaying(&self) -> bool {
        false
    }
}
