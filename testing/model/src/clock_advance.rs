//! The advance of R9, on the real [`ClockAdvance`].
//!
//! Three honest nodes have signed `CHAIN_SLOT`. In any order, their system clocks step back, return,
//! and their processes restart, one of them with an empty disk. Each node evaluates the answers of any
//! subset of its peers, with any delay. The fourth node lies. The invariants are:
//!
//! - No clock passes the resumption time, so a liar cannot make payments expire.
//! - No node has an advance unless the system clocks of over a third of stake have stepped back.
//! - An advance never moves a clock to before the last signed slot, so R7 still skips that slot.
//! - From every state, two exchanges among the honest nodes give clocks that allow signing, unless
//!   only some of their system clocks are behind.

use slotfin_consensus::{ClockAdvance, ClockSample, OffsetRange};
use slotfin_types::{MAX_CLOCK_SKEW_MS, Membership, Slot, SlotClock, Stake, Timing, UnixMs};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const HONEST_COUNT: usize = 3;
const CLOCK: SlotClock = SlotClock { genesis_time_ms: 0, timing: Timing::DEFAULT };
const CHAIN_SLOT: Slot = Slot(100);
const CHAIN_TIME: UnixMs = 400_000;
const RESUMPTION_TIME: UnixMs = 412_000;
/// The values of a system clock: when the slot was signed, and after a step back.
const SYSTEM_TIMES: [UnixMs; 2] = [402_000, 40_000];
const LIAR_TIMES: [UnixMs; 5] = [40_000, 394_000, 400_000, 407_000, 900_000];
const LIAR_SLOTS: [Slot; 2] = [Slot(0), Slot(200)];
const ANSWER_DELAYS_MS: [i64; 2] = [0, 1_000];

/// A part of the rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockAdvanceAblation {
    /// A node uses its system clock alone.
    NoAdvance,
    /// One node's report of a signed slot suffices.
    UnsupportedSlot,
    /// A node continues after the last signed slot, and ignores its peers' advanced clocks.
    NoFollowing,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct ClockAdvanceModel {
    membership: Membership,
    ablation: Option<ClockAdvanceAblation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    system_time: UnixMs,
    advance: ClockAdvance,
    signed_slot: Slot,
    has_stepped_back: bool,
    /// Whether answers have set the clock to a time before `CHAIN_TIME`.
    was_set_before_chain: bool,
}

impl Node {
    fn read_clock(&self) -> UnixMs {
        self.system_time + self.advance.advance_ms()
    }

    fn create_answer(&self) -> Answer {
        let advance_ms = self.advance.advance_ms();
        Answer { clock: self.read_clock(), advance_ms, signed_slot: self.signed_slot }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State([Node; HONEST_COUNT]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    clock: UnixMs,
    advance_ms: u64,
    signed_slot: Slot,
}

/// The answers that one node evaluates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exchange {
    absent_index: Option<usize>,
    liar_answer: Option<Answer>,
    delay_ms: i64,
}

/// The first field is the index of an honest node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    StepClock(usize, UnixMs),
    Restart(usize),
    /// Node 0 loses its disk.
    Wipe,
    ApplyAnswers(usize, Exchange),
}

impl ClockAdvanceModel {
    /// Four nodes with equal stake.
    pub fn new(ablation: Option<ClockAdvanceAblation>) -> Self {
        Self { membership: build_membership(&[1; HONEST_COUNT + 1]), ablation }
    }

    fn apply_answers(&self, state: &mut State, index: usize, exchange: Exchange) {
        use ClockAdvanceAblation::*;
        let now = state.0[index].read_clock();
        let answers = (0..HONEST_COUNT)
            .filter(|other| Some(*other) != exchange.absent_index)
            .map(|other| (state.0[other].create_answer(), other == index))
            .chain(exchange.liar_answer.map(|answer| (answer, false)));
        let mut samples = Vec::from_iter(answers.map(|(answer, is_own)| {
            let Answer { mut clock, mut advance_ms, signed_slot } = answer;
            if self.ablation == Some(NoFollowing) && !is_own {
                clock = clock.saturating_sub(std::mem::take(&mut advance_ms));
            }
            let max_ms = clock.cast_signed() - now.cast_signed();
            let min_ms = max_ms - if is_own { 0 } else { exchange.delay_ms };
            let offset_range = OffsetRange { min_ms, max_ms };
            ClockSample { stake: Stake(1), offset_range, advance_ms, signed_slot }
        }));
        if self.ablation == Some(UnsupportedSlot) {
            let max_slot = samples.iter().map(|sample| sample.signed_slot).fold(Slot(0), Slot::max);
            samples.iter_mut().for_each(|sample| sample.signed_slot = max_slot);
        }
        if self.ablation != Some(NoAdvance) {
            state.0[index].advance.apply_samples(&self.membership, &CLOCK, now, &samples);
        }
    }

    fn can_resume(&self, mut state: State) -> bool {
        if state.0.iter().any(|node| node.system_time != state.0[0].system_time) {
            return true;
        }
        for index in (0..HONEST_COUNT).cycle().take(2 * HONEST_COUNT) {
            self.apply_answers(&mut state, index, Exchange::default());
        }
        let mut clocks = state.0.map(|node| node.read_clock());
        clocks.sort_unstable();
        clocks[0] >= CHAIN_TIME && clocks[HONEST_COUNT - 1] - clocks[0] <= MAX_CLOCK_SKEW_MS
    }
}

impl Model for ClockAdvanceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Node {
            system_time: SYSTEM_TIMES[0],
            advance: ClockAdvance::default(),
            signed_slot: CHAIN_SLOT,
            has_stepped_back: false,
            was_set_before_chain: false,
        };
        vec![State([node; HONEST_COUNT])]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Lying stake and stake without its disk stay below a third together.
        let has_liar = state.0[0].signed_slot == CHAIN_SLOT;
        let mut liar_answers = vec![None];
        for clock in LIAR_TIMES.into_iter().filter(|_| has_liar) {
            for signed_slot in LIAR_SLOTS {
                liar_answers.extend(
                    [0, clock].map(|advance_ms| Some(Answer { clock, advance_ms, signed_slot })),
                );
            }
        }
        actions.push(Action::Wipe);
        for index in 0..HONEST_COUNT {
            actions.push(Action::Restart(index));
            actions.extend(SYSTEM_TIMES.map(|time| Action::StepClock(index, time)));
            for absent_index in (0..HONEST_COUNT).map(|other| (other != index).then_some(other)) {
                for &liar_answer in &liar_answers {
                    actions.extend(ANSWER_DELAYS_MS.map(|delay_ms| {
                        Action::ApplyAnswers(
                            index,
                            Exchange { absent_index, liar_answer, delay_ms },
                        )
                    }));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::StepClock(index, time) => {
                let node = &mut state.0[index];
                node.advance.absorb_step(time.cast_signed() - node.system_time.cast_signed());
                node.has_stepped_back |= time < node.system_time;
                node.system_time = time;
            }
            Action::Restart(index) => state.0[index].advance = ClockAdvance::default(),
            Action::Wipe => {
                (state.0[0].advance, state.0[0].signed_slot) = (ClockAdvance::default(), Slot(0))
            }
            Action::ApplyAnswers(index, exchange) => {
                self.apply_answers(&mut state, index, exchange);
                let node = &mut state.0[index];
                node.was_set_before_chain |=
                    *node != previous.0[index] && node.read_clock() < CHAIN_TIME;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                let step_count = state.0.iter().filter(|node| node.has_stepped_back).count();
                let is_valid = |node: &Node| {
                    (node.advance.advance_ms() == 0 || step_count > 1)
                        && node.read_clock() <= RESUMPTION_TIME
                        && !node.was_set_before_chain
                };
                state.0.iter().all(is_valid) && model.can_resume(*state)
            }),
            Property::sometimes(PROGRESS, |_, state: &State| {
                state.0.iter().all(|node| node.read_clock() == RESUMPTION_TIME)
            }),
        ]
    }
}
