//! Applies the behavior that a fault schedule has selected for a node.

use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::Mutex;
use serde::{
    Deserialize as _,
    de::value::{Error, StrDeserializer},
};
use slotfin_core::{Effect, Interceptor};
use slotfin_types::{NodeIndex, Packet, UnixMs, ValidatorSets};

use crate::{
    Misbehavior,
    behavior::{AdversaryKeys, Behavior, FaultyNode},
};

/// The interceptor of a node that can turn Byzantine. Until then, it changes nothing.
pub struct Adversary {
    sets: ValidatorSets,
    index: NodeIndex,
    keys: Arc<dyn AdversaryKeys>,
    active: Mutex<Option<(Misbehavior, Box<dyn Behavior>)>>,
}

impl Adversary {
    /// `keys` are those of node `index`.
    pub fn new(
        sets: impl Into<ValidatorSets>,
        index: NodeIndex,
        keys: Arc<dyn AdversaryKeys>,
    ) -> Self {
        Self { sets: sets.into(), index, keys, active: Mutex::default() }
    }

    /// Starts or ends a behavior. One that is already active keeps its state.
    pub fn set_misbehavior(&self, misbehavior: Option<Misbehavior>) {
        let mut active = self.active.lock();
        if active.as_ref().map(|(current, _)| *current) != misbehavior {
            *active = misbehavior.map(|selected| (selected, selected.create_behavior()));
        }
    }
}

impl Interceptor for Adversary {
    fn rewrite_effect(&self, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let Some((_, behavior)) = &mut *self.active.lock() else { return vec![effect] };
        let node =
            FaultyNode { spec: self.sets.get_latest(), index: self.index, keys: self.keys.clone() };
        let mut effects = behavior.rewrite_effect(&node, now, effect);
        for effect in &mut effects {
            if let Effect::Send(outgoing) = effect {
                outgoing.packet.epoch = node.spec.epoch;
            }
        }
        effects
    }

    fn admit_packet(&self, now: UnixMs, peer: NodeIndex, packet: &Packet) -> bool {
        self.active
            .lock()
            .as_mut()
            .is_none_or(|(_, behavior)| behavior.admit_packet(now, peer, packet))
    }

    fn is_relaying(&self) -> bool {
        self.active.lock().as_ref().is_none_or(|(_, behavior)| behavior.is_relaying())
    }

    fn select_behavior(&self, name: Option<&str>) -> anyhow::Result<()> {
        let parsed = name.map(|name| Misbehavior::deserialize(StrDeserializer::<Error>::new(name)));
        self.set_misbehavior(parsed.transpose().context("misbehavior")?);
        Ok(())
    }
}
