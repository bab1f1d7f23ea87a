//! The rosters whose plans are being searched on another thread, one at a time.
//!
//! This node's votes wait for the plans of the roster that it has adopted, because its peers route by
//! those. Nothing else does.

use slotfin_types::{Roster, Slot};

use crate::{AggregatorInput, PlanTask, Planner, Plans};

#[derive(Default)]
pub(crate) struct PlanRequests {
    is_search_running: bool,
    /// The roster that this node adopts for a slot as soon as it has the plans.
    adopted: Option<(Slot, Roster)>,
    /// The last roster that it does not adopt. Peers may address partials by its plans.
    other: Option<Roster>,
    /// The prepared and released votes that wait for the plans of `adopted`.
    deferred_inputs: Vec<AggregatorInput>,
}

impl PlanRequests {
    /// The slot whose plans are awaited, and whether its released votes wait for them.
    pub fn find_awaited_slot(&self) -> Option<(Slot, bool)> {
        let is_release = |input: &AggregatorInput| matches!(input, AggregatorInput::OwnVotes(_));
        Some((self.adopted.as_ref()?.0, self.deferred_inputs.iter().any(is_release)))
    }

    pub fn add_roster(&mut self, slot: Slot, roster: Roster, is_adopted: bool) {
        if is_adopted {
            self.adopted = Some((slot, roster));
        } else {
            self.other = Some(roster);
        }
    }

    /// Returns `input`, unless it has votes that must wait.
    pub fn defer_input(&mut self, input: AggregatorInput) -> Option<AggregatorInput> {
        let slot = match &input {
            AggregatorInput::PreparedVotes(votes) => votes.get_vote().get_slot(),
            AggregatorInput::OwnVotes(votes) => votes.vote.get_slot(),
            _ => return Some(input),
        };
        if self.adopted.as_ref().is_none_or(|(adopted_slot, _)| *adopted_slot != slot) {
            return Some(input);
        }
        self.deferred_inputs.push(input);
        None
    }

    pub fn record_result(&mut self) {
        self.is_search_running = false;
    }

    /// The adopted roster's slot and plans once `planner` has them, with the inputs that have waited.
    pub fn poll_adoption(
        &mut self,
        planner: &mut Planner,
    ) -> Option<(Slot, Plans, Vec<AggregatorInput>)> {
        let (slot, roster) = self.adopted.as_ref()?;
        let adoption =
            (*slot, planner.find_plans(roster)?, std::mem::take(&mut self.deferred_inputs));
        self.adopted = None;
        Some(adoption)
    }

    /// The next search, unless one is running.
    pub fn poll_task(&mut self, planner: &mut Planner) -> Option<PlanTask> {
        if self.is_search_running {
            return None;
        }
        let roster = match &self.adopted {
            Some((_, roster)) => roster.clone(),
            None => self.other.take().filter(|roster| planner.find_plans(roster).is_none())?,
        };
        self.is_search_running = true;
        Some(planner.create_task(&roster))
    }
}
