//! Measures for how many slots proposers have delayed the payments that honest nodes acknowledged.

use std::collections::BTreeMap;

use slotfin_consensus::rank_proposers;
use slotfin_types::{ChainSpec, Hash, Membership, NodeIndex, ProverProfile, Slot, UnixMs};

use crate::{report::ProposerDelays, timeline::Timeline};

pub(super) struct DelayCounter<'a> {
    chain_id: Hash,
    timeline: &'a Timeline,
    /// Caches [`Self::has_honest_proposer`].
    honest_slots: BTreeMap<Slot, bool>,
    pub delays: ProposerDelays,
}

impl<'a> DelayCounter<'a> {
    pub fn new(chain_id: Hash, timeline: &'a Timeline) -> Self {
        Self { chain_id, timeline, honest_slots: BTreeMap::new(), delays: Default::default() }
    }

    /// Whether no Byzantine node precedes the first fault-free node in the ranking of `slot`. A fault
    /// counts from the previous slot to the next.
    fn has_honest_proposer(&mut self, slot: Slot) -> bool {
        let (timeline, clock) = (self.timeline, self.timeline.clock);
        *self.honest_slots.entry(slot).or_insert_with(|| {
            let stakes = timeline.get_node_stakes(clock.get_slot_start(slot));
            let hosts = (0..).map(NodeIndex).zip(stakes.iter().copied());
            let membership = Membership::from_hosts(stakes.len(), hosts);
            let mut spec = ChainSpec::for_planning(
                ProverProfile::Reference,
                timeline.get_slot_ms(),
                membership,
            )
            .expect("the timeline has a valid slot duration");
            spec.chain_id = self.chain_id;
            let [start_ms, end_ms] = [slot - 1, slot + 1].map(|slot| clock.get_slot_start(slot));
            let is_fault_free = |node| {
                (timeline.iter_node_windows(node))
                    .all(|window| window.end_ms < start_ms || end_ms <= window.start_ms)
            };
            (rank_proposers(&spec, slot).into_iter())
                .find(|node| !timeline.is_honest(*node) || is_fault_free(*node))
                .is_some_and(|node| timeline.is_honest(node))
        })
    }

    /// Counts a payment whose finalized block, if it has one, is that of `block_slot`.
    pub fn add_payment(&mut self, acknowledged_ms: UnixMs, block_slot: Option<Slot>) {
        let clock = self.timeline.clock;
        let due_slot = clock.get_slot(acknowledged_ms + clock.timing.interval_ms()) + 1;
        let end_slot = block_slot.unwrap_or(clock.get_slot(self.timeline.run_span.end));
        if due_slot >= end_slot {
            return;
        }
        let is_past_honest_proposer =
            (due_slot.0..end_slot.0).any(|slot| self.has_honest_proposer(Slot(slot)));
        let delays = &mut self.delays;
        delays.delayed += 1;
        delays.past_honest_proposer += u64::from(is_past_honest_proposer);
        delays.max_delay_slots = delays.max_delay_slots.max(end_slot.0 - due_slot.0);
        delays.max_omitted_age_ms =
            delays.max_omitted_age_ms.max(clock.get_slot_start(end_slot - 1) - acknowledged_ms);
    }
}

#[cfg(test)]
mod tests {
    use slotfin_adversary::Misbehavior;
    use slotfin_types::{Genesis, SlotClock, Timing};

    use super::*;
    use crate::{conditions::FaultWindow, scenario::FaultKind};

    #[test]
    fn a_payment_is_late_only_after_a_slot_whose_first_running_proposer_is_honest() {
        let [censor, killed, honest] = [0, 1, 2].map(NodeIndex);
        let validators = [censor, killed, honest].map(|node| (node, 1));
        let spec = ChainSpec::new(Genesis::without_keys(3, validators)).unwrap();
        let faults = [
            (censor, FaultKind::Byzantine { behavior: Misbehavior::DustCensor }),
            (killed, FaultKind::Kill {}),
        ];
        let windows = faults.map(|(node, kind)| FaultWindow {
            kind,
            nodes: vec![node],
            start_ms: 0,
            end_ms: 400_000,
        });
        let clock = SlotClock { genesis_time_ms: 0, timing: Timing::DEFAULT };
        let timeline = Timeline::new(clock, 0..400_000, &[1; 3], windows.into());
        let measure_delay = |slot: Slot, age_ms: u64, block_slot| {
            let mut counter = DelayCounter::new(spec.chain_id, &timeline);
            counter.add_payment(clock.get_slot_start(slot) - age_ms, block_slot);
            let delays = counter.delays;
            [delays.delayed, delays.past_honest_proposer, delays.max_delay_slots]
        };
        for slot in (1..40).map(Slot) {
            let mut ranking = rank_proposers(&spec, slot);
            ranking.retain(|node| *node != killed);
            let late_count = u64::from(ranking[0] == honest);
            assert_eq!(measure_delay(slot, 801, Some(slot)), [0; 3]);
            assert_eq!(measure_delay(slot, 800, Some(slot + 1)), [0; 3]);
            assert_eq!(measure_delay(slot, 801, Some(slot + 1)), [1, late_count, 1]);
            assert_eq!(measure_delay(slot, 801, None), [1, 1, 100 - slot.0]);
        }
    }
}
